//! One member, from its join until it leaves.
//!
//! Invariants:
//!
//! - A slice's positions move only past changes that the worker has acknowledged. It holds one batch at most.
//! - Every write is guarded on the member's own key. So once its lease has gone it saves no cursor.
//! - It confirms and delivers only before its lease can have run out, by this node's monotonic clock.
//! - Its slices change only while the worker holds no batch.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{self, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use flotilla_client::ChangeBatch;
use flotilla_multiraft::subscribe::LONGEST_WAIT;
use flotilla_proto::v1::consume_request::Kind;
use flotilla_proto::v1::{self, GroupDefinition, GroupMember};
use flotilla_security::Role;
use flotilla_types::feed::Change;
use flotilla_types::{Condition, Error, Guard, Mutation, WallTime, limits};
use futures::future::try_join_all;
use futures::{Stream, StreamExt, stream};
use prost::Message;
use rand::prelude::*;
use tokio::sync::mpsc::Sender;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tonic::Status;

use super::roster::{Roster, Step};
use super::store::{self, Joined, LEASE, MOST_MEMBERS, Positions, Store};
use super::surroundings::{Feed, Node, Serving};
use super::{Caller, HEARTBEAT, Reply, check_name};
use crate::api::grpc::framing::Messages;
use crate::feed::{SHARD_BYTES, page_bytes};
use crate::server::limits::connections::Class;
use crate::server::limits::refusals::refuse;

/// A worker that says nothing of its batch for this long loses its slices.
const PATIENCE: Duration = Duration::from_secs(6);
/// The lease is renewed this often, and with it the cursors are saved.
const ROUND: Duration = Duration::from_secs(1);
/// A new member leaves all slices to the others for this long. It may be a worker that has just failed its batch, and
/// would take the same slices again.
const STANDING_BACK: Duration = Duration::from_millis(1500);
/// Up to this long passes before a member that has raced another, or awaits its share, looks again.
const SHORT_PAUSE: Duration = Duration::from_millis(200);
/// A write ends with the cursor that takes it past this.
const SAVED_AT_ONCE_BYTES: usize = limits::BATCH_BYTES / 2;
/// A slow worker's batch is gathered for this fraction of the time that its last one took, up to a limit.
const GATHERING_SHARE: u32 = 8;
const LONGEST_GATHERING: Duration = Duration::from_millis(250);
const LOST: Error = Error::DeadlinePassed;

type Replies = Sender<Result<Reply, Status>>;

struct Member<'a, N: Node> {
    node: N,
    replies: &'a Replies,
    store: Store<N::Partitions>,
    definition: GroupDefinition,
    name: String,
    batch_bytes: u32,
    key: Bytes,
    /// Its key's, after its last write. So a write that was given up cannot take effect after a later one.
    version: u64,
    leased_until: Instant,
    round_at: Instant,
    stands_back_until: Option<Instant>,
    slices: BTreeMap<u32, Slice>,
    /// Of those, unless there are none. It is ahead of their positions by the batch that the worker holds.
    feed: Option<N::Feed>,
    held: Option<Held>,
    /// The number of the last batch, and when it was sent.
    sent: (u64, Instant),
    /// How long the worker kept that.
    took: Duration,
    /// The feed's changes from before then have all been acknowledged.
    caught_up_at: Option<Instant>,
    dice: StdRng,
}

struct Slice {
    positions: Positions,
    is_saved: bool,
}

/// What acknowledging the worker's batch will mean.
struct Held {
    moved: Positions,
    caught_up_at: Option<Instant>,
    due_at: Instant,
    /// Slices are to move as soon as it is acknowledged.
    awaits_round: bool,
}

