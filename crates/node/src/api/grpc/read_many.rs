//! `ReadMany`: one message to each leader, in place of a call for each read.
//!
//! Reads first go in groups, one for each preferred leader. A group looks for the leader of its first
//! read, as a single call would. Reads that this node turns out not to lead then go in a group for
//! each shard. So a wrong guess costs a round trip, and one shard with no leader fails only its own reads.
//!
//! Answers are charged as they come, so large calls could all run out of room with a part each. A call
//! that runs out therefore gives back what it has, waits for room for a whole reply, and begins again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use flotilla_control::Membership;
use flotilla_multiraft::admission::{Load, Permit};
use flotilla_proto::v1::{self, reply};
use flotilla_proto::{Request, status_from_error};
use flotilla_types::limits::{MANY_READ_BYTES, MANY_READS};
use flotilla_types::{Error, Limit, Query, ShardId};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use prost::Message;
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::unary::hold;
use super::write_many::size_of_result;
use crate::api::forward::{Hop, Sought};
use crate::api::{Context, Front};
use crate::driver::{Call, Mailbox, confine, to_wire};
use crate::os::clock;
use crate::server::limits::buffers::{Buffers, grow};
use crate::server::limits::refusals::refuse;

/// After this long a group of several shards breaks up, in case only its first has no leader.
const GROUP_PATIENCE: Duration = Duration::from_millis(500);
/// After this long without room for a whole reply, a call takes what there is.
const ROOM_PATIENCE: Duration = Duration::from_secs(2);
const ROOM_PAUSE: Duration = Duration::from_millis(10);
/// What a read takes while it waits, besides its names.
const READ_BYTES: usize = size_of::<(Read, v1::Reply)>();

#[derive(Clone)]
struct Read {
    /// Its place in the request.
    index: usize,
    shard: ShardId,
    query: Query,
}

/// Each with the index of its read. Those that ran out of time are missing.
type Results = Vec<(usize, reply::Result)>;

impl Front {
    pub(super) async fn read_many(
        &self,
        context: &Context,
        membership: &Membership,
        calls: Vec<v1::Call>,
    ) -> Result<Vec<v1::Reply>, Error> {
        if calls.len() > MANY_READS {
            let count = calls.len();
            return Err(Error::Invalid(format!(
                "{count} reads are over the limit of {MANY_READS}"
            )));
        }
        let mut permit = context.buffers.permit();
        grow(&mut permit, calls.iter().map(|it| READ_BYTES + it.encoded_len()).sum())?;
        let late = |call: &v1::Call| v1::Reply::new(call.tag, Error::DeadlinePassed);
        let mut replies = Vec::from_iter(calls.iter().map(late));
        let mut groups = BTreeMap::<_, Vec<Read>>::new();
        for (index, call) in calls.into_iter().enumerate() {
            let request =
                Request::try_from(call).and_then(|it| confine(context.pass.as_deref(), it));
            match request {
                Ok(Request::Read(query)) => {
                    let shard = membership.map.tokens().shard_at(query.token());
                    if let Err(error) = context.name.check_shard(shard) {
                        replies[index].result = Some(error.into());
                        continue;
                    }
                    let leader = membership.map.possible_voters(shard).next();
                    let group = groups.entry(leader.filter(|_| context.may_forward)).or_default();
                    group.push(Read { index, shard, query });
                }
                Ok(Request::Write(_)) => {
                    replies[index].result =
                        Some(Error::Invalid("a write is no read".into()).into());
                }
                Err(error) => replies[index].result = Some(error.into()),
            }
        }

        let groups = Vec::from_iter(groups.into_values());
        let many = |buffers: Buffers| Many {
            front: self,
            context,
            membership,
            bytes: AtomicUsize::new(0),
            is_full: AtomicBool::new(false),
            permit: buffers.permit().into(),
            buffers,
        };
        let mut results =
            many(context.buffers.clone()).run_all(groups.clone(), Many::has_run_out).await;
        if results.is_none() {
            let (buffers, _reserved) = reserve(context).await;
            results = many(buffers).run_all(groups, |_, _| false).await;
        }
        for (index, result) in results.into_iter().flatten() {
            replies[index].result = Some(result);
        }
        Ok(replies)
    }
}

