//! How a body becomes records, and records a body.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use flotilla_types::limits::VALUE_BYTES;
use mime::Mime;
use serde_json::json;
use serde_json::value::RawValue;

use crate::failure::Failure;

/// In one body. It leaves room in a batch for the stream's own keys.
const MESSAGES: usize = 4000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// A record is one message.
    Json,
    Text,
    Binary,
}

impl Format {
    pub fn of(content_type: &Mime) -> Format {
        match content_type.essence_str() {
            "application/json" => Format::Json,
            _ if content_type.type_() == mime::TEXT => Format::Text,
            _ => Format::Binary,
        }
    }

    pub fn split(self, body: &Bytes) -> Result<Vec<Bytes>, Failure> {
        if self == Format::Json && !body.is_empty() {
            return messages(body);
        }
        let (mut rest, mut records) = (body.clone(), Vec::new());
        while rest.len() > VALUE_BYTES {
            // An event must be whole characters.
            let length = str::from_utf8(&rest).map(|text| text.floor_char_boundary(VALUE_BYTES));
            records.push(rest.split_to(length.unwrap_or(VALUE_BYTES)));
        }
        records.extend((!rest.is_empty()).then_some(rest));
        Ok(records)
    }

    pub fn join(self, records: &[Bytes]) -> Vec<u8> {
        if self != Format::Json {
            return records.concat();
        }
        let mut list = Vec::with_capacity(records.iter().map(|it| it.len() + 1).sum::<usize>() + 2);
        list.push(b'[');
        for (index, record) in records.iter().enumerate() {
            list.extend((index > 0).then_some(b','));
            // Other clients can append anything, and it must not pass for several messages, or spoil the rest.
            match str::from_utf8(record) {
                Ok(text) if serde_json::from_str::<&RawValue>(text).is_ok() => {
                    list.extend_from_slice(record)
                }
                Ok(text) => list.extend(json!(text).to_string().bytes()),
                Err(_) => {
                    let exact = json!({ "value_base64": BASE64_STANDARD.encode(record) });
                    list.extend(exact.to_string().bytes())
                }
            }
        }
        list.push(b']');
        list
    }
}

/// The elements of a list, or else the one value, as they are written.
fn messages(body: &Bytes) -> Result<Vec<Bytes>, Failure> {
    let messages: Vec<&RawValue> = match body.trim_ascii_start().first() {
        Some(b'[') => serde_json::from_slice(body),
        _ => serde_json::from_slice(body).map(|only| vec![only]),
    }
    .map_err(|why| Failure::invalid(format!("the body is not JSON in plain UTF-8: {why}")))?;
    if messages.len() > MESSAGES || messages.iter().any(|it| it.get().len() > VALUE_BYTES) {
        return Err(Failure::too_large(format!(
            "a body may have {MESSAGES} messages, each of up to {VALUE_BYTES} bytes"
        )));
    }
    Ok(messages.iter().map(|it| body.slice_ref(it.get().as_bytes())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_text_is_split_into_records_between_characters() {
        let body = Bytes::from("€".repeat(VALUE_BYTES - 1));
        let records = Format::Text.split(&body).unwrap();
        assert!(records.iter().all(|it| it.len() <= VALUE_BYTES && str::from_utf8(it).is_ok()));
        assert!(Format::Text.join(&records) == body);
    }

    #[test]
    fn a_record_that_is_not_json_is_one_message_of_a_json_stream() {
        let records = [&b"{\"a\": 1}"[..], b"1,2", b"", b"\xff"].map(Bytes::from_static);
        assert_eq!(Format::Json.join(&records), br#"[{"a": 1},"1,2","",{"value_base64":"/w=="}]"#);
    }
}
