//! Reads a stream: at once, or by a long poll. [`events`](super::events) has the third way.

use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flotilla_types::{Epoch, Error, LogPage, LogRange, RecordKind};
use jiff::Timestamp;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::live::Listener;
use super::offset::Offset;
use super::requests::{CLOSED, CURSOR, Mode, NEXT_OFFSET, Read, Start, UP_TO_DATE};
use super::state::{Seen, State, tail_of};
use super::{ATTEMPTS, Stream, contended, events};
use crate::budget::Charge;
use crate::failure::Failure;
use crate::http::WithHeader;
use crate::http::call::Call;

/// Cursors count intervals of this many seconds, from 2024-10-09.
const CURSOR_INTERVAL_S: u64 = 20;
const CURSOR_EPOCH_S: i64 = 1_728_432_000;

/// Some of a stream's data, and where that leaves its reader.
pub(super) struct Page {
    pub records: Vec<Bytes>,
    pub place: Place,
    pub _charge: Option<Charge>,
}

#[derive(Clone)]
pub(super) struct Place {
    pub state: State,
    pub next: Offset,
    pub is_up_to_date: bool,
}

impl Place {
    pub fn is_the_end(&self) -> bool {
        self.is_up_to_date && self.state.is_closed
    }
}

pub async fn get(call: Call) -> Result<Response, Failure> {
    let (stream, request) = (Stream::of(&call)?, Read::parse(&call.uri, &call.headers)?);
    let mut page = Box::pin(stream.read(request.start)).await?;
    if request.mode == Mode::Events {
        return Box::pin(events::respond(call.caller, Listener::new(stream), page, request)).await;
    }
    let is_poll = request.mode == Mode::LongPoll;
    let has_nothing = |page: &Page| is_poll && page.records.is_empty() && page.place.is_up_to_date;
    let patience = page.place.state.patience(call.caller.gateway.settings.long_poll);
    let (mut listener, deadline) = (Listener::new(stream), Instant::now() + patience);
    while has_nothing(&page)
        && !page.place.is_the_end()
        && let Some(next) = listener.next(&page.place, deadline).await?
    {
        page = next;
    }
    let response = match has_nothing(&page) {
        true => StatusCode::NO_CONTENT.into_response(),
        false => with_data(&call, request.start, &page)?,
    };
    Ok((response.with(NEXT_OFFSET, page.place.next))
        .with_flag(UP_TO_DATE, page.place.is_up_to_date)
        .with_flag(CLOSED, page.place.is_the_end())
        .with_some(CURSOR, is_poll.then(|| cursor_after(request.cursor))))
}

fn with_data(call: &Call, start: Start, page: &Page) -> Result<Response, Failure> {
    let Place { state, next, is_up_to_date } = &page.place;
    let body = state.format().join(&page.records);
    // Records can be erased or replaced, so the offsets alone do not stand for the bytes.
    let ending = u8::from(*is_up_to_date) + u8::from(page.place.is_the_end());
    let tag = (start != Start::Now).then(|| format!("\"{next}:{:x}:{ending}\"", xxh3_64(&body)));
    let known = call.headers.get(header::IF_NONE_MATCH).and_then(|it| it.to_str().ok());
    if known.zip(tag.as_ref()).is_some_and(|(known, tag)| known.contains(tag)) {
        return Ok(StatusCode::NOT_MODIFIED.into_response().with_some(header::ETAG, tag));
    }
    // A browser may end a quoted parameter elsewhere, and take what follows a comma for the type.
    let is_inert = matches!(state.content_type.essence_str(), "text/plain" | "application/json")
        && !state.content_type.as_ref().contains(',');
    Ok((Body::from(call.caller.piece(body)?).into_response())
        .with(header::CONTENT_TYPE, &state.content_type)
        .with_some(header::CONTENT_DISPOSITION, (!is_inert).then_some("attachment"))
        .with_some(header::ETAG, tag))
}

/// A cursor only makes each poll's URL differ from the last, for the sake of caches.
pub(super) fn cursor_after(last: Option<u64>) -> u64 {
    let now = (Timestamp::now().as_second() - CURSOR_EPOCH_S).max(0) as u64 / CURSOR_INTERVAL_S;
    let jump = || rand::random_range(1..=3600 / CURSOR_INTERVAL_S);
    last.filter(|&last| last >= now).map_or(now, |last| last.saturating_add(jump()))
}

