//! A write that could not be applied, as a line of JSON for the operator.

use base64::prelude::{BASE64_STANDARD, Engine};
use flotilla_types::{Condition, Guard, Mutation, Write};
use serde_json::{Value, json};

/// `index` is that of its entry in the shard's log.
pub fn write_json(index: u64, is_committed: bool, write: &Write) -> Value {
    let mut line = json!({
        "index": index,
        "committed": is_committed,
        "guards": Value::from_iter(write.guards.iter().map(guard_json)),
        "steps": Value::from_iter(write.mutations.iter().map(step_json)),
    });
    set_bytes(&mut line, "partition", &write.partition);
    line
}

pub fn set_bytes(object: &mut Value, field: &str, bytes: &[u8]) {
    object[field] = String::from_utf8_lossy(bytes).into();
    if str::from_utf8(bytes).is_err() {
        object[format!("{field}_base64")] = BASE64_STANDARD.encode(bytes).into();
    }
}

fn guard_json(Guard { key, condition }: &Guard) -> Value {
    let mut guard = match condition {
        Condition::Absent => json!({ "step": "if-absent" }),
        Condition::Exists => json!({ "step": "if-exists" }),
        Condition::Version(version) => json!({ "step": "if-version", "version": version }),
        Condition::Below(number) => json!({ "step": "if-below", "number": number }),
        Condition::LogEndsAt(position) => json!({ "step": "if-ends-at", "position": position }),
    };
    set_bytes(&mut guard, "name", key);
    guard
}

/// Steps have the names that `flotilla batch` gives them.
fn step_json(mutation: &Mutation) -> Value {
    use Mutation::*;
    let (step, name, value, mut object) = match mutation {
        Put { key, value } => ("put", Some(key), Some(value), json!({})),
        PutWithTtl { key, value, ttl } => {
            ("put-ttl", Some(key), Some(value), json!({ "ttl_ms": ttl.as_millis() as u64 }))
        }
        Delete { key } => ("delete", Some(key), None, json!({})),
        Increment { key, delta } => ("increment", Some(key), None, json!({ "delta": delta })),
        Append { log, record } => ("append", Some(log), Some(record), json!({})),
        AppendAt { log, record, time } => {
            ("append", Some(log), Some(record), json!({ "time_ms": time.0 }))
        }
        Erase { log, position } => ("erase", Some(log), None, json!({ "position": position })),
        Replace { log, position, record } => {
            ("replace", Some(log), Some(record), json!({ "position": position }))
        }
        Trim { log, before } => ("trim", Some(log), None, json!({ "position": before })),
        SetMaxAge { log, max_age } => (
            "max-age",
            Some(log),
            None,
            json!({ "age_ms": max_age.map(|it| it.as_millis() as u64) }),
        ),
        DropLog { log } => ("drop-log", Some(log), None, json!({})),
        DropKeys { prefix } => ("drop-prefix", Some(prefix), None, json!({})),
        DropPartition => ("drop-partition", None, None, json!({})),
        // The backup has its bytes, and `restore --partition` carries on when it is run again.
        Restore { log, .. } => ("restore", Some(log), None, json!({})),
    };
    object["step"] = step.into();
    for (field, bytes) in [("name", name), ("value", value)] {
        bytes.inspect(|bytes| set_bytes(&mut object, field, bytes));
    }
    object
}
