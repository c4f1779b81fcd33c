//! Between header blocks and the heads of requests and responses.

use bytes::Bytes;
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, StatusCode, Version};

use crate::frame::Violation;
use crate::hpack::{self, Decoder, Field};

/// Of a request's headers, once they are decoded.
pub const MOST_BYTES: usize = 16 << 10;

/// A request's headers or trailers. `None` if they are malformed or too large. Also returns the
/// size of all that the block stood for, which is what it cost.
pub fn decode(decoder: &mut Decoder, block: &[u8]) -> Result<(Option<Head>, usize), Violation> {
    let (mut head, mut bytes) = (Some(Head::default()), 0);
    decoder.decode(block, |field| {
        bytes += field.size();
        head.take_if(|head| head.add(field).is_none());
    })?;
    Ok((head, bytes))
}

#[derive(Default)]
pub struct Head {
    method: Option<Bytes>,
    scheme: Option<Bytes>,
    authority: Option<Bytes>,
    path: Option<Bytes>,
    headers: HeaderMap,
    pub content_length: Option<u64>,
    bytes: usize,
}

impl Head {
    fn add(&mut self, field: Field) -> Option<()> {
        self.bytes = Some(self.bytes + field.size()).filter(|&bytes| bytes <= MOST_BYTES)?;
        let pseudo_header = match &field.name[..] {
            b":method" => &mut self.method,
            b":scheme" => &mut self.scheme,
            b":authority" => &mut self.authority,
            b":path" => &mut self.path,
            b"connection" | b"keep-alive" | b"proxy-connection" | b"transfer-encoding"
            | b"upgrade" => return None,
            b"te" if field.value != "trailers" => return None,
            name => {
                if name == b"content-length" {
                    let length = str::from_utf8(&field.value).ok()?.parse().ok()?;
                    (*self.content_length.get_or_insert(length) == length).then_some(())?;
                }
                let value = HeaderValue::from_maybe_shared(field.value).ok()?;
                let name = HeaderName::from_lowercase(name).ok()?;
                return self.headers.try_append(name, value).ok().map(drop);
            }
        };
        (pseudo_header.replace(field.value).is_none() && self.headers.is_empty()).then_some(())
    }

    pub fn are_trailers(&self) -> bool {
        [&self.method, &self.scheme, &self.authority, &self.path].iter().all(|it| it.is_none())
    }

    /// Its URI is only a path, since every host is this one.
    pub fn into_request(self) -> Option<Request<()>> {
        let mut request = self.scheme.map(|_| Request::new(()))?;
        let path = self.path.filter(|path| path.starts_with(b"/"))?;
        *request.method_mut() = Method::from_bytes(&self.method?).ok()?;
        *request.uri_mut() = PathAndQuery::from_maybe_shared(path).ok()?.into();
        *request.version_mut() = Version::HTTP_2;
        *request.headers_mut() = self.headers;
        Some(request)
    }
}

/// Trailers have no status.
pub fn encode(status: Option<StatusCode>, headers: &HeaderMap) -> Vec<u8> {
    let mut block = Vec::with_capacity(64);
    block.push(hpack::EMPTY_TABLE);
    if let Some(status) = status {
        hpack::encode(b":status", status.as_str().as_bytes(), &mut block);
    }
    for (name, value) in headers {
        hpack::encode(name.as_ref(), value.as_bytes(), &mut block);
    }
    block
}
