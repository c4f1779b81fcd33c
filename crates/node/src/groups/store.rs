//! A group's state, as keys of the partition `flotilla/group/NAME` (format 7).
//!
//! ```text
//! roster/definition   a GroupDefinition. Each join and claim writes it again, under a guard on its version
//! roster/member/ID    a GroupMember, with the lease as its TTL. It lists the slices that the member owns
//! cursor/SLICE        a FeedCursor. A shard that it lacks begins with a reset
//! caught-up/SLICE     the date by which the slice's changes have been acknowledged, in milliseconds, in decimal
//! made/ID             a reset or a deletion, for a day, even once the group has gone. `1`, empty if there was no group, or `refused`
//! ```
//!
//! The partition `flotilla/group/` has an empty key for each group's name, so that a listing visits no other shard.
//! These are all keys, since a rule for maximum ages could trim a log.
//!
//! Admins can write these keys, as can anybody on a cluster that is not secured, and any member before release 0.5. So
//! no more is read than a group can have, and a group with more counts as damaged.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_client::{Changes, Client, FeedCursor, FeedOptions};
use flotilla_proto::v1::{self, GroupDefinition, GroupMember};
use flotilla_shard::feed::Position;
use flotilla_types::feed::GROUPS_PREFIX;
use flotilla_types::{Condition, Error, FormatVersion, Guard, Item, Mutation, WallTime};
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::roster::Roster;
use super::{Caller, surroundings};

const ROSTER: &str = "roster/";
const DEFINITION: Bytes = Bytes::from_static(b"roster/definition");
const MEMBERS: &str = "roster/member/";
const CURSORS: &str = "cursor/";
const CAUGHT_UP: &str = "caught-up/";
const MADE: &str = "made/";
const REFUSED: &str = "refused";
/// Far longer than an attempt that its caller has given up on can be on its way.
const MADE_KEPT_FOR: Duration = Duration::from_secs(24 * 3600);

/// A member that is not renewed for this long, by its group's shard, loses its slices.
pub const LEASE: Duration = Duration::from_secs(4);
/// So that one page has the whole roster, from one moment.
pub const MOST_MEMBERS: usize = 512;
const MOST_SLICES: u32 = 256;
/// Each of these is well above what any group stores: in one key of its roster, under one prefix, and for one shard.
const MOST_ENTRY_BYTES: usize = 4 << 10;
const MOST_SCANNED_BYTES: usize = 512 << 10;
const MOST_POSITION_BYTES: usize = 16 << 10;
pub const GROUPS_READ_AT_ONCE: usize = 16;
const LISTING_PATIENCE: Duration = Duration::from_secs(1);

/// By shard.
pub type Positions = HashMap<u32, Bytes>;

pub enum Joined {
    /// That of the member's key.
    Version(u64),
    Raced,
    Full,
}

pub struct Store<P = Arc<Client>> {
    client: P,
    name: String,
}

pub fn partition_of(group: &str) -> Bytes {
    format!("{GROUPS_PREFIX}{group}").into()
}

pub fn member_key(random: u64) -> Bytes {
    format!("{MEMBERS}{random:016x}").into()
}

pub fn lease(key: &Bytes, member: &GroupMember) -> Mutation {
    Mutation::PutWithTtl { key: key.clone(), value: member.encode_to_vec().into(), ttl: LEASE }
}

pub fn caught_up(slice: u32, date: WallTime) -> Mutation {
    Mutation::Put { key: format!("{CAUGHT_UP}{slice}").into(), value: date.0.to_string().into() }
}

/// For one prefix of a group's keys.
pub fn are_too_many(items: &[Item]) -> bool {
    let bytes: usize = items.iter().map(|it| it.key.len() + it.value.len()).sum();
    items.len() > MOST_MEMBERS + 1 || bytes > MOST_SCANNED_BYTES
}

impl Roster {
    /// With [`Roster::turn`], a write takes effect only if nobody has joined or claimed since this was read.
    pub fn unchanged(&self) -> Guard {
        Guard { key: DEFINITION, condition: Condition::Version(self.version) }
    }

