//! What a request asks for, as JSON. It goes by the schema, so a new method is covered without being named here.
//!
//! Values, chunks, maps and the hashes of tokens are all `bytes`, and no such field is shown unless it is one of the few
//! that hold names. The work and the result are bounded, however long the request is.

use std::sync::LazyLock;

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost_reflect::{DescriptorPool, FieldDescriptor, Kind, MessageDescriptor};
use serde_json::{Map, Value, json};

const NAMES: [&str; 3] = ["partition", "log", "prefix"];
/// They differ between calls that ask for the same.
const UNINTERESTING: [&str; 2] = ["change_id", "tickets"];
/// Of one summary, roughly.
const MOST_BYTES: usize = 16 << 10;
/// What a field counts for beside its text.
const FIELD_BYTES: usize = 24;

static SCHEMA: LazyLock<DescriptorPool> = LazyLock::new(|| {
    DescriptorPool::decode(flotilla_proto::DESCRIPTOR_SET).expect("it was built with us")
});

/// Of the method at `path`, if there is one.
pub fn request_type(path: &str) -> Option<MessageDescriptor> {
    let (service, method) = path.strip_prefix('/')?.split_once('/')?;
    Some(SCHEMA.get_service_by_name(service)?.methods().find(|it| it.name() == method)?.input())
}

/// A user's bytes, as a string if they are one.
pub fn name(bytes: &[u8]) -> Value {
    let hex = || json!({ "hex": String::from_iter(bytes.iter().map(|it| format!("{it:02x}"))) });
    str::from_utf8(bytes).map_or_else(|_| hex(), Value::from)
}

/// Fields that have their default value are absent, as they are on the wire.
pub fn of(schema: &MessageDescriptor, message: &[u8]) -> Value {
    let (mut fields, mut room) = (Map::new(), MOST_BYTES);
    if add_fields(schema, message, &mut fields, &mut room).is_none() {
        fields.insert("is_cut_short".into(), true.into());
    }
    fields.into()
}

/// `None` if there is no more room, or the rest is malformed. What came before is kept.
fn add_fields(
    schema: &MessageDescriptor,
    mut input: &[u8],
    fields: &mut Map<String, Value>,
    room: &mut usize,
) -> Option<()> {
    while !input.is_empty() {
        let ((number, wire_type), mut value) = (decode_key(&mut input).ok()?, input);
        skip_field(wire_type, number, &mut input, DecodeContext::default()).ok()?;
        value = &value[..value.len() - input.len()];
        let Some(field) = schema.get_field(number).filter(is_shown) else { continue };
        if wire_type == WireType::LengthDelimited {
            decode_varint(&mut value).ok()?;
        }
        *room = room.checked_sub(FIELD_BYTES)?;
        match field.kind() {
            Kind::Message(inner) => {
                let mut own = Map::new();
                let outcome = add_fields(&inner, value, &mut own, room);
                put(fields, &field, own.into());
                outcome?;
            }
            Kind::String | Kind::Bytes => {
                *room = room.checked_sub(value.len())?;
                put(fields, &field, name(value));
            }
            // A list of numbers may be packed into one field.
            kind => {
                while !value.is_empty() {
                    *room = room.checked_sub(FIELD_BYTES / 4)?;
                    put(fields, &field, number_of(&kind, &mut value)?);
                }
            }
        }
    }
    Some(())
}

fn is_shown(field: &FieldDescriptor) -> bool {
    (field.kind() != Kind::Bytes || NAMES.contains(&field.name()))
        && !UNINTERESTING.contains(&field.name())
}

fn number_of(kind: &Kind, input: &mut &[u8]) -> Option<Value> {
    Some(match kind {
        Kind::Fixed32 => u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?).into(),
        Kind::Fixed64 => u64::from_le_bytes(input.split_off(..8)?.try_into().ok()?).into(),
        Kind::Bool => (decode_varint(input).ok()? != 0).into(),
        Kind::Uint32 => (decode_varint(input).ok()? as u32).into(),
        Kind::Uint64 => decode_varint(input).ok()?.into(),
        Kind::Enum(names) => {
            let number = decode_varint(input).ok()? as i32;
            names.get_value(number).map_or(number.into(), |it| it.name().into())
        }
        _ => return None,
    })
}

/// As in decoding, the last of a repeated scalar counts, and the parts of a repeated message are merged.
fn put(fields: &mut Map<String, Value>, field: &FieldDescriptor, value: Value) {
    let is_list = field.is_list() || field.is_map();
    let first = if is_list { json!([]) } else { Value::Null };
    match (fields.entry(field.name()).or_insert(first), value) {
        (Value::Array(list), value) => list.push(value),
        (Value::Object(known), Value::Object(more)) => known.extend(more),
        (known, value) => *known = value,
    }
}

#[cfg(test)]
mod tests {
    use flotilla_proto::v1;
    use prost::Message;

    use super::*;

    fn summary(method: &str, request: &[u8]) -> Value {
        of(&request_type(&format!("/flotilla.v1.{method}")).unwrap(), request)
    }

    #[test]
    fn names_and_numbers_are_shown_and_values_and_hashes_are_not() {
        let drain = v1::ChangeNodesRequest { action: 1, nodes: vec![2, 300], change_id: 7 };
        let shown = summary("Admin/ChangeNodes", &drain.encode_to_vec());
        assert_eq!(shown, json!({ "action": "DRAIN", "nodes": [2, 300] }));

        let put = v1::PutRequest {
            partition: vec![255].into(),
            value: "secret".into(),
            ..<_>::default()
        };
        assert_eq!(
            summary("Store/Put", &put.encode_to_vec()),
            json!({ "partition": { "hex": "ff" } })
        );

        let user =
            v1::User { name: "ann".into(), token_sha256: vec!["secret".into()], ..<_>::default() };
        let changes = vec![v1::UserChange { action: 1, user: Some(user) }];
        let request = v1::ChangeUsersRequest { changes, is_import: true, change_id: 7 };
        let change = json!({ "action": "ADD", "user": { "name": "ann" } });
        let shown = summary("Users/ChangeUsers", &request.encode_to_vec());
        assert_eq!(shown, json!({ "changes": [change], "is_import": true }));
    }

    #[test]
    fn padding_hides_nothing_and_a_long_or_broken_request_is_marked() {
        let rule = v1::MaxAgeRule { prefix: "a/".into(), log: None, max_age_ms: 1000 };
        let rules =
            |count| v1::SetMaxAgesRequest { rules: vec![rule.clone(); count], ..<_>::default() };
        let padded = [[15 << 3, 0].repeat(100_000), rules(1).encode_to_vec()].concat();
        let shown = json!({ "rules": [{ "prefix": "a/", "max_age_ms": 1000 }] });
        assert_eq!(summary("Admin/SetMaxAges", &padded), shown);
        for request in [&rules(100_000).encode_to_vec()[..], &padded[..padded.len() - 1]] {
            let shown = summary("Admin/SetMaxAges", request);
            assert!(shown["is_cut_short"] == true && shown.to_string().len() < 2 * MOST_BYTES);
        }
    }
}