pub async fn serve(
    caller: &Caller,
    mut requests: Messages,
    replies: &Replies,
) -> Result<(), Error> {
    let Some(Kind::Join(join)) = timeout(PATIENCE, next(&mut requests)).await.or(Err(LOST))??
    else {
        return Err(Error::Invalid("the first request must be a `join`".into()));
    };
    let (front, map) = (&caller.front, &caller.membership.map);
    // It may own every shard, and each leader may have one reply on its way.
    let shards = map.shard_count() as usize;
    let bytes =
        2 * shards * SHARD_BYTES + shards.min(map.nodes().len()) * page_bytes(join.batch_bytes);
    let permit =
        front.connections.acquire(Class::subscription(bytes), caller.context.pass.as_ref());
    let _permit = permit.map_err(refuse)?;
    let mut member = tokio::select! {
        member = admit(caller, replies, join) => member?,
        () = replies.closed() => return Ok(()),
    };
    front.metrics.groups.look_again();
    let requests =
        stream::unfold(requests, async |mut it| Some((next(&mut it).await.transpose()?, it)));
    member.serve(requests).await
}

async fn admit<'a>(
    caller: &'a Caller,
    replies: &'a Replies,
    join: v1::JoinGroup,
) -> Result<Member<'a, Serving<'a>>, Error> {
    limits::check_name("prefix", &join.prefix)?;
    limits::check_name("log", join.log.as_deref().unwrap_or_default())?;
    if !join.member.is_empty() {
        check_name("member", &join.member)?;
    }
    caller.check(Role::Read, &join.prefix)?;
    let store = caller.store(&join.group).await?;
    let definition = store.open(&join, caller).await?;
    let (buffers, _listing) = (caller.context.buffers.permit(), store.enlist().await);
    let node = Serving { caller, buffers, _listing };
    let dice = StdRng::seed_from_u64(rand::random());
    let mut member = Member::new(node, replies, store, definition, join, dice);
    member.join().await.map(|()| member)
}

/// `None` once the worker has ended its side of the call, or has gone.
async fn next(requests: &mut Messages) -> Result<Option<Kind>, Error> {
    let message = match requests.next().await {
        Ok(Some(message)) => message,
        Ok(None) => return Ok(None),
        // This node's own refusal, as when it has no room for the request.
        Err(status) => return flotilla_proto::error_from_status(&status).map_or(Ok(None), Err),
    };
    let kind = v1::ConsumeRequest::decode(message).ok().and_then(|it| it.kind);
    kind.map(Some).ok_or_else(|| Error::Invalid("a request is of no known kind".into()))
}

impl<'a, N: Node> Member<'a, N> {
    fn new(
        node: N,
        replies: &'a Replies,
        store: Store<N::Partitions>,
        definition: GroupDefinition,
        join: v1::JoinGroup,
        mut dice: StdRng,
    ) -> Self {
        let now = Instant::now();
        Member {
            node,
            replies,
            store,
            definition,
            name: join.member,
            batch_bytes: join.batch_bytes,
            key: store::member_key(dice.random()),
            version: 0,
            leased_until: now,
            round_at: now,
            stands_back_until: Some(now),
            slices: BTreeMap::new(),
            feed: None,
            held: None,
            sent: (0, now),
            took: Duration::ZERO,
            caught_up_at: None,
            dice,
        }
    }

    async fn join(&mut self) -> Result<(), Error> {
        // By then every member that has lost its worker or its node has gone, as this worker's last may have.
        let refused_from = Instant::now() + PATIENCE + LEASE;
        loop {
            let asked_at = Instant::now();
            match self.store.join(&self.definition, self.lease(&[])).await? {
                Joined::Version(version) => {
                    (self.version, self.leased_until) = (version, asked_at + LEASE);
                    self.sent.1 = Instant::now();
                    self.stands_back_until = Some(Instant::now() + STANDING_BACK);
                    return Ok(());
                }
                Joined::Raced => sleep(self.short_pause()).await,
                Joined::Full if asked_at < refused_from => sleep(ROUND).await,
                Joined::Full => {
                    let why = format!("a group can have at most {MOST_MEMBERS} members");
                    return Err(Error::Invalid(why));
                }
            }
        }
    }

    /// Until its worker's requests end, or it fails. It then leaves.
    async fn serve(
        &mut self,
        requests: impl Stream<Item = Result<Kind, Error>>,
    ) -> Result<(), Error> {
        let outcome = self.run(requests).await;
        self.feed = None;
        // Its worker can join elsewhere meanwhile.
        if let Err(error) = outcome {
            _ = self.replies.try_send(Err(flotilla_proto::status_from_error(error)));
        }
        self.leave().await
    }