    pub fn turn(&self) -> Mutation {
        Mutation::Put { key: DEFINITION, value: self.definition.encode_to_vec().into() }
    }
}

/// What a member needs.
impl<P: surroundings::Partitions> Store<P> {
    pub fn new(client: P, name: &str) -> Self {
        Store { client, name: name.into() }
    }

    pub fn partition(&self) -> Bytes {
        partition_of(&self.name)
    }

    /// `None` if there is no such group.
    pub async fn roster(&self) -> Result<Option<Roster>, Error> {
        self.roster_in(&self.scan(ROSTER).await?)
    }

    async fn scan(&self, prefix: &'static str) -> Result<Vec<Item>, Error> {
        self.client.scan(self.partition(), prefix).await
    }

    fn roster_in(&self, items: &[Item]) -> Result<Option<Roster>, Error> {
        let Some(first) = items.first().filter(|it| it.key == DEFINITION) else { return Ok(None) };
        let definition: GroupDefinition = self.decode(first, MOST_ENTRY_BYTES)?;
        if !(1..=MOST_SLICES).contains(&definition.slices) || are_too_many(items) {
            return Err(self.damaged());
        }
        let members =
            items[1..].iter().map(|it| Ok((it.key.clone(), self.decode(it, MOST_ENTRY_BYTES)?)));
        let members = members.collect::<Result<_, Error>>()?;
        Ok(Some(Roster { definition, version: first.version, members }))
    }

    /// Returns the version of the first mutation.
    pub async fn write(&self, guards: Vec<Guard>, mutations: Vec<Mutation>) -> Result<u64, Error> {
        self.client.write(self.partition(), guards, mutations).await
    }

    pub async fn join(
        &self,
        definition: &GroupDefinition,
        lease: Mutation,
    ) -> Result<Joined, Error> {
        // It may have been deleted, and made again.
        let roster = self.roster().await?.filter(|it| it.definition == *definition);
        let roster = roster.ok_or(Error::DeadlinePassed)?;
        if roster.members.len() >= MOST_MEMBERS {
            return Ok(Joined::Full);
        }
        let written = self.write(vec![roster.unchanged()], vec![lease, roster.turn()]).await;
        Ok(unless_raced(written)?.map_or(Joined::Raced, Joined::Version))
    }

    /// A cursor of the cluster that this one was restored from counts as none.
    pub async fn positions(
        &self,
        slice: u32,
        definition: &GroupDefinition,
    ) -> Result<Positions, Error> {
        let item = self.client.get(self.partition(), format!("{CURSORS}{slice}").into()).await?;
        let cursor = item.map(|it| self.decode::<FeedCursor>(&it, usize::MAX)).transpose()?;
        let cursor = cursor.filter(|it| it.cluster_id == self.client.cluster().0);
        let positions = cursor.map(|it| it.shards).unwrap_or_default();
        let most = self.client.shard_count().div_ceil(definition.slices) as usize;
        if positions.len() > most || positions.values().any(|it| it.len() > MOST_POSITION_BYTES) {
            return Err(self.damaged());
        }
        Ok(positions)
    }

    pub fn save(&self, slice: u32, shards: Positions) -> Mutation {
        let cursor =
            FeedCursor { cluster_id: self.client.cluster().0, prefix: Bytes::new(), shards };
        Mutation::Put { key: format!("{CURSORS}{slice}").into(), value: cursor.to_bytes().into() }
    }

    /// It copies, since a part of the value would keep the whole reply that it came in.
    fn decode<T: Message + Default>(&self, item: &Item, most_bytes: usize) -> Result<T, Error> {
        let value = Some(&item.value[..]).filter(|it| it.len() <= most_bytes);
        value.and_then(|it| T::decode(it).ok()).ok_or_else(|| self.damaged())
    }

    fn damaged(&self) -> Error {
        let name = &self.name;
        Error::Invalid(format!(
            "somebody has written to {GROUPS_PREFIX}{name}, which holds a group's state. Delete the group"
        ))
    }
}

