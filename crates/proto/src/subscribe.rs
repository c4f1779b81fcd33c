//! Subscriptions and their events, to and from the wire.

use flotilla_types::{
    ClusterId, Cursor, EpochStart, Error, Event, ShardId, Start, Subscription, Target,
};

use crate::v1::{self, event::Kind, subscription as wire};

/// An event takes no more ids once it has so many, since it must fit in a reply by itself.
const MOST_SHARING: usize = 100_000;

impl v1::Subscription {
    pub fn new(id: u64, Subscription { partition, name, target, start }: Subscription) -> Self {
        let edits = target == Target::Log { edits: true };
        let target = match target {
            Target::Log { .. } => wire::Target::Log(name),
            Target::Key => wire::Target::Key(name),
            Target::Prefix => wire::Target::Prefix(name),
        };
        let start = match start {
            Start::Beginning => None,
            Start::Now => Some(wire::Start::FromNow(true)),
            Start::After(Cursor { through, from, cluster, epoch_start }) => {
                let (cluster_id, epoch_start) = (cluster.0, epoch_start.0);
                Some(wire::Start::After(v1::Cursor { through, from, cluster_id, epoch_start }))
            }
        };
        v1::Subscription { id, partition, target: Some(target), start, edits }
    }
}

impl TryFrom<v1::Subscription> for Subscription {
    type Error = Error;

    fn try_from(wanted: v1::Subscription) -> Result<Subscription, Error> {
        let v1::Subscription { partition, target, start, edits, .. } = wanted;
        let invalid = |why: &str| Err(Error::Invalid(why.into()));
        let (name, target) = match target {
            Some(wire::Target::Log(log)) => (log, Target::Log { edits }),
            Some(wire::Target::Key(key)) => (key, Target::Key),
            Some(wire::Target::Prefix(prefix)) => (prefix, Target::Prefix),
            None => return invalid("a subscription needs a log, a key or a prefix"),
        };
        let start = match start {
            None | Some(wire::Start::FromNow(false)) => Start::Beginning,
            Some(wire::Start::FromNow(true)) => Start::Now,
            Some(wire::Start::From(_)) if !matches!(target, Target::Log { .. }) => {
                return invalid("only a log has positions; resume a watch from a cursor");
            }
            Some(wire::Start::From(position)) => Start::at(position),
            Some(wire::Start::After(v1::Cursor { through, from, cluster_id, epoch_start })) => {
                let (cluster, epoch_start) = (ClusterId(cluster_id), EpochStart(epoch_start));
                Start::After(Cursor { through, from, cluster, epoch_start })
            }
        };
        let subscription = Subscription { partition, name, target, start };
        subscription.validate().map(|()| subscription)
    }
}

impl v1::SubscribeReply {
    /// The history that its events are of.
    pub fn history(&self) -> Cursor {
        let (cluster, epoch_start) = (ClusterId(self.cluster_id), EpochStart(self.epoch_start));
        Cursor { cluster, epoch_start, ..Cursor::default() }
    }
}

impl v1::Event {
    pub fn new(id: u64, event: Event) -> v1::Event {
        let kind = match event {
            Event::Record(record) => Kind::Record(record.into()),
            Event::TrimmedBefore(mark) => Kind::TrimmedBefore(mark),
            Event::Item(item) => Kind::Item(item.into()),
            Event::Absent(key) => Kind::Absent(key),
            Event::AbsentPrefix(prefix) => Kind::AbsentPrefix(prefix),
            Event::Reset => Kind::Reset(true),
            Event::CaughtUp { shard, through } => {
                Kind::CaughtUp(v1::CaughtUp { shard: shard.0, through })
            }
            Event::Ended(error) => Kind::Ended(error.into()),
        };
        v1::Event { id, kind: Some(kind), also: Vec::new() }
    }

    /// One for each run of equal events. Each comes with at least one id.
    pub fn shared(events: Vec<(impl AsRef<[u64]>, Event)>) -> Vec<v1::Event> {
        let (mut events, mut shared) = (events.into_iter().peekable(), Vec::new());
        while let Some((ids, event)) = events.next() {
            let (id, mut also) = (ids.as_ref()[0], ids.as_ref()[1..].to_vec());
            while let Some((more, _)) =
                events.next_if(|(_, next)| *next == event && also.len() < MOST_SHARING)
            {
                also.extend(more.as_ref());
            }
            shared.push(v1::Event { also, ..v1::Event::new(id, event) });
        }
        shared
    }

    /// The event for each subscription that gets it.
    pub fn for_each_id(mut self) -> impl Iterator<Item = (u64, Event)> {
        let count = 1 + self.also.len();
        let ids = std::iter::once(self.id).chain(std::mem::take(&mut self.also));
        ids.zip(self.into_event().into_iter().flat_map(move |it| std::iter::repeat_n(it, count)))
    }

    /// `None` for a kind that this build does not know.
    pub fn into_event(self) -> Option<Event> {
        Some(match self.kind? {
            Kind::Record(record) => Event::Record(record.into()),
            Kind::TrimmedBefore(mark) => Event::TrimmedBefore(mark),
            Kind::Item(item) => Event::Item(item.into()),
            Kind::Absent(key) => Event::Absent(key),
            Kind::AbsentPrefix(prefix) => Event::AbsentPrefix(prefix),
            Kind::Reset(_) => Event::Reset,
            Kind::CaughtUp(v1::CaughtUp { shard, through }) => {
                Event::CaughtUp { shard: ShardId(shard), through }
            }
            Kind::Ended(error) => Event::Ended(error.into()),
        })
    }
}
