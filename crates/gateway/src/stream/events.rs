//! A live read as server-sent events. After any failure the reply just ends: the client reconnects from its
//! offset, and is then given a status.

use std::convert::Infallible;
use std::fmt::Write;
use std::time::Duration;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::Instant;

use super::content::Format;
use super::live::Listener;
use super::read::{Page, Place, cursor_after};
use super::requests::{DATA_ENCODING, Lifetime, Start};
use crate::failure::Failure;
use crate::http::WithHeader;
use crate::http::call::Caller;

/// After so long a silence a comment is sent, so that proxies keep the connection and a dead one is found.
const HEARTBEAT: Duration = Duration::from_secs(25);

struct Events {
    caller: Caller,
    listener: Listener,
    place: Place,
    cursor: u64,
}

pub(super) fn respond(
    caller: Caller,
    listener: Listener,
    first: Page,
    cursor: Option<u64>,
) -> Result<Response, Failure> {
    let is_binary = first.place.state.format() == Format::Binary;
    let events = Events { caller, listener, place: first.place, cursor: cursor_after(cursor) };
    let first = events.render(&first.records)?;
    let rest = stream::unfold(Box::new(events), |mut events| async {
        Some((events.next().await.ok()??, events))
    });
    let body = Body::from_stream(stream::iter([first]).chain(rest).map(Ok::<_, Infallible>));
    Ok((body.into_response().with(header::CONTENT_TYPE, "text/event-stream"))
        .with_some(DATA_ENCODING, is_binary.then_some("base64")))
}

impl Events {
    async fn next(&mut self) -> Result<Option<Bytes>, Failure> {
        let deadline = Instant::now() + self.place.state.patience(HEARTBEAT);
        while !self.place.is_the_end() {
            let Some(page) = self.listener.next(&self.place, deadline).await? else {
                return self.heartbeat().await;
            };
            // The reply's head has already said how its events are encoded.
            if page.place.state.content_type != self.place.state.content_type {
                break;
            }
            let was_up_to_date = std::mem::replace(&mut self.place, page.place).is_up_to_date;
            if !page.records.is_empty() || !was_up_to_date || self.place.is_the_end() {
                return self.render(&page.records).map(Some);
            }
        }
        Ok(None)
    }

    async fn heartbeat(&self) -> Result<Option<Bytes>, Failure> {
        if self.caller.session.ended.is_cancelled() {
            return Ok(None);
        } else if self.place.state.lifetime != Lifetime::Unlimited {
            // Renews the stream, or finds that it has expired.
            Box::pin(self.listener.stream.read(Start::Now)).await?;
        }
        self.caller.piece(b":\n\n".into()).map(Some)
    }

    /// The events for `records`, which have brought the reader to its present place.
    fn render(&self, records: &[Bytes]) -> Result<Bytes, Failure> {
        let Place { state, next, is_up_to_date } = &self.place;
        let mut events = String::new();
        if !records.is_empty() {
            events = data_event(state.format(), records);
            _ = write!(events, "id:{next}\n\n");
        }
        _ = write!(events, "event: control\ndata:{{\"streamNextOffset\":\"{next}\"");
        _ = match self.place.is_the_end() {
            true => write!(events, ",\"streamClosed\":true"),
            false => {
                write!(events, ",\"streamCursor\":\"{}\"", self.cursor.max(cursor_after(None)))
            }
        };
        events.extend(is_up_to_date.then_some(",\"upToDate\":true"));
        _ = write!(events, "}}\nid:{next}\n\n");
        self.caller.piece(events.into())
    }
}

/// All but the blank line that ends it. Whatever the records hold, each line of theirs is a `data` field.
pub fn data_event(format: Format, records: &[Bytes]) -> String {
    let body = format.join(records);
    let text = match format {
        Format::Binary => BASE64_STANDARD.encode(body),
        Format::Json | Format::Text => String::from_utf8_lossy(&body).replace("\r\n", "\n"),
    };
    let mut event = String::with_capacity(text.len() + 320);
    event.push_str("event: data\n");
    for line in text.split(['\r', '\n']) {
        // A reader takes one space off.
        event.extend([if line.starts_with(' ') { "data: " } else { "data:" }, line, "\n"]);
    }
    event
}