impl Store {
    /// Returns the group's definition, after making the group if there was none.
    pub async fn open(
        &self,
        join: &v1::JoinGroup,
        caller: &Caller,
    ) -> Result<GroupDefinition, Error> {
        let slices = MOST_SLICES.min(caller.membership.map.shard_count());
        let wanted = GroupDefinition { prefix: join.prefix.clone(), log: join.log.clone(), slices };
        let definition = loop {
            if let Some(roster) = self.roster().await? {
                break roster.definition;
            }
            let absent = Guard { key: DEFINITION, condition: Condition::Absent };
            let start = self.start(&wanted, join.from_now, caller).await?;
            unless_raced(self.write(vec![absent], start).await)?;
        };
        if (&definition.prefix, &definition.log) != (&wanted.prefix, &wanted.log) {
            let log = definition.log.map(|it| format!("the log \"{}\"", it.escape_ascii()));
            return Err(Error::Invalid(format!(
                "the group {} was made for the prefix \"{}\" and {}. Give the same, or use another name",
                self.name,
                definition.prefix.escape_ascii(),
                log.as_deref().unwrap_or("all keys and logs"),
            )));
        }
        Ok(definition)
    }

    /// Puts the group in the list. That lies in another shard, whose outage must keep no member out. So after a
    /// while this returns, and the task tries on.
    pub async fn enlist(&self) -> AbortOnDropHandle<()> {
        let (client, name) = (self.client.clone(), self.name.clone());
        let mut task = AbortOnDropHandle::new(tokio::spawn(async move {
            while client.put(GROUPS_PREFIX, name.clone(), "").await.is_err() {
                sleep(LISTING_PATIENCE).await;
            }
        }));
        _ = timeout(LISTING_PATIENCE, &mut task).await;
        task
    }

    pub async fn reset(&self, from_now: bool, id: u64, caller: &Caller) -> Result<(), Error> {
        let outcome = self.try_reset(from_now, id, caller).await.map(|()| true);
        self.settle(id, outcome).await.map(drop)
    }

    /// Returns whether it existed. It also removes one whose keys cannot be read.
    pub async fn delete(&self, id: u64, caller: &Caller) -> Result<bool, Error> {
        self.settle(id, self.try_delete(id, caller).await).await
    }

    /// A refusal is stored before it is told, or another attempt could make the change once its reason had gone.
    async fn settle(&self, id: u64, outcome: Result<bool, Error>) -> Result<bool, Error> {
        let (Err(Error::Invalid(_) | Error::Denied), Some(key)) = (&outcome, made_key(id)) else {
            return outcome;
        };
        let absent = Guard { key: key.clone(), condition: Condition::Absent };
        let refusal = Mutation::PutWithTtl { key, value: REFUSED.into(), ttl: MADE_KEPT_FOR };
        match unless_raced(self.write(vec![absent], vec![refusal]).await)? {
            Some(_) => outcome,
            None => self.made(id).await?.map_or(outcome, Ok),
        }
    }

    async fn try_reset(&self, from_now: bool, id: u64, caller: &Caller) -> Result<(), Error> {
        if self.made(id).await?.is_some() {
            return Ok(());
        }
        let missing = || Error::Invalid(format!("there is no group {}", self.name));
        let definition = self.roster().await?.ok_or_else(missing)?.definition;
        caller.check(flotilla_security::Role::Read, &definition.prefix)?;
        let start = self.start(&definition, from_now, caller).await?;
        loop {
            let roster = self.roster().await?.filter(|it| it.definition == definition);
            let unchanged = roster.ok_or_else(missing)?.unchanged();
            if self.make(id, unchanged, start.clone()).await? || self.made(id).await?.is_some() {
                return Ok(());
            }
        }
    }

    /// Whether there was a group, if the change with this id has been made. It fails if that has been refused.
    async fn made(&self, id: u64) -> Result<Option<bool>, Error> {
        let Some(key) = made_key(id) else { return Ok(None) };
        match self.client.get(self.partition(), key).await? {
            Some(it) if it.value == REFUSED => {
                Err(Error::Invalid("another attempt at this change has been refused".into()))
            }
            item => Ok(item.map(|it| !it.value.is_empty())),
        }
    }