    /// Succeeds if the worker leaves.
    async fn run(
        &mut self,
        requests: impl Stream<Item = Result<Kind, Error>>,
    ) -> Result<(), Error> {
        let mut requests = pin!(requests);
        loop {
            let (due_at, most_bytes) =
                (self.held.as_ref().map(|it| it.due_at), page_bytes(self.batch_bytes));
            let feed = &mut self.feed;
            tokio::select! {
                biased;
                () = self.replies.closed() => return Ok(()),
                request = requests.next() => match request {
                    Some(request) => self.on_request(request?).await?,
                    None => return Ok(()),
                },
                () = sleep_until(due_at.unwrap_or(self.round_at)), if due_at.is_some() => return Err(LOST),
                () = reached(self.round_at) => self.round().await?,
                batch = poll_fn(|task| gather(feed, most_bytes, task)), if due_at.is_none() => {
                    self.on_batch(batch?).await?
                }
            }
        }
    }

    async fn on_request(&mut self, request: Kind) -> Result<(), Error> {
        match request {
            Kind::Acknowledge(batch) | Kind::Renew(batch)
                if batch == self.sent.0 && self.held.is_some() => {}
            _ => {
                return Err(Error::Invalid(
                    "a member can only acknowledge or renew the batch that it holds".into(),
                ));
            }
        }
        self.keep_lease().await?;
        match self.held.take_if(|_| matches!(request, Kind::Acknowledge(_))) {
            Some(Held { moved, caught_up_at, awaits_round, .. }) => {
                self.advance(moved, caught_up_at);
                self.took = self.sent.1.elapsed();
                self.round_at = if awaits_round { Instant::now() } else { self.round_at };
            }
            None => self.held.iter_mut().for_each(|it| it.due_at = Instant::now() + PATIENCE),
        }
        self.reply(Vec::new(), v1::ConsumeReply { confirmed: true, ..Default::default() })
    }

    async fn on_batch(&mut self, mut batch: ChangeBatch) -> Result<(), Error> {
        if batch.changes.is_empty() {
            self.advance(batch.moved, self.feed.as_ref().and_then(Feed::drained_at));
            let is_first_due = self.sent.0 == 0 && self.caught_up_at.is_some();
            return if is_first_due { self.deliver(Vec::new(), Positions::new()) } else { Ok(()) };
        }
        // What came while a slow worker was busy has been thrown away, and is being read again shard by shard.
        // With only the first of those in each batch, it would never get through them all.
        if self.took > LONGEST_WAIT {
            let until = Instant::now() + (self.took / GATHERING_SHARE).min(LONGEST_GATHERING);
            while let room @ 1.. = page_bytes(self.batch_bytes).saturating_sub(bytes_of(&batch))
                && let Ok(more) =
                    timeout_at(until, poll_fn(|task| gather(&mut self.feed, room, task))).await
            {
                append(&mut batch, more?);
            }
        }
        self.deliver(batch.changes, batch.moved)
    }

    fn deliver(&mut self, changes: Vec<Change>, moved: Positions) -> Result<(), Error> {
        self.check_rights()?;
        if Instant::now() >= self.leased_until {
            return Err(LOST);
        }
        self.node.check_room(&changes)?;
        let (now, caught_up_at) = (Instant::now(), self.feed.as_ref().and_then(Feed::drained_at));
        (self.held, self.sent) = (
            Some(Held { moved, caught_up_at, due_at: now + PATIENCE, awaits_round: false }),
            (self.sent.0 + 1, now),
        );
        self.reply(changes, v1::ConsumeReply { batch: self.sent.0, ..Default::default() })
    }

    fn reply(&self, changes: Vec<Change>, rest: v1::ConsumeReply) -> Result<(), Error> {
        self.replies.try_send(Ok((changes, rest))).or(Err(LOST))
    }

    fn advance(&mut self, moved: Positions, caught_up_at: Option<Instant>) {
        self.caught_up_at = self.caught_up_at.max(caught_up_at);
        for (shard, position) in moved {
            if let Some(slice) = self.slices.get_mut(&(shard % self.definition.slices)) {
                slice.positions.insert(shard, Bytes::copy_from_slice(&position));
                slice.is_saved = false;
            }
        }
    }

