//! Appends to a stream, and closes it.
//!
//! The records, the producer's number and the closing are one batch, guarded by every key that the verdict
//! rested on. So a request may be accepted on hints, in one round trip. Any other answer, that of a
//! duplicate included, is given only after reading.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flotilla_types::{Error, Guard, Item, Mutation};

use super::content::Format;
use super::requests::{
    Append, CLOSED, EXPECTED_SEQ, NEXT_OFFSET, PRODUCER_EPOCH, PRODUCER_SEQ, Producer, RECEIVED_SEQ,
};
use super::state::{State, not_found, overwritten, tail_of, unchanged};
use super::{ATTEMPTS, Stream, contended};
use crate::failure::Failure;
use crate::http::WithHeader;
use crate::http::call::Call;
use crate::json::MUTATION_BYTES;

pub async fn post(mut call: Call) -> Result<Response, Failure> {
    let body = call.body().await?;
    let (stream, request) = (Stream::of(&call)?, Append::parse(&call.headers, !body.is_empty())?);
    let records = request.content_type.as_ref().map_or(Format::Binary, Format::of).split(&body)?;
    if records.is_empty() && !body.is_empty() {
        return Err(Failure::invalid("the list has no message"));
    }
    call.caller.hold(records.len() * (MUTATION_BYTES + stream.log.len()))?;

    let seq = request.seq.clone().map(|seq| (stream.key("seq"), seq));
    let producer = request.producer.as_ref().map(|Producer { id, epoch, seq }| {
        (stream.key(&format!("producer/{id}")), Bytes::from(format!("[{epoch},{seq}]")))
    });
    let queue = producer.as_ref().map(|(key, _)| (stream.partition.clone(), key.clone()));
    let (keys, values) = seq.into_iter().chain(producer).unzip();
    let appending = Appending { stream: &stream, request, records, keys, values };
    let work = Box::pin(appending.run());
    match queue {
        Some(queue) => {
            stream
                .session
                .streams
                .producers
                .in_turn(queue, call.caller.gateway.settings.timeout, work)
                .await?
        }
        None => work.await,
    }
}

struct Appending<'a> {
    stream: &'a Stream,
    request: Append,
    records: Vec<Bytes>,
    /// Those of `seq` and of the producer, if the request has them. They are read in this order, so that
    /// a retry which finds its own `Stream-Seq` there also finds that it is a duplicate.
    keys: Vec<Bytes>,
    /// What it puts in each.
    values: Vec<Bytes>,
}

/// Why a request is not to be written.
enum Declined {
    /// With the last sequence number of its producer, if it has one.
    AlreadyDone(Option<u64>),
    Closed,
    Fenced {
        epoch: u64,
    },
    Gap {
        expected: u64,
        received: u64,
    },
    Failed(Failure),
}

