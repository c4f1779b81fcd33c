//! `/v1/key/PARTITION/KEY` and `/v1/keys/PARTITION`.

use axum::http::StatusCode;
use axum::response::Response;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use flotilla_types::settings::parse_duration;
use flotilla_types::{Condition, Guard, Item, Mutation, Written, prefix_end};
use serde_json::{Value, json};

use super::batch::Fields;
use crate::failure::Failure;
use crate::http::call::Call;
use crate::http::target::{Params, names};

pub async fn get(call: Call) -> Result<Response, Failure> {
    let item = call.caller.session.client.get(names(&call.uri).0, key(&call)).await?;
    let item = item.ok_or_else(|| Failure::new(StatusCode::NOT_FOUND, "there is no such key"))?;
    call.caller.json(&item_json(&item))
}

pub async fn scan(call: Call) -> Result<Response, Failure> {
    let params = Params(&call.uri);
    params.allow_only(&["prefix", "start", "end", "limit"])?;
    let prefix = params.bytes("prefix")?.unwrap_or_default();
    let end = [params.bytes("end")?, prefix_end(&prefix)].into_iter().flatten().min();
    let start = params.bytes("start")?.unwrap_or_default().max(prefix);
    let limit = params.parsed("limit")?.unwrap_or(0);
    let page = call.caller.session.client.scan(names(&call.uri).0, start, end, limit).await?;
    let items = Value::from_iter(page.items.iter().map(item_json));
    let mut reply = json!({ "items": items, "next": null });
    page.next.inspect(|next| set_bytes(&mut reply, "next", next));
    call.caller.json(&reply)
}

pub async fn put(mut call: Call) -> Result<Response, Failure> {
    let value = {
        let body = call.body().await?;
        let hint = |why| Failure::invalid(format!(r#"the body must be {{"value": ...}}: {why}"#));
        let mut fields: Fields =
            serde_json::from_slice(&body).map_err(|it| hint(it.to_string()))?;
        fields.bytes("value").and_then(|value| fields.finish(value)).map_err(hint)?
    };
    let (params, key) = (Params(&call.uri), key(&call));
    params.allow_only(&["if_absent", "if_exists", "if_version", "ttl", "request_id"])?;
    let guards = guards(&params, &key)?;
    let put = match params.parsed::<String>("ttl")? {
        Some(ttl) => Mutation::PutWithTtl {
            key,
            value,
            ttl: parse_duration(&ttl).map_err(Failure::invalid)?,
        },
        None => Mutation::Put { key, value },
    };
    super::write(call, guards, vec![put], version).await
}

pub async fn delete(call: Call) -> Result<Response, Failure> {
    let (params, key) = (Params(&call.uri), key(&call));
    params.allow_only(&["if_exists", "if_version", "request_id"])?;
    let guards = guards(&params, &key)?;
    super::write(call, guards, vec![Mutation::Delete { key }], version).await
}

fn key(call: &Call) -> Bytes {
    names(&call.uri).1.expect("the route has a key")
}

fn guards(params: &Params, key: &Bytes) -> Result<Vec<Guard>, Failure> {
    let flag = |name| match params.bytes(name)?.as_deref() {
        Some(b"") => Ok(true),
        _ => params.parsed(name).map(|it| it == Some(true)),
    };
    let conditions = [
        flag("if_absent")?.then_some(Condition::Absent),
        flag("if_exists")?.then_some(Condition::Exists),
        params.parsed("if_version")?.map(Condition::Version),
    ];
    let guard = |condition| Guard { key: key.clone(), condition };
    Ok(conditions.into_iter().flatten().map(guard).collect())
}

fn version(written: &Written) -> Value {
    json!({ "version": written.effects[0].version })
}

fn item_json(item: &Item) -> Value {
    let mut object = json!({ "version": item.version });
    set_bytes(&mut object, "key", &item.key);
    set_bytes(&mut object, "value", &item.value);
    object
}

/// Bytes that are not UTF-8 are also given exactly.
fn set_bytes(object: &mut Value, field: &str, bytes: &[u8]) {
    object[field] = String::from_utf8_lossy(bytes).into();
    if str::from_utf8(bytes).is_err() {
        object[format!("{field}_base64")] = BASE64_STANDARD.encode(bytes).into();
    }
}