/// Room of the call's own for a whole reply, or else the connection's once it can wait no longer.
async fn reserve(Context { buffers, deadline, .. }: &Context) -> (Buffers, Permit) {
    let give_up_at = clock::moment() + ROOM_PATIENCE.min(clock::until(*deadline) / 2);
    while clock::moment() < give_up_at {
        match buffers.set_aside(MANY_READ_BYTES) {
            Ok(reserved) => return reserved,
            Err(_) => sleep(ROOM_PAUSE).await,
        }
    }
    (buffers.clone(), buffers.permit())
}

struct Many<'a> {
    front: &'a Front,
    context: &'a Context,
    membership: &'a Membership,
    /// Of the answers so far.
    bytes: AtomicUsize,
    /// An answer has been refused because the reply could not hold it.
    is_full: AtomicBool,
    /// For those answers, which may wait long for one shard.
    permit: Mutex<Permit>,
    buffers: Buffers,
}

impl Many<'_> {
    /// `None` if it `gives_up` on a group's results in the first half of its time.
    async fn run_all(
        self,
        groups: Vec<Vec<Read>>,
        gives_up: fn(&Self, &Results) -> bool,
    ) -> Option<Results> {
        let half_time = clock::moment() + clock::until(self.context.deadline) / 2;
        let (mut running, mut all, mut groups) = (FuturesUnordered::new(), Results::new(), groups);
        let (run, mut searches) = (|group| self.run(group), self.context.buffers.permit());
        loop {
            // Each has a search of its own, which lasts until the deadline if its shard has no leader.
            for group in groups {
                match grow(&mut searches, size_of_result(&run)) {
                    Ok(()) => running.push(run(group)),
                    Err(error) => all.extend(fail(&group, error)),
                }
            }
            let Some((results, regrouped)) = running.next().await else { return Some(all) };
            searches.resize(Load::bytes(running.len() * size_of_result(&run)));
            if clock::moment() < half_time && gives_up(&self, &results) {
                return None;
            }
            all.extend(results);
            groups = regrouped;
        }
    }

    /// Whether an answer was refused that the reply itself has room for.
    fn has_run_out(&self, results: &Results) -> bool {
        let no_room = reply::Result::from(Error::Overloaded(Limit::Buffers));
        !self.is_full.load(Relaxed) && results.iter().any(|it| it.1 == no_room)
    }

    /// Also returns the groups that are left to run.
    async fn run(&self, group: Vec<Read>) -> (Results, Vec<Vec<Read>>) {
        let Many { front, context, membership, .. } = *self;
        if !context.may_forward {
            let results = self.here(&group).await.map(Attempt::settle);
            return (results.unwrap_or_else(|it| fail(&group, it)), Vec::new());
        }
        let shard = group[0].shard;
        let here = || async { led_first(&group, self.here(&group).await?) };
        let there = |hop| async {
            led_first(&group, self.there(hop, &group).await?).map_err(status_from_error)
        };
        // The whole request is charged already.
        let sought = Sought { shard, request_bytes: 0, is_read: true };
        let search = front.at_leader(&front.forwarder, context, membership, sought, here, there);
        if group.iter().all(|read| read.shard == shard) {
            return (search.await.unwrap_or_else(|it| fail(&group, it)), Vec::new());
        }
        let results = timeout(GROUP_PATIENCE, search).await.ok().and_then(Result::ok);
        let mut results = results.unwrap_or_default();
        results.retain(|(_, result)| leads_elsewhere(result).is_none());
        results.sort_unstable_by_key(|&(index, _)| index);
        let mut by_shard = BTreeMap::<_, Vec<Read>>::new();
        for read in group {
            if results.binary_search_by_key(&read.index, |&(index, _)| index).is_err() {
                by_shard.entry(read.shard).or_default().push(read);
            }
        }
        (results, by_shard.into_values().collect())
    }

    async fn here(&self, group: &[Read]) -> Result<Attempt<'_>, Error> {
        let Context { account, deadline, .. } = self.context;
        self.front.host.check_running()?;
        let call = |read: &Read| Call {
            tag: read.index as u64,
            shard: read.shard,
            operation: flotilla_multiraft::Operation::Read(read.query.clone()),
        };
        // If the user's ceiling allows none, admitting the first says so.
        let (group, over_ceiling) = group.split_at(account.calls_left().clamp(1, group.len()));
        let calls = Vec::from_iter(group.iter().map(call));
        let cost = calls.iter().map(|it| it.operation.cost()).fold(Load::default(), |a, b| a + b);
        let admitted = account.admit_reads(cost, || clock::until(*deadline)).map_err(refuse)?;
        let (deadline, mailbox) = (*deadline, Arc::new(Mailbox::for_call(&self.buffers)));
        self.front.host.submit(calls, admitted, deadline, &mailbox);

        let mut attempt = Attempt::of(self);
        while attempt.results.len() < group.len()
            && let Ok(replies) = timeout(clock::until(deadline), mailbox.collect()).await
        {
            replies.into_iter().for_each(|(tag, reply)| attempt.add(to_wire(tag, reply)));
        }
        for read in over_ceiling {
            attempt.results.push((read.index, refuse(Limit::Quota).into()));
        }
        Ok(attempt)
    }

    async fn there(&self, mut hop: Hop, group: &[Read]) -> Result<Attempt<'_>, Status> {
        let call = |read: &Read| v1::Call {
            tag: read.index as u64,
            request: Some(read.query.clone().into()),
        };
        let request = v1::ReadManyRequest { calls: group.iter().map(call).collect() };
        let _held = hold(&self.context.account, hop.node, request.encoded_len())?;
        let replies = hop.client.read_many(hop.headers.on(request)).await?.into_inner().replies;
        let ours = group.iter().zip(replies).filter(|(read, reply)| read.index as u64 == reply.tag);
        let mut attempt = Attempt::of(self);
        ours.for_each(|(_, reply)| attempt.add(reply));
        Ok(attempt)
    }
}

