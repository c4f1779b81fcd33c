//! `flotilla batch`.

use std::str::FromStr;

use bytes::Bytes;
use flotilla_types::{Condition, Guard, Mutation};
use serde_json::json;

use super::max_age::parse_age;
use super::raw;
use super::writes::{Target, or_stdin, parse_ttl, print, set_max_age};
use crate::ClientOptions;
use crate::exit::Failure;

#[derive(clap::Args)]
#[command(after_help = "\
Steps:
  if-absent KEY    if-exists KEY    if-version KEY V    if-below KEY N
  if-ends-at LOG POSITION
  put KEY VALUE    put-ttl KEY VALUE TTL    delete KEY    increment KEY DELTA
  append LOG RECORD    erase LOG POSITION    replace LOG POSITION RECORD
  trim LOG POSITION    max-age LOG AGE
  drop-log LOG    drop-prefix PREFIX    drop-partition

`if-below` holds if the key is absent, or its value is a number below N.
One VALUE or RECORD may be `-`, which reads it from stdin.

Example:
  flotilla batch room if-absent member/ann put member/ann 1 append messages 'Ann joined'")]
pub struct Batch {
    #[command(flatten)]
    target: Target,
    /// Guards and writes, one after another
    #[arg(required = true, value_parser = raw(), allow_negative_numbers = true)]
    steps: Vec<Bytes>,
    #[command(flatten)]
    options: ClientOptions,
}

impl Batch {
    pub async fn run(self) -> anyhow::Result<()> {
        let (guards, mut mutations) = parse(self.steps).map_err(Failure::Usage)?;
        let mut piped = mutations.iter_mut().filter_map(value_of).filter(|value| **value == "-");
        match (piped.next(), piped.next()) {
            (None, _) => {}
            (Some(value), None) => *value = or_stdin(value.clone())?,
            _ => Err(Failure::Usage("only one value can be `-`, which reads all of stdin".into()))?,
        }
        let written = self.target.write(&self.options, guards, mutations).await?;
        let (mut effects, mut lines) = (Vec::new(), Vec::new());
        for effect in &written.effects {
            effects.push(json!({ "version": effect.version, "counter": effect.counter }));
            let counter = effect.counter.map(|value| format!(", counter {value}"));
            lines.push(format!("version {}{}", effect.version, counter.unwrap_or_default()));
        }
        print(&self.options, &written, json!({ "effects": effects }), lines.join("\n"))
    }
}

fn value_of(mutation: &mut Mutation) -> Option<&mut Bytes> {
    use Mutation::*;
    match mutation {
        Put { value, .. } | PutWithTtl { value, .. } => Some(value),
        Append { record, .. } | AppendAt { record, .. } | Replace { record, .. } => Some(record),
        Delete { .. } | Increment { .. } | Trim { .. } | SetMaxAge { .. } | Erase { .. } => None,
        DropLog { .. } | DropKeys { .. } | DropPartition | Restore { .. } => None,
    }
}

fn parse(words: Vec<Bytes>) -> Result<(Vec<Guard>, Vec<Mutation>), String> {
    let (mut guards, mut mutations) = (Vec::new(), Vec::new());
    let mut words = words.into_iter();
    while let Some(step) = words.next() {
        let step = String::from_utf8_lossy(&step);
        let mut next = || words.next().ok_or_else(|| format!("`{step}` lacks an argument"));
        match &*step {
            "if-absent" => guards.push(Guard { key: next()?, condition: Condition::Absent }),
            "if-version" => {
                guards
                    .push(Guard { key: next()?, condition: Condition::Version(number(next()?)?) });
            }
            "if-exists" => guards.push(Guard { key: next()?, condition: Condition::Exists }),
            "if-below" => {
                guards.push(Guard { key: next()?, condition: Condition::Below(number(next()?)?) })
            }
            "if-ends-at" => guards
                .push(Guard { key: next()?, condition: Condition::LogEndsAt(number(next()?)?) }),
            "put-ttl" => {
                let (key, value, ttl) = (next()?, next()?, next()?);
                mutations.push(Mutation::PutWithTtl {
                    key,
                    value,
                    ttl: parse_ttl(&String::from_utf8_lossy(&ttl))?,
                });
            }
            "erase" => mutations.push(Mutation::Erase { log: next()?, position: number(next()?)? }),
            "replace" => mutations.push(Mutation::Replace {
                log: next()?,
                position: number(next()?)?,
                record: next()?,
            }),
            "drop-log" => mutations.push(Mutation::DropLog { log: next()? }),
            "drop-prefix" => mutations.push(Mutation::DropKeys { prefix: next()? }),
            "drop-partition" => mutations.push(Mutation::DropPartition),
            "put" => mutations.push(Mutation::Put { key: next()?, value: next()? }),
            "delete" => mutations.push(Mutation::Delete { key: next()? }),
            "increment" => {
                mutations.push(Mutation::Increment { key: next()?, delta: number(next()?)? })
            }
            "append" => mutations.push(Mutation::Append { log: next()?, record: next()? }),
            "trim" => mutations.push(Mutation::Trim { log: next()?, before: number(next()?)? }),
            "max-age" => {
                let (log, age) = (next()?, parse_age(&next()?));
                mutations.push(set_max_age(log, age.map_err(|failure| failure.to_string())?))
            }
            _ => return Err(format!("`{step}` is not a step; see `flotilla batch --help`")),
        }
    }
    Ok((guards, mutations))
}

fn number<T: FromStr<Err: ToString>>(word: Bytes) -> Result<T, String> {
    let word = String::from_utf8_lossy(&word);
    word.parse().map_err(|error: T::Err| format!("`{word}`: {}", error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn words(line: &'static str) -> Vec<Bytes> {
        line.split(' ').map(Bytes::from).collect()
    }

    #[test]
    fn steps_are_read_in_order_and_mistakes_are_refused() {
        let (guards, mutations) = parse(words("if-version k 3 put k put increment n -2")).unwrap();
        assert_eq!(guards, [Guard { key: "k".into(), condition: Condition::Version(3) }]);
        let put = Mutation::Put { key: "k".into(), value: "put".into() };
        assert_eq!(mutations, [put, Mutation::Increment { key: "n".into(), delta: -2 }]);

        for mistake in ["put k", "trim log soon", "shout k"] {
            assert!(parse(words(mistake)).is_err(), "{mistake}");
        }
    }
}
