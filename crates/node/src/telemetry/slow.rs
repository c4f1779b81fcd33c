//! A sample of the requests that were slow in this node's host, and where their time went.
//!
//! Nobody knows beforehand which will be slow, and by then the request has been given away. So the first few calls of
//! each part leave [`Notes`], and all else is worked out only for a slow one. journal/decisions/slow-requests.md says why.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::{Operation, Reply};
use flotilla_proto::v1::SlowRequest;
use flotilla_types::{Moment, RequestId, WallTime};
use foldhash::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;

/// A request that spends longer than this in its leader is slow.
pub const SLOW: Duration = Duration::from_millis(25);
/// Of one part. Its notes last until its last call is answered, and no budget counts them.
const MOST_NOTED: u8 = 16;
const NOTED_NAME_BYTES: usize = 128;
/// A user's slow requests are kept at this pace, after a burst of so many.
const PACE: Duration = Duration::from_millis(100);
const BURST: u32 = 20;
const KEPT_PER_USER: usize = 256;
const MOST_USERS: usize = 32;
/// Several seconds of a busy node's.
const SYNCS_KEPT: usize = 8192;

/// Of calls that reached the host together.
///
/// ```text
/// note = tag:8 id:16 length:1 partition      a read's id is zeros
/// ```
pub struct Notes {
    bytes: SmallVec<[u8; 56]>,
    count: u8,
    entered_at: Moment,
    /// When the first of them went to the disk's readers.
    looked_up_at: Moment,
}

impl Notes {
    #[inline]
    pub fn new(entered_at: Moment) -> Notes {
        Notes { bytes: SmallVec::new(), count: 0, entered_at, looked_up_at: Moment::NEVER }
    }

    #[inline]
    pub fn add(&mut self, tag: u64, operation: &Operation) {
        if self.count < MOST_NOTED {
            self.write(tag, operation);
        }
    }

    fn write(&mut self, tag: u64, operation: &Operation) {
        let (id, partition) = match operation {
            Operation::Write(command) => (command.id(), command.partition().unwrap_or_default()),
            Operation::Read(query) => (None, &query.partition()[..]),
        };
        let partition = &partition[..partition.len().min(NOTED_NAME_BYTES)];
        let mut head = [partition.len() as u8; 25];
        head[..8].copy_from_slice(&tag.to_le_bytes());
        head[8..24].copy_from_slice(&id.unwrap_or(RequestId::NONE).0);
        self.count += 1;
        if self.count == 2 {
            self.bytes.reserve(usize::from(MOST_NOTED) * self.bytes.len());
        }
        self.bytes.extend_from_slice(&head);
        self.bytes.extend_from_slice(partition);
    }

    #[inline]
    pub fn on_lookup(&mut self, now: impl FnOnce() -> Moment) {
        if self.looked_up_at == Moment::NEVER {
            self.looked_up_at = now();
        }
    }

    /// The id and the partition of the call with this tag.
    fn find(&self, tag: u64) -> Option<(RequestId, &[u8])> {
        let mut rest = &self.bytes[..];
        loop {
            let (head, tail) = rest.split_first_chunk::<25>()?;
            let partition;
            (partition, rest) = tail.split_at(head[24].into());
            if head[..8] == tag.to_le_bytes() {
                return Some((RequestId(head[8..24].try_into().ok()?), partition));
            }
        }
    }
}

#[derive(Default)]
pub struct SlowLog {
    /// Apart, so that one user's flood leaves the others' in place.
    users: Mutex<HashMap<String, Kept>>,
    /// The start and the end of the log's last syncs.
    syncs: Mutex<VecDeque<(Moment, Moment)>>,
}

#[derive(Default)]
struct Kept {
    requests: VecDeque<SlowRequest>,
    /// When the pace will have made up for those that were kept.
    paid_at: Moment,
}

/// Replies that leave together, after `took`.
pub struct Late<'a> {
    pub user: &'a str,
    pub notes: &'a Notes,
    pub replies: &'a [(u64, Reply)],
    pub took: Duration,
}

impl SlowLog {
    pub fn on_sync(&self, ended_at: Moment, took: Duration) {
        let mut syncs = self.syncs.lock();
        if syncs.len() == SYNCS_KEPT {
            syncs.pop_front();
        }
        syncs.push_back((Moment(ended_at.0.saturating_sub(took.as_micros() as u64)), ended_at));
    }

    /// Keeps one of them, unless its user has had too many of late. A loop never waits here.
    #[cold]
    pub fn offer(&self, late: Late, now: Moment) {
        let Some(mut users) = self.users.try_lock() else { return };
        let owed = users.get(late.user).map_or(Duration::ZERO, |it| it.paid_at.max(now) - now);
        if owed >= BURST * PACE {
            return;
        }
        let named =
            late.replies.iter().find_map(|(tag, reply)| Some((reply, late.notes.find(*tag)?)));
        let (reply, name) = match (named, late.replies.first()) {
            (Some((reply, name)), _) => (reply, Some(name)),
            // One with no name says less, and must not take the place of one that has.
            (None, Some((_, reply))) if owed.is_zero() => (reply, None),
            _ => return,
        };
        let request = self.describe(&late, reply, name, now);
        if users.len() == MOST_USERS && !users.contains_key(late.user) {
            let stalest = users.iter().min_by_key(|it| it.1.paid_at).map(|it| it.0.clone());
            users.remove(&stalest.expect("it is full"));
        }
        let kept = users.entry(late.user.into()).or_default();
        kept.paid_at = now + owed + PACE;
        if kept.requests.len() == KEPT_PER_USER {
            kept.requests.pop_front();
        }
        kept.requests.push_back(request);
    }