    /// Returns false, and does nothing, if the guard fails or the change with this id has been made.
    async fn make(&self, id: u64, guard: Guard, mut steps: Vec<Mutation>) -> Result<bool, Error> {
        let (value, mut guards) = (if steps.is_empty() { "" } else { "1" }.into(), vec![guard]);
        if let Some(key) = made_key(id) {
            guards.push(Guard { key: key.clone(), condition: Condition::Absent });
            steps.push(Mutation::PutWithTtl { key, value, ttl: MADE_KEPT_FOR });
        }
        Ok(steps.is_empty() || unless_raced(self.write(guards, steps).await)?.is_some())
    }

    async fn try_delete(&self, id: u64, caller: &Caller) -> Result<bool, Error> {
        let listed = self.client.get(GROUPS_PREFIX, self.name.clone()).await?;
        let existed = loop {
            let items = self.scan(ROSTER).await?;
            match self.made(id).await? {
                Some(existed) if items.is_empty() => break existed,
                Some(existed) => return Ok(existed),
                None => {}
            }
            // A prefix that covers this group's partition may have been meant for another's.
            let first = items.first().filter(|it| it.key == DEFINITION);
            if let Some(Ok(GroupDefinition { prefix, .. })) =
                first.map(|it| self.decode(it, MOST_ENTRY_BYTES))
            {
                caller.check(flotilla_security::Role::Read, &prefix)?;
            }
            // The members of a damaged group end at their next round.
            if matches!(self.roster_in(&items), Ok(Some(it)) if !it.members.is_empty()) {
                let name = &self.name;
                return Err(Error::Invalid(format!(
                    "the group {name} has members. Stop them first"
                )));
            }
            let (key, condition, steps) = match items.first() {
                Some(it) => (it.key.clone(), Condition::Version(it.version), drop_state()),
                None => (DEFINITION, Condition::Absent, Vec::new()),
            };
            if self.make(id, Guard { key, condition }, steps).await? {
                break !items.is_empty();
            }
        };
        // A worker that has made it again has listed it again too.
        if let Some(Item { key, version, .. }) = listed {
            // The group has gone, so no failure from here on may say that nothing was done.
            let unlisted = unless_raced(self.client.delete_if(GROUPS_PREFIX, key, version).await);
            unlisted.or(Err(Error::Interrupted))?;
        }
        Ok(existed)
    }

    /// Of `slices`, from these positions.
    pub fn feed(
        &self,
        GroupDefinition { prefix, log, slices: count }: &GroupDefinition,
        slices: impl Fn(u32) -> bool,
        shards: Positions,
        page_bytes: u32,
        caller: &Caller,
    ) -> Changes {
        let cursor =
            FeedCursor { cluster_id: self.client.cluster().0, prefix: prefix.clone(), shards };
        let options =
            FeedOptions { cursor: Some(cursor), prefix: prefix.clone(), ..Default::default() };
        let view = v1::GroupFeed { log: log.clone(), page_bytes };
        let feed = self.client.changes(options).for_group(view, |shard| slices(shard.0 % count));
        feed.for_forwarding(caller.context.user())
    }

    /// One write that replaces all of the group's state, and so ends every lease.
    async fn start(
        &self,
        definition: &GroupDefinition,
        from_now: bool,
        caller: &Caller,
    ) -> Result<Vec<Mutation>, Error> {
        let turn = Roster { definition: definition.clone(), ..Roster::default() }.turn();
        let (mut start, now) = (drop_state(), WallTime::now());
        start.push(turn);
        start.extend((0..definition.slices).map(|slice| caught_up(slice, now)));
        if from_now {
            let mut slices = vec![Positions::new(); definition.slices as usize];
            for (shard, position) in self.present(definition, caller).await? {
                slices[(shard % definition.slices) as usize].insert(shard, position);
            }
            start.extend((0..).zip(slices).map(|(slice, positions)| self.save(slice, positions)));
        }
        Ok(start)
    }

