//! `flotilla batch`.

use std::str::FromStr;

use bytes::Bytes;
use flotilla_types::{Condition, Guard, Mutation};
use serde_json::json;

use super::max_age::parse_age;
use super::raw;
use super::writes::{Target, print, set_max_age};
use crate::ClientOptions;
use crate::exit::Failure;

#[derive(clap::Args)]
#[command(after_help = "\
Steps:
  if-absent KEY    if-version KEY V
  put KEY VALUE    delete KEY           increment KEY DELTA
  append LOG RECORD    trim LOG POSITION    max-age LOG AGE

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
        let (guards, mutations) = parse(self.steps).map_err(Failure::Usage)?;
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