impl Appending<'_> {
    async fn run(&self) -> Result<Response, Failure> {
        let stream = self.stream;
        if let Some(Ok(state)) = stream.hint(&stream.key("config")).as_ref().map(State::decode) {
            let items = Vec::from_iter(self.keys.iter().map(|key| stream.hint(key)));
            let guards = vec![unchanged(stream.key("config"), state.version)];
            if !state.lifetime.may_be_past()
                && self.judge(&state, &items).is_ok()
                && let Some(response) = self.write(state, guards, &items).await?
            {
                return Ok(response);
            }
        }
        for _ in 0..ATTEMPTS {
            let (seen, guards) = stream.hold(&self.keys).await?;
            if let Err(why) = self.judge(&seen.state, &seen.items) {
                return Ok(self.decline(why, &seen.state, tail_of(&seen.page)));
            } else if let Some(response) =
                self.write(seen.state.clone(), guards, &seen.items).await?
            {
                return Ok(response);
            } else if stream.is_past_its_date(&seen.state).await?
                && stream.is_over_by_its_shard().await?
            {
                // This machine's clock has yet to show that date.
                return Err(not_found());
            }
        }
        Err(contended())
    }

    /// `items` are what the `keys` hold.
    fn judge(&self, state: &State, items: &[Option<Item>]) -> Result<(), Declined> {
        let Append { content_type, seq, producer, .. } = &self.request;
        if state.is_closed {
            return Err(match producer {
                None if self.records.is_empty() => Declined::AlreadyDone(None),
                Some(it) if *producer == state.closed_by => Declined::AlreadyDone(Some(it.seq)),
                _ => Declined::Closed,
            });
        }
        let own_type = state.content_type.essence_str();
        if content_type.as_ref().is_some_and(|it| it.essence_str() != own_type) {
            let why = format!("the stream's Content-Type is {own_type}");
            return Err(Declined::Failed(Failure::conflict(why)));
        }
        if let (Some(producer), Some(last)) = (producer, items.last()) {
            judge_producer(producer, last.as_ref())?;
        }
        if let (Some(seq), Some(Some(last))) = (seq, items.first())
            && *seq <= last.value
        {
            let why = "Stream-Seq must sort after that of the stream's last append";
            return Err(Declined::Failed(Failure::conflict(why)));
        }
        Ok(())
    }

    /// `None` if the stream is no longer in `state`, or the keys no longer hold `items`.
    async fn write(
        &self,
        mut state: State,
        mut guards: Vec<Guard>,
        items: &[Option<Item>],
    ) -> Result<Option<Response>, Failure> {
        let (stream, producer) = (self.stream, &self.request.producer);
        let (is_alive, renewal) = stream.touch(&state);
        guards.extend(is_alive);
        let versions = items.iter().map(|item| item.as_ref().map(|it| it.version));
        guards.extend(self.keys.iter().cloned().zip(versions).map(|(key, it)| unchanged(key, it)));
        let mut puts = Vec::from_iter(self.keys.iter().cloned().zip(self.values.iter().cloned()));
        if self.request.closes {
            (state.is_closed, state.closed_by) = (true, producer.clone());
            puts.push((stream.key("config"), state.encode()));
        }
        let mutations = puts.iter().cloned().map(|(key, value)| Mutation::Put { key, value });
        let mutations = mutations.chain(renewal).chain(stream.appends(&self.records)).collect();
        let outcome = stream.write(guards, mutations).await;
        if outcome == Err(Error::DiskFull) {
            // Its writer is still using it.
            stream.renew(&state).await.ok();
        }
        let Some(written) = outcome? else { return Ok(None) };

        for ((key, value), effect) in puts.iter().zip(&written.effects) {
            stream.remember(key, value, effect.version);
        }
        let has_data = !self.records.is_empty();
        let tail = match written.effects.last() {
            Some(effect) if has_data => effect.version,
            // It is closed, so a failure to find its end must not say "not applied".
            _ => tail_of(&stream.read_log(None).await.map_err(|_| Error::Interrupted)?),
        };
        let status =
            if has_data && producer.is_some() { StatusCode::OK } else { StatusCode::NO_CONTENT };
        Ok(Some(self.acknowledge(status, &state, tail, producer.as_ref().map(|it| it.seq))))
    }

    fn acknowledge(
        &self,
        status: StatusCode,
        state: &State,
        tail: u64,
        seq: Option<u64>,
    ) -> Response {
        (status.into_response())
            .with(NEXT_OFFSET, self.stream.offset(state, tail))
            .with_flag(CLOSED, state.is_closed)
            .with_some(PRODUCER_EPOCH, self.request.producer.as_ref().map(|it| it.epoch))
            .with_some(PRODUCER_SEQ, seq)
    }

    fn decline(&self, why: Declined, state: &State, tail: u64) -> Response {
        match why {
            Declined::AlreadyDone(seq) => {
                self.acknowledge(StatusCode::NO_CONTENT, state, tail, seq)
            }
            Declined::Closed => (Failure::conflict("the stream is closed").into_response())
                .with(NEXT_OFFSET, self.stream.offset(state, tail))
                .with(CLOSED, true),
            Declined::Fenced { epoch } => {
                let why = "the producer has since written in a later epoch";
                Failure::new(StatusCode::FORBIDDEN, why).into_response().with(PRODUCER_EPOCH, epoch)
            }
            Declined::Gap { expected, received } => {
                (Failure::conflict("an earlier batch of the producer is missing").into_response())
                    .with(EXPECTED_SEQ, expected)
                    .with(RECEIVED_SEQ, received)
            }
            Declined::Failed(failure) => failure.into_response(),
        }
    }
}

fn judge_producer(producer: &Producer, stored: Option<&Item>) -> Result<(), Declined> {
    let decode = |item: &Item| {
        serde_json::from_slice::<[u64; 2]>(&item.value)
            .map_err(|_| Declined::Failed(overwritten(item)))
    };
    let expected = match stored.map(decode).transpose()? {
        Some([epoch, _]) if producer.epoch < epoch => return Err(Declined::Fenced { epoch }),
        Some([epoch, last]) if producer.epoch == epoch && producer.seq <= last => {
            return Err(Declined::AlreadyDone(Some(last)));
        }
        Some([epoch, last]) if producer.epoch == epoch => last + 1,
        Some(_) if producer.seq > 0 => {
            return Err(Declined::Failed(Failure::invalid("a new epoch begins at Producer-Seq 0")));
        }
        _ => 0,
    };
    match producer.seq {
        received if received == expected => Ok(()),
        received => Err(Declined::Gap { expected, received }),
    }
}