    fn describe(
        &self,
        &Late { user, notes, took, .. }: &Late,
        reply: &Reply,
        name: Option<(RequestId, &[u8])>,
        now: Moment,
    ) -> SlowRequest {
        let id = name.map(|it| it.0).filter(|&id| id != RequestId::NONE);
        let is_write = id.is_some() || name.is_none() && reply.ends_a_proposal();
        let since = |then: Moment| (now - then.min(now)).min(took);
        let inside = since(notes.entered_at);
        let (syncing, reading) = match is_write {
            true => (self.first_sync_between(notes.entered_at, now).min(inside), Duration::ZERO),
            false => (Duration::ZERO, since(notes.looked_up_at).min(inside)),
        };
        let micros = |time: Duration| time.as_micros() as u64;
        SlowRequest {
            time_ms: WallTime::now().0,
            node: 0,
            user: user.into(),
            is_write,
            request_id: id.map(|it| Bytes::copy_from_slice(&it.0)).unwrap_or_default(),
            partition: name.map(|it| Bytes::copy_from_slice(it.1)),
            queueing_micros: micros(took - inside),
            syncing_micros: micros(syncing),
            replicating_micros: micros(inside - syncing - reading),
            reading_micros: micros(reading),
            error: if let Reply::Failed(error) = reply { error.to_string() } else { String::new() },
        }
    }

    /// From `start` until the end of the first sync that began after it. Zero if none ended by `end`, since the
    /// followers' disks then made the majority, or if it is too long ago.
    fn first_sync_between(&self, start: Moment, end: Moment) -> Duration {
        let syncs = self.syncs.lock();
        let first = syncs.partition_point(|&(began_at, _)| began_at < start);
        let is_known = first > 0 || syncs.len() < SYNCS_KEPT;
        let ended_at = syncs.get(first).map(|it| it.1).filter(|&at| is_known && at <= end);
        ended_at.map_or(Duration::ZERO, |at| at - start)
    }

    /// Of one user, or with `None` of all.
    pub fn requests(&self, user: Option<&str>) -> Vec<SlowRequest> {
        let users = self.users.lock();
        let wanted = users.iter().filter(|(name, _)| user.is_none_or(|it| it == *name));
        wanted.flat_map(|(_, kept)| kept.requests.iter().cloned()).collect()
    }
}

#[cfg(test)]
mod tests {
    use flotilla_shard::Command;
    use flotilla_types::{Answer, Error, Mutation, Query, Write};

    use super::*;

    const ID: RequestId = RequestId([7; 16]);

    fn at(ms: u64) -> Moment {
        Moment(1000 * ms)
    }

    /// Tag 0 is a write, and the others are reads. They went in at 100 ms, and to the disk at 130.
    fn notes() -> Notes {
        let (mut notes, mutations) = (Notes::new(at(100)), [Mutation::DropPartition].into());
        let write = Write { id: ID, partition: "written".into(), guards: Vec::new(), mutations };
        notes.add(0, &Operation::Write(Command::write(&write)));
        for tag in 1..40 {
            let partition = format!("read/{tag}").into();
            notes.add(tag, &Operation::Read(Query::Get { partition, key: "k".into() }));
        }
        notes.on_lookup(|| at(130));
        notes
    }

    fn offer(log: &SlowLog, user: &str, tag: u64, now: Moment) {
        let reply = if tag == 0 {
            Reply::Failed(Error::Interrupted)
        } else {
            Reply::Answer(Answer::Item(None))
        };
        let took = now - at(90);
        log.offer(Late { user, notes: &notes(), replies: &[(tag, reply)], took }, now);
    }

    #[test]
    fn a_slow_request_is_named_and_its_time_is_divided_among_its_stages() {
        let log = SlowLog::default();
        // The first began before the write went in, so it cannot have had it.
        for (end, length) in [(105, 10), (125, 20), (140, 15)] {
            log.on_sync(at(end), Duration::from_millis(length));
        }
        for (user, tag, end) in [("a", 0, 200), ("b", 0, 120), ("c", 5, 200), ("d", 30, 200)] {
            offer(&log, user, tag, at(end));
        }
        let found = ["a", "b", "c", "d"].map(|user| {
            let it = log.requests(Some(user)).remove(0);
            let stages =
                [it.queueing_micros, it.syncing_micros, it.replicating_micros, it.reading_micros];
            (it.partition, it.request_id == ID.0[..], stages.map(|it| it / 1000))
        });
        let expected = [
            (Some("written".into()), true, [10, 25, 75, 0]),
            (Some("written".into()), true, [10, 0, 20, 0]),
            (Some("read/5".into()), false, [10, 0, 30, 70]),
            (None, false, [10, 0, 30, 70]),
        ];
        assert_eq!(found, expected);
    }

    #[test]
    fn a_flood_of_slow_requests_is_sampled_and_leaves_another_users_in_place() {
        let log = SlowLog::default();
        offer(&log, "quiet", 1, at(200));
        (200..1200).for_each(|ms| offer(&log, "loud", 1, at(ms)));
        assert_eq!(log.requests(Some("loud")).len(), 30);
        (12..2000).for_each(|tenths| offer(&log, "loud", 1, at(100 * tenths)));
        assert_eq!(log.requests(None).len(), KEPT_PER_USER + 1);
        (0..100).for_each(|user| offer(&log, &user.to_string(), 1, at(300_000)));
        assert_eq!(log.requests(None).len(), MOST_USERS);
    }
}