    /// Where each shard is now. They are all fixed at once, or a slice would miss what came before its first owner.
    async fn present(
        &self,
        definition: &GroupDefinition,
        caller: &Caller,
    ) -> Result<Positions, Error> {
        let count = caller.membership.map.shard_count();
        let is_for_good = caller.membership.map.format() >= FormatVersion::V8;
        let now = if is_for_good { Position::FROM_NOW_FOR_GOOD } else { Position::FROM_NOW };
        let now = (0..count).map(|shard| (shard, Bytes::from_static(now)));
        let (mut feed, mut present) =
            (self.feed(definition, |_| true, now.collect(), 0, caller), Positions::new());
        while present.len() < count as usize {
            for (shard, position) in feed.next().await?.moved {
                present.entry(shard).or_insert_with(|| Bytes::copy_from_slice(&position));
            }
            if feed.lacks_a_leader() {
                return Err(Error::NoQuorum);
            }
        }
        Ok(present)
    }

    pub async fn describe(self) -> Result<Option<v1::Group>, Error> {
        let roster = match self.roster().await {
            Ok(None) => return Ok(None),
            // It is listed with no slices, so that it can be seen and deleted, and hides no other.
            Err(Error::Invalid(_)) => Roster::default(),
            roster => roster?.unwrap_or_default(),
        };
        let dates = self.scan(CAUGHT_UP).await?;
        let dates = dates.iter().filter_map(|it| str::from_utf8(&it.value).ok()?.parse().ok());
        Ok(Some(v1::Group {
            lag_ms: dates.min().map_or(0, |oldest| WallTime::now().0.saturating_sub(oldest)),
            definition: Some(roster.definition),
            members: roster.members.into_values().collect(),
            name: self.name,
        }))
    }
}

fn drop_state() -> Vec<Mutation> {
    [ROSTER, CURSORS, CAUGHT_UP].map(|it| Mutation::DropKeys { prefix: it.into() }).into()
}

/// `None` for a caller that gave no id.
fn made_key(id: u64) -> Option<Bytes> {
    (id != 0).then(|| format!("{MADE}{id:016x}").into())
}

/// `None` if a guard failed.
fn unless_raced<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error::GuardFailed { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// A group whose shard is down hides no other. Its lag is the longest there can be, so that nobody takes it for low.
async fn describe_or_name(client: Arc<Client>, name: String) -> Result<Option<v1::Group>, Error> {
    match Store::new(client, &name).describe().await {
        Err(error) if !matches!(error, Error::Overloaded(_)) => {
            Ok(Some(v1::Group { name, lag_ms: WallTime::now().0, ..v1::Group::default() }))
        }
        outcome => outcome,
    }
}

/// Gives `take` each group whose partition the caller `may_see`, until it breaks. Any user may make any number of them.
pub async fn list<B>(
    client: &Arc<Client>,
    may_see: impl Fn(&[u8]) -> bool,
    mut take: impl FnMut(v1::Group) -> ControlFlow<B>,
) -> Result<ControlFlow<B>, Error> {
    let mut next = Some(Bytes::new());
    while let Some(start) = next {
        let page = client.scan(GROUPS_PREFIX, start, None, 0).await?;
        let names = page.items.into_iter().filter_map(|it| String::from_utf8(it.key.into()).ok());
        let is_wanted =
            |it: &String| super::check_name("group", it).is_ok() && may_see(&partition_of(it));
        let names = Vec::from_iter(names.filter(is_wanted));
        let read = |name| describe_or_name(client.clone(), name);
        let mut groups = stream::iter(names).map(read).buffered(GROUPS_READ_AT_ONCE);
        while let Some(group) = groups.try_next().await? {
            if let Some(ended @ ControlFlow::Break(_)) = group.map(&mut take) {
                return Ok(ended);
            }
        }
        next = page.next;
    }
    Ok(ControlFlow::Continue(()))
}