/// What one node said of a group's reads. Unless it is settled, the room for its answers is given back.
struct Attempt<'a> {
    many: &'a Many<'a>,
    results: Results,
    bytes: usize,
}

impl<'a> Attempt<'a> {
    fn of(many: &'a Many<'a>) -> Self {
        Attempt { many, results: Results::new(), bytes: 0 }
    }

    /// Refuses an answer for which there is no room.
    fn add(&mut self, v1::Reply { tag, result }: v1::Reply) {
        let Some(result) = result else { return };
        let room = match result {
            reply::Result::Error(_) => Ok(()),
            _ => self.take_room(result.encoded_len()),
        };
        self.results.push((tag as usize, room.map_or_else(Error::into, |()| result)));
    }

    fn take_room(&mut self, bytes: usize) -> Result<(), Error> {
        if self.many.bytes.load(Relaxed) + bytes > MANY_READ_BYTES {
            self.many.is_full.store(true, Relaxed);
            return Err(refuse(Limit::Buffers));
        }
        grow(&mut self.many.permit.lock(), bytes)?;
        self.many.bytes.fetch_add(bytes, Relaxed);
        self.bytes += bytes;
        Ok(())
    }

    fn settle(mut self) -> Results {
        self.bytes = 0;
        std::mem::take(&mut self.results)
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.many.bytes.fetch_sub(self.bytes, Relaxed);
        let mut permit = self.many.permit.lock();
        let held = permit.load();
        permit.resize(Load { bytes: held.bytes - self.bytes, ..held });
    }
}

/// Fails if the search for the leader of the group's first read must go on.
fn led_first(group: &[Read], attempt: Attempt) -> Result<Results, Error> {
    let first = attempt.results.iter().find(|(index, _)| *index == group[0].index);
    first.and_then(|(_, result)| leads_elsewhere(result)).map_or_else(|| Ok(attempt.settle()), Err)
}

fn leads_elsewhere(result: &reply::Result) -> Option<Error> {
    let reply::Result::Error(error) = result else { return None };
    let error = Error::from(error.clone());
    matches!(
        error,
        Error::NotLeader { .. } | Error::NoQuorum | Error::Unconfirmed { .. } | Error::Interrupted
    )
    .then_some(error)
}

/// A read has no outcome to be in doubt of.
fn fail(group: &[Read], error: Error) -> Results {
    let error = if error == Error::Interrupted { Error::DeadlinePassed } else { error };
    group.iter().map(|read| (read.index, error.clone().into())).collect()
}