impl Stream {
    /// A linearizable read, which also renews the stream's TTL if the caller may write.
    pub(super) async fn read(&self, start: Start) -> Result<Page, Failure> {
        for _ in 0..ATTEMPTS {
            match self.try_read(start).await {
                Ok(Some(page)) => return Ok(page),
                Ok(None) => {}
                Err(failure) => return Err(self.with_offset(failure, start).await?),
            }
        }
        Err(contended())
    }

    /// A refusal that names the position to go on from also gets an offset for that.
    ///
    /// The position is the shard's, and may lie beyond this log's end. So the offset is that of the record before it.
    async fn with_offset(&self, failure: Failure, start: Start) -> Result<Failure, Error> {
        let offset = match (start, failure.field("resume_from").and_then(|it| it.as_u64())) {
            (Start::After(offset), Some(from @ 1..)) => {
                let (partition, log) = (self.partition.clone(), self.log.clone());
                let range = LogRange::Before(from);
                let kept = self.session.client.read_log(partition, log, range, 1, true).await?;
                kept.records.last().map(|it| Offset { through: it.position, ..offset }.to_string())
            }
            (_, Some(_)) => None,
            (_, None) => return Ok(failure),
        };
        Ok(failure.with_field("offset", offset.unwrap_or_else(|| "-1".into())))
    }

    /// Whether the log never ended at `through`, where `page` goes on from there in a later epoch.
    ///
    /// A shard takes a position just past an ended epoch for a lost write's. In epoch 0 it can be no other.
    async fn is_foreign(&self, through: u64, page: &LogPage) -> Result<bool, Error> {
        let epoch = Epoch::of(through);
        if epoch == Epoch(0)
            || page.records.first().is_none_or(|it| Epoch::of(it.position) == epoch)
        {
            return Ok(false);
        }
        let (partition, log) = (self.partition.clone(), self.log.clone());
        let own =
            self.session.client.read_log(partition, log, LogRange::From(through), 1, true).await?;
        Ok(own.trimmed_before.is_none() && own.records.iter().all(|it| it.position != through))
    }

    /// `None` if the stream changed, or expired, before it could be renewed.
    async fn try_read(&self, start: Start) -> Result<Option<Page>, Failure> {
        let gone =
            |why| Failure::new(StatusCode::GONE, format!("{why}; read again from the offset -1"));
        let through = match start {
            Start::After(offset) if offset.cluster != self.session.client.cluster() => {
                return Err(gone("the offset is from another cluster"));
            }
            Start::After(offset) => Some(offset.through),
            Start::Beginning => Some(0),
            Start::Now => None,
        };
        let Seen { state, mut page, charge, .. } = self.find(through.map(|it| it + 1), &[]).await?;
        match start {
            Start::After(offset) if offset.stream != state.id => {
                return Err(gone("the offset is from another stream, or one that was deleted"));
            }
            Start::After(_) if page.trimmed_before.is_some() => {
                return Err(gone("the log has been trimmed beyond the offset"));
            }
            Start::After(_) if page.end > Some(0) && page.end < through => {
                return Err(gone("the offset is beyond the end, so it is from another history"));
            }
            Start::After(offset) if self.is_foreign(offset.through, &page).await? => {
                return Err(gone(
                    "the offset is from another history, or a recovery lost its record",
                ));
            }
            Start::Now => (page.records, page.more) = (Vec::new(), false),
            _ => {}
        }
        if !self.renew(&state).await? {
            return Ok(None);
        }
        let last = page.records.last().map(|record| record.position);
        let reached = if page.more { last } else { Some(tail_of(&page)) };
        let next = self.offset(&state, reached.max(through).unwrap_or(0));
        let place = Place { is_up_to_date: Some(next.through) >= page.end, state, next };
        let data = page.records.into_iter().filter(|record| record.kind == RecordKind::Data);
        Ok(Some(Page { records: data.map(|it| it.value).collect(), place, _charge: Some(charge) }))
    }
}
