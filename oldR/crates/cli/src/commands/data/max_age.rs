//! `flotilla max-age`, for one log or for all logs under a prefix.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::{MaxAgeRule, RequestId};
use serde_json::json;

use super::raw;
use super::writes::{Target, print, set_max_age};
use crate::ClientOptions;
use crate::exit::Failure;
use crate::options::parse_duration;

const USAGE: &str = "flotilla max-age [OPTIONS] PARTITION LOG AGE\n       \
                     flotilla max-age [OPTIONS] --prefix P [LOG] [AGE]";

#[derive(clap::Args)]
#[command(override_usage = USAGE)]
pub struct MaxAge {
    /// An age is such as `90s` or `7days`, and `0s` removes the setting. With --prefix, no LOG means
    /// every log, and no AGE shows the settings
    #[arg(value_parser = raw(), value_name = "ARGUMENTS", num_args = 0..=3)]
    words: Vec<Bytes>,
    /// For every partition that begins with this, now or later. A log's own setting wins, then the
    /// longest prefix, and then a setting that names the log
    #[arg(long, value_name = "P", value_parser = raw())]
    prefix: Option<Bytes>,
    /// A UUIDv7. Writes to one partition with the same id take effect at most once
    #[arg(long, value_name = "UUID", conflicts_with = "prefix")]
    request_id: Option<RequestId>,
    #[command(flatten)]
    options: ClientOptions,
}

impl MaxAge {
    pub async fn run(self) -> anyhow::Result<()> {
        let MaxAge { words, prefix, request_id, options } = self;
        // So that `--prefix P 30` is taken for a mistake, and not for the name of a log.
        let is_age = |word: &Bytes| word.first().is_some_and(u8::is_ascii_digit);
        match (prefix, &words[..]) {
            (None, [partition, log, age]) => {
                let set = set_max_age(log.clone(), parse_age(age)?);
                let target = Target { partition: partition.clone(), request_id };
                let written = target.write(&options, Vec::new(), [set]).await?;
                print(&options, &written, json!({}), "set".into())
            }
            (Some(prefix), [log, age]) => set(prefix, Some(log.clone()), age, &options).await,
            (Some(prefix), [age]) if is_age(age) => set(prefix, None, age, &options).await,
            (Some(prefix), [] | [_]) => show(&prefix, words.first(), &options).await,
            _ => Err(Failure::Usage(format!("usage: {USAGE}")).into()),
        }
    }
}

pub fn parse_age(word: &[u8]) -> Result<Duration, Failure> {
    let word = String::from_utf8_lossy(word);
    parse_duration(&word)
        .map_err(|error| Failure::Usage(format!("`{word}` is not an age: {error}")))
}

async fn set(
    prefix: Bytes,
    log: Option<Bytes>,
    age: &[u8],
    options: &ClientOptions,
) -> anyhow::Result<()> {
    let rule = MaxAgeRule { prefix, log, max_age: parse_age(age)? };
    options.admin().set_max_ages(&[rule]).await?;
    options.print(&json!({}), "set")
}

/// Prints the age that such logs have, and then every rule that applies to any of them.
async fn show(prefix: &[u8], log: Option<&Bytes>, options: &ClientOptions) -> anyhow::Result<()> {
    let reply = options.admin().max_ages().await?;
    let rules = reply.rules.into_iter().map(MaxAgeRule::from).filter(|rule| {
        (prefix.starts_with(&rule.prefix) || rule.prefix.starts_with(prefix))
            && rule.log.as_ref().zip(log).is_none_or(|(named, asked)| named == asked)
    });
    let rules: Vec<_> = rules.collect();
    let covers = |rule: &&MaxAgeRule| {
        prefix.starts_with(&rule.prefix) && (rule.log.is_none() || rule.log.as_ref() == log)
    };
    // They come in order of precedence, the strongest last.
    let age = rules.iter().rfind(covers).map(|rule| rule.max_age);

    let text = |name: &Bytes| String::from_utf8_lossy(name).into_owned();
    let pretty = |age| humantime::format_duration(age).to_string();
    let (mut lines, mut listed) = (vec![age.map_or("none".into(), pretty)], Vec::new());
    for MaxAgeRule { prefix, log, max_age } in &rules {
        let (prefix, log) = (text(prefix), log.as_ref().map(text));
        let logs = log.as_ref().map_or("every log".into(), |log| format!("log {log:?}"));
        lines.push(format!("  prefix {prefix:?}, {logs}: {}", pretty(*max_age)));
        listed.push(json!({"prefix": prefix, "log": log, "max_age_ms": max_age.as_millis()}));
    }
    if reply.shards_behind > 0 {
        eprintln!("{} shards may still go by earlier settings", reply.shards_behind);
    }
    let max_age_ms = age.map(|age| age.as_millis());
    let value =
        json!({"max_age_ms": max_age_ms, "rules": listed, "shards_behind": reply.shards_behind});
    options.print(&value, lines.join("\n"))
}
