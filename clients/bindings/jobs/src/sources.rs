//! Subscriptions, feeds and members of groups. The language asks for each batch, so one that is not read takes no more.

use flotilla_client::feed::Change;
use flotilla_client::{Changes, Error, Event, Member, Subscriber};
use futures::FutureExt;

use crate::{Outcome, Word};

/// A batch ends with the event that takes it to either.
const BATCH_EVENTS: usize = 256;
const BATCH_BYTES: usize = 256 << 10;

pub enum Source {
    /// With an error that came after the events of the last batch.
    Events(Subscriber, Option<Error>),
    /// With how many shards' cursors it has given since its last whole one, if it has given any.
    Feed(Box<Changes>, Option<usize>),
    /// With the number of its last batch.
    Member(Box<Member>, u32),
}

/// Cursors that are joined make a cursor. So a batch's is the last whole one, and then all that has moved since.
pub struct FeedBatch {
    pub changes: Vec<Change>,
    /// For each shard that this batch has moved, a cursor that has only that shard.
    pub moved: Vec<(u32, Vec<u8>)>,
    pub shards_behind: u32,
    /// It covers this batch. It comes with the first, and then once what has moved since is as large.
    pub whole_cursor: Option<Vec<u8>>,
}

impl Source {
    pub fn events(subscriber: Subscriber) -> Source {
        Source::Events(subscriber, None)
    }

    pub fn feed(changes: Changes) -> Source {
        Source::Feed(changes.into(), None)
    }

    pub fn member(member: Member) -> Source {
        Source::Member(member.into(), 0)
    }

    /// Returns whether the member still had that batch, and its lease.
    pub async fn tell(&mut self, word: Word) -> bool {
        let Source::Member(member, last) = self else { return false };
        match word {
            Word::Acknowledge(batch) => batch == *last && member.acknowledge().await,
            Word::Renew(batch) => batch == *last && member.renew().await,
            Word::Leave => {
                member.leave().await;
                true
            }
        }
    }

    pub async fn next(&mut self) -> Result<Outcome, Error> {
        match self {
            Source::Events(subscriber, failure) => next_events(subscriber, failure).await,
            Source::Feed(feed, steps) => next_changes(feed, steps).await,
            Source::Member(member, last) => {
                *last = last.wrapping_add(1);
                Ok(Outcome::Work(*last, member.next().await?))
            }
        }
    }
}

async fn next_events(
    subscriber: &mut Subscriber,
    failure: &mut Option<Error>,
) -> Result<Outcome, Error> {
    failure.take().map_or(Ok(()), Err)?;
    let (mut events, mut bytes, mut next) = (Vec::new(), 0, Some(subscriber.next().await));
    while let Some(result) = next {
        bytes += result.as_ref().map_or(0, Event::bytes);
        match result {
            Ok(event) => events.push(event),
            Err(rewound @ Error::ForeignPosition { .. }) => events.push(Event::Ended(rewound)),
            Err(error) => {
                *failure = Some(error);
                break;
            }
        }
        let has_room = events.len() < BATCH_EVENTS && bytes < BATCH_BYTES;
        next = has_room.then(|| subscriber.next().now_or_never()).flatten();
    }
    Ok(Outcome::Events(events))
}

async fn next_changes(feed: &mut Changes, steps: &mut Option<usize>) -> Result<Outcome, Error> {
    let batch = feed.next().await?;
    let cursor = feed.cursor();
    let since = steps.map(|it| it + batch.moved.len()).filter(|&it| it <= cursor.shards.len());
    *steps = since.or(Some(0));
    let alone = |(shard, at)| (shard, cursor.with_shards([(shard, at)].into()).to_bytes());
    Ok(Outcome::Changes(FeedBatch {
        changes: batch.changes,
        moved: batch.moved.into_iter().map(alone).collect(),
        shards_behind: batch.shards_behind,
        whole_cursor: since.is_none().then(|| cursor.to_bytes()),
    }))
}