    /// Takes or gives up slices, saves, and renews the lease.
    async fn round(&mut self) -> Result<(), Error> {
        self.check_rights()?;
        let began = Instant::now();
        self.round_at = began + ROUND;
        let roster = self.store.roster().await?.ok_or(LOST)?;
        self.stands_back_until.take_if(|it| began >= *it || !roster.has_workers_beside(&self.key));
        let next_step =
            if self.stands_back_until.is_none() { roster.step_for(&self.key) } else { Step::Stay };
        let moves_slices = !matches!(next_step, Step::Stay | Step::Wait);
        let step = if self.held.is_none() { next_step } else { Step::Stay };
        let is_settled = match step {
            Step::Stay | Step::Wait => self.save().await.map(|()| step == Step::Stay)?,
            Step::Claim(slices) => self.claim(&roster, slices).await.map(|()| false)?,
            Step::Release(count) => self.release(count).await.map(|()| true)?,
        };
        self.keep_lease().await?;
        // A worker with a backlog nearly always holds a batch, so its acknowledgement brings the round that moves slices.
        if let Some(held) = &mut self.held {
            held.awaits_round = moves_slices;
        } else if self.owes_empty_batch(began) {
            self.deliver(Vec::new(), Positions::new())?;
        }
        // However long that took, the worker gets a turn.
        let pause = if is_settled { SHORT_PAUSE } else { self.short_pause() };
        self.round_at =
            (Instant::now() + pause).max(if is_settled { self.round_at } else { began });
        Ok(())
    }

    /// A worker that asks only now and then must not get an empty batch each time. So its first waits for the feed,
    /// and none is sent while a reply is being read again, which would have it thrown away again.
    fn owes_empty_batch(&self, now: Instant) -> bool {
        let is_due = now >= self.sent.1 + HEARTBEAT / 2;
        match &self.feed {
            Some(feed) => is_due && !feed.is_reading_again(),
            None => is_due || self.sent.0 == 0,
        }
    }

    async fn claim(&mut self, roster: &Roster, slices: Vec<u32>) -> Result<(), Error> {
        match self.write(vec![roster.unchanged()], vec![self.lease(&slices), roster.turn()]).await {
            Err(Error::GuardFailed { .. }) => return self.save().await,
            claimed => claimed?,
        }
        // No earlier owner can save them any more.
        let positions =
            try_join_all(slices.iter().map(|&slice| self.store.positions(slice, &self.definition)))
                .await?;
        let claimed = positions.into_iter().map(|positions| Slice { positions, is_saved: true });
        self.slices.extend(slices.into_iter().zip(claimed));
        self.open_feed();
        Ok(())
    }

    async fn release(&mut self, count: usize) -> Result<(), Error> {
        self.save().await?;
        (0..count).for_each(|_| _ = self.slices.pop_last());
        self.open_feed();
        self.write(Vec::new(), vec![self.lease(&[])]).await
    }

    fn open_feed(&mut self) {
        let positions = self.slices.values().flat_map(|it| it.positions.clone()).collect();
        let is_own = |slice| self.slices.contains_key(&slice);
        let open =
            || self.node.feed(&self.store, &self.definition, is_own, positions, self.batch_bytes);
        (self.feed, self.caught_up_at) = ((!self.slices.is_empty()).then(open), None);
    }

    /// Renews the lease if little of it is left, as after a pause or a failover. It tries once, or a member whose
    /// writes are slow would do nothing else.
    async fn keep_lease(&mut self) -> Result<(), Error> {
        if self.leased_until < Instant::now() + LEASE / 2 {
            self.write(Vec::new(), vec![self.lease(&[])]).await?;
        }
        if Instant::now() < self.leased_until { Ok(()) } else { Err(LOST) }
    }

    async fn save(&mut self) -> Result<(), Error> {
        loop {
            let mutations = [self.lease(&[])].into_iter().chain(self.take_unsaved()).collect();
            self.write(Vec::new(), mutations).await?;
            if self.slices.values().all(|it| it.is_saved) {
                return Ok(());
            }
        }
    }

