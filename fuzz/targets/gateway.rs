//! Gives the gateway's parsers a request: a URL, lines of headers, a blank line and a body.

#![no_main]

use bytes::Bytes;
use flotilla_fuzz::sow;
use flotilla_gateway::parsers::*;
use flotilla_types::Item;
use http::{HeaderMap, HeaderName, HeaderValue, Uri};
use serde_json::value::RawValue;

const SEEDS: [&str; 5] = [
    "/v1/stream/a%2Fb/log?offset=0000000000000001_0000000000000002_0000000000000003&live=sse&cursor=7\nlast-event-id:now\n\n a\r\n\r\nevent: b",
    "/v1/stream/a\ncontent-type:application/json; charset=utf-8\nstream-ttl:60\nstream-closed:true\n\n[1, {\"a\": [\"\\n\"]}]",
    "/v1/stream/a\ncontent-type:text/plain\nproducer-id:p\nproducer-epoch:1\nproducer-seq:2\nstream-seq:a\nstream-expires-at:2030-01-01T00:00:00+01:00\n\ntext",
    "/v1/batch/a?request_id=1\n\n[{\"op\":\"if-version\",\"key\":1,\"version\":2},{\"op\":\"put-ttl\",\"key_base64\":\"/w==\",\"value\":{},\"ttl\":\"3s\"}]",
    "/\n\n{\"id\":7,\"content_type\":\"text/plain\",\"expires_at\":\"2030-01-01T00:00:00Z\",\"closed\":true,\"closed_by\":{\"id\":\"p\",\"epoch\":1,\"seq\":2}}",
];

libfuzzer_sys::fuzz_target!(init: sow("gateway", SEEDS.map(Vec::from)), |input: &[u8]| {
    let mut lines = input.split(|&byte| byte == b'\n');
    let uri = lines.next().and_then(|line| Uri::try_from(line).ok()).unwrap_or_default();
    let headers = lines.by_ref().take_while(|line| !line.is_empty()).filter_map(header).collect();
    let body = Bytes::from(Vec::from_iter(lines).join(&b'\n'));
    check_head(&uri, &headers, !body.is_empty());
    check_body(&body);
});

fn header(line: &[u8]) -> Option<(HeaderName, HeaderValue)> {
    let (name, value) = line.split_at(line.iter().position(|&byte| byte == b':')?);
    Some((name.try_into().ok()?, value[1..].try_into().ok()?))
}

fn check_head(uri: &Uri, headers: &HeaderMap, has_body: bool) {
    _ = (names(uri), Read::parse(uri, headers), Append::parse(headers, has_body));
    if let Ok(Some(offset)) = Params(uri).parsed::<Offset>("offset") {
        assert_eq!(Params(uri).bytes("offset").unwrap().unwrap(), offset.to_string());
    }
    if let Ok(Create { content_type, lifetime, .. }) = Create::parse(headers) {
        check_state(State { content_type, lifetime, version: Some(1), ..State::BARE_LOG });
    }
}

fn check_state(state: State) {
    assert!(HeaderValue::try_from(state.content_type.to_string()).is_ok());
    let again = State::decode(&Item::new(Bytes::new(), state.encode(), 1)).unwrap();
    assert_eq!(again, state);
}

fn check_body(body: &Bytes) {
    _ = batch(body);
    _ = State::decode(&Item::new(Bytes::new(), body.clone(), 1)).map(check_state);
    assert_eq!(Format::Text.join(&Format::Text.split(body).unwrap()), *body);
    if let Ok(messages) = Format::Json.split(body) {
        assert_eq!(Format::Json.split(&Format::Json.join(&messages).into()).unwrap(), messages);
    }

    let records = Vec::from_iter(body.split(|&byte| byte == 0).map(Bytes::copy_from_slice));
    let page = Format::Json.join(&records);
    assert_eq!(serde_json::from_slice::<Vec<&RawValue>>(&page).unwrap().len(), records.len());
    for format in [Format::Json, Format::Text, Format::Binary] {
        let event = data_event(format, &records);
        assert!(event.split_terminator(['\r', '\n']).skip(1).all(|line| line.starts_with("data:")));
    }
}
