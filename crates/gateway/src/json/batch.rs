//! `/v1/batch/PARTITION`: a list of the steps of `flotilla batch`, each an object with an `op`.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::response::Response;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use flotilla_types::limits::BATCH_OPERATIONS;
use flotilla_types::settings::parse_duration;
use flotilla_types::{Condition, Guard, Mutation, Written};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::failure::Failure;
use crate::http::call::Call;
use crate::http::target::Params;

pub async fn post(mut call: Call) -> Result<Response, Failure> {
    let (guards, mutations) = parse(&call.body().await?)?;
    Params(&call.uri).allow_only(&["request_id"])?;
    super::write(call, guards, mutations, |Written { effects, .. }| {
        let each = effects.iter().map(|it| json!({ "version": it.version, "counter": it.counter }));
        json!({ "effects": Value::from_iter(each) })
    })
    .await
}

pub fn parse(body: &[u8]) -> Result<(Vec<Guard>, Vec<Mutation>), Failure> {
    let steps: Vec<&RawValue> = serde_json::from_slice(body)
        .map_err(|why| Failure::invalid(format!("the body must be a list of steps: {why}")))?;
    if steps.len() > BATCH_OPERATIONS {
        return Err(Failure::too_large(format!("a batch may have {BATCH_OPERATIONS} steps")));
    }
    let (mut guards, mut mutations) = (Vec::new(), Vec::new());
    for (number, text) in steps.into_iter().enumerate() {
        match step(text).map_err(|why| Failure::invalid(format!("step {number}: {why}")))? {
            Step::Guard(key, condition) => guards.push(Guard { key, condition }),
            Step::Write(mutation) => mutations.push(mutation),
        }
    }
    Ok((guards, mutations))
}

enum Step {
    Guard(Bytes, Condition),
    Write(Mutation),
}

fn step(text: &RawValue) -> Result<Step, String> {
    use Mutation::*;
    use Step::{Guard, Write};
    let mut it: Fields = serde_json::from_str(text.get()).map_err(|_| "it is not an object")?;
    let step = match it.take::<String>("op")?.as_str() {
        "if-absent" => Guard(it.bytes("key")?, Condition::Absent),
        "if-exists" => Guard(it.bytes("key")?, Condition::Exists),
        "if-version" => Guard(it.bytes("key")?, Condition::Version(it.take("version")?)),
        "if-below" => Guard(it.bytes("key")?, Condition::Below(it.take("number")?)),
        "if-ends-at" => Guard(it.bytes("log")?, Condition::LogEndsAt(it.take("position")?)),
        "put" => Write(Put { key: it.bytes("key")?, value: it.bytes("value")? }),
        "put-ttl" => {
            let ttl = it.duration("ttl")?;
            Write(PutWithTtl { key: it.bytes("key")?, value: it.bytes("value")?, ttl })
        }
        "delete" => Write(Delete { key: it.bytes("key")? }),
        "increment" => Write(Increment { key: it.bytes("key")?, delta: it.take("delta")? }),
        "append" => Write(Append { log: it.bytes("log")?, record: it.bytes("value")? }),
        "erase" => Write(Erase { log: it.bytes("log")?, position: it.take("position")? }),
        "replace" => {
            let position = it.take("position")?;
            Write(Replace { log: it.bytes("log")?, position, record: it.bytes("value")? })
        }
        "trim" => Write(Trim { log: it.bytes("log")?, before: it.take("position")? }),
        "max-age" => {
            let max_age = Some(it.duration("age")?).filter(|age| !age.is_zero());
            Write(SetMaxAge { log: it.bytes("log")?, max_age })
        }
        "drop-log" => Write(DropLog { log: it.bytes("log")? }),
        "drop-prefix" => Write(DropKeys { prefix: it.bytes("prefix")? }),
        "drop-partition" => Write(DropPartition),
        other => return Err(format!("`{other}` is not a step; see `flotilla batch --help`")),
    };
    it.finish(step)
}

/// Those of an object that have not been taken yet.
#[derive(Deserialize)]
pub struct Fields<'a>(#[serde(borrow)] BTreeMap<String, &'a RawValue>);

impl<'a> Fields<'a> {
    fn take<T: Deserialize<'a>>(&mut self, name: &str) -> Result<T, String> {
        let text = self.0.remove(name).ok_or_else(|| format!("it lacks `{name}`"))?;
        serde_json::from_str(text.get()).map_err(|why| format!("`{name}`: {why}"))
    }

    /// A string's own text, or for a value any JSON as it is written. `NAME_base64` gives any bytes, and wins.
    pub fn bytes(&mut self, name: &str) -> Result<Bytes, String> {
        let exact = format!("{name}_base64");
        if self.0.contains_key(&exact) {
            self.0.remove(name);
            let bytes = BASE64_STANDARD.decode(self.take::<String>(&exact)?);
            bytes.map(Bytes::from).map_err(|why| format!("`{exact}`: {why}"))
        } else if self.0.get(name).is_some_and(|text| text.get().starts_with('"')) {
            self.take::<String>(name).map(Bytes::from)
        } else if name != "value" {
            let number = self.take::<u64>(name).map(|it| it.to_string().into());
            number.map_err(|_| format!("it needs `{name}`, as a string or a whole number"))
        } else {
            self.take::<&RawValue>(name).map(|text| text.get().to_owned().into())
        }
    }

    fn duration(&mut self, name: &str) -> Result<Duration, String> {
        parse_duration(&self.take::<String>(name)?).map_err(|why| format!("`{name}`: {why}"))
    }

    /// A field that is left over may be a misspelt one, or a limit that the step does not have.
    pub fn finish<T>(&self, result: T) -> Result<T, String> {
        self.0.keys().next().map_or(Ok(result), |name| Err(format!("it has no field `{name}`")))
    }
}