    /// Its last write may be in doubt, so it goes by whether its key exists.
    async fn leave(&mut self) -> Result<(), Error> {
        let exists = Guard { key: self.key.clone(), condition: Condition::Exists };
        loop {
            let mut mutations = self.take_unsaved();
            let is_last = self.slices.values().all(|it| it.is_saved);
            mutations.extend(is_last.then(|| Mutation::Delete { key: self.key.clone() }));
            self.store.write(vec![exists.clone()], mutations).await.map_err(as_lost)?;
            if is_last {
                return Ok(());
            }
        }
    }

    /// If they are then not saved after all, the member ends, and the next owner repeats a little more.
    fn take_unsaved(&mut self) -> Vec<Mutation> {
        let date = self
            .caught_up_at
            .map(|it| WallTime::now().0.saturating_sub(it.elapsed().as_millis() as u64));
        let dates =
            self.slices.keys().filter_map(|&slice| Some(store::caught_up(slice, WallTime(date?))));
        let (mut mutations, mut bytes) = (Vec::from_iter(dates), 0);
        for (&number, slice) in self.slices.iter_mut().filter(|it| !it.1.is_saved) {
            if bytes < SAVED_AT_ONCE_BYTES {
                let save = self.store.save(number, slice.positions.clone());
                (bytes, slice.is_saved) = (bytes + save.name_and_value().1.len(), true);
                mutations.push(save);
            }
        }
        mutations
    }

    /// The first mutation is the lease. It fails as [`Error::GuardFailed`] only for one of `guards`.
    async fn write(
        &mut self,
        mut guards: Vec<Guard>,
        mutations: Vec<Mutation>,
    ) -> Result<(), Error> {
        guards.insert(
            0,
            Guard { key: self.key.clone(), condition: Condition::Version(self.version) },
        );
        let asked_at = Instant::now();
        self.version = self.store.write(guards, mutations).await.map_err(as_lost)?;
        self.leased_until = asked_at + LEASE;
        Ok(())
    }

    /// For its own slices and `more`.
    fn lease(&self, more: &[u32]) -> Mutation {
        let member = GroupMember {
            name: self.name.clone(),
            node: self.node.id().0,
            slices: self.slices.keys().chain(more).copied().collect(),
            busy: self.stands_back_until.is_some()
                || (self.held.is_some() && self.sent.1.elapsed() > ROUND),
        };
        store::lease(&self.key, &member)
    }

    fn check_rights(&self) -> Result<(), Error> {
        self.node.check_rights(&self.definition.prefix)
    }

    fn short_pause(&mut self) -> Duration {
        self.dice.random_range(SHORT_PAUSE / 10..SHORT_PAUSE)
    }
}

/// The first guard is always that on the member's own key.
fn as_lost(error: Error) -> Error {
    if matches!(error, Error::GuardFailed { guard: 0, .. }) { LOST } else { error }
}

/// A timer alone would first let a batch be sent, though its time had come.
async fn reached(time: Instant) {
    if Instant::now() < time {
        sleep_until(time).await;
    }
}

/// Joins the replies that are ready, so that a batch does not cost a round trip for each leader.
fn gather(
    feed: &mut Option<impl Feed>,
    most_bytes: usize,
    task: &mut task::Context,
) -> Poll<Result<ChangeBatch, Error>> {
    let Some(feed) = feed else { return Poll::Pending };
    let mut batch = ready!(feed.poll_next(task))?;
    let mut bytes = bytes_of(&batch);
    while bytes < most_bytes
        && let Poll::Ready(more) = feed.poll_next(task)?
    {
        bytes += bytes_of(&more);
        append(&mut batch, more);
    }
    Poll::Ready(Ok(batch))
}

fn bytes_of(batch: &ChangeBatch) -> usize {
    batch.changes.iter().map(|it| it.bytes()).sum()
}

fn append(batch: &mut ChangeBatch, later: ChangeBatch) {
    batch.changes.extend(later.changes);
    batch.moved.extend(later.moved);
}
