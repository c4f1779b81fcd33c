//! Creates, describes and deletes a stream.

use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flotilla_types::{Guard, Mutation};

use super::content::Format;
use super::expiry::Life;
use super::requests::{CLOSED, Create, EXPIRES_AT, Lifetime, NEXT_OFFSET, TTL};
use super::state::{Seen, State, not_found, tail_of};
use super::{ATTEMPTS, Stream, contended};
use crate::failure::Failure;
use crate::http::call::Call;
use crate::http::{WithHeader, browsers};
use crate::json::MUTATION_BYTES;

pub async fn put(mut call: Call) -> Result<Response, Failure> {
    let body = call.body().await?;
    let (stream, wanted) = (Stream::of(&call)?, Create::parse(&call.headers)?);
    let records = Format::of(&wanted.content_type).split(&body)?;
    call.caller.hold(records.len() * (MUTATION_BYTES + stream.log.len()))?;
    // Nobody could renew it.
    if matches!(wanted.lifetime, Lifetime::Idle(_)) {
        stream.check_not_restoring().await?;
    }
    for _ in 0..ATTEMPTS {
        let seen = stream.look(None, &[]).await?;
        let Some(guards) = stream.guards_for(&seen).await? else { continue };
        if seen.state.version.is_some() {
            let State { content_type, lifetime, is_closed, .. } = &seen.state;
            if (content_type.essence_str(), *lifetime, *is_closed)
                != (wanted.content_type.essence_str(), wanted.lifetime, wanted.closes)
            {
                let why = "the stream exists, and differs in its type, its expiry or being closed";
                return Err(Failure::conflict(why));
            }
            return Ok(stream.describe(StatusCode::OK, &seen.state, tail_of(&seen.page)));
        } else if let Some((state, tail)) = stream.create(&seen, guards, &wanted, &records).await? {
            let created = stream.describe(StatusCode::CREATED, &state, tail);
            return Ok(created.with_some(header::LOCATION, url(&call)));
        }
    }
    Err(contended())
}

pub async fn head(call: Call) -> Result<Response, Failure> {
    let stream = Stream::of(&call)?;
    let seen = stream.find(None, &[]).await?;
    // An empty body would be announced as the length of a `GET`'s.
    let unsized_body = Body::from_stream(futures::stream::empty::<std::io::Result<Bytes>>());
    Ok(stream.describe(StatusCode::OK, &seen.state, tail_of(&seen.page)).map(|_| unsized_body))
}

pub async fn delete(call: Call) -> Result<StatusCode, Failure> {
    let stream = Stream::of(&call)?;
    for _ in 0..ATTEMPTS {
        // One that is no longer running is not found, but may still have its records.
        let seen = stream.look(None, &[]).await?;
        if matches!(seen.life, Life::Overdue | Life::Doubtful) {
            match stream.remove(&seen.state, Vec::new()).await? {
                true if seen.life == Life::Doubtful => return Ok(StatusCode::NO_CONTENT),
                true => return Err(not_found()),
                false => continue,
            }
        }
        let (seen, guards) = stream.hold(&[]).await?;
        if stream.remove(&seen.state, guards).await? {
            return Ok(StatusCode::NO_CONTENT);
        }
    }
    Err(contended())
}

impl Stream {
    /// Returns its state and its tail, unless it is no longer as it was `seen`.
    async fn create(
        &self,
        seen: &Seen,
        guards: Vec<Guard>,
        wanted: &Create,
        records: &[Bytes],
    ) -> Result<Option<(State, u64)>, Failure> {
        let Create { content_type, lifetime, closes } = wanted.clone();
        let mut state = State { content_type, lifetime, is_closed: closes, ..State::BARE_LOG };
        let key = self.key("config");
        let mut clear = Mutation::Delete { key: self.key("bare") };
        if !seen.exists() {
            state.id = rand::random_range(1..=u64::MAX);
            // A log that was emptied by other means than a `DELETE` has left its producers behind.
            clear = self.drop_keys();
        } else if lifetime != Lifetime::Unlimited || closes || !records.is_empty() {
            let why = "the log already has records, so a PUT can only give it a content type";
            return Err(Failure::conflict(why));
        }
        let value = state.encode();
        let mut mutations = vec![clear, Mutation::Put { key: key.clone(), value: value.clone() }];
        let alive = self.begin_life(lifetime).await?;
        if alive.is_none() && lifetime != Lifetime::Unlimited {
            // It is over as it begins, so nothing of it is stored.
            return Ok(Some((state, tail_of(&seen.page))));
        }
        mutations.extend(alive);
        mutations.extend(self.appends(records));
        let Some(written) = self.write(guards, mutations).await? else { return Ok(None) };
        self.remember(&key, &value, written.effects[1].version);
        let last = written.effects.last().filter(|_| !records.is_empty());
        Ok(Some((state, last.map_or(tail_of(&seen.page), |effect| effect.version))))
    }

    fn describe(&self, status: StatusCode, state: &State, tail: u64) -> Response {
        let response = ((status, Body::empty()).into_response())
            .with(header::CONTENT_TYPE, &state.content_type)
            .with(NEXT_OFFSET, self.offset(state, tail))
            .with_flag(CLOSED, state.is_closed);
        match state.lifetime {
            Lifetime::Unlimited => response,
            Lifetime::Idle(seconds) => response.with(TTL, seconds),
            Lifetime::Until(time) => response.with(EXPIRES_AT, time),
        }
    }
}

fn url(call: &Call) -> Option<String> {
    let scheme = if call.caller.gateway.settings.https.is_some() { "https" } else { "http" };
    Some(format!("{scheme}://{}{}", browsers::host(&call.uri, &call.headers)?, call.uri.path()))
}
