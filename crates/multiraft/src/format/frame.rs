//! What nodes say to each other. The link adds a length and a checksum.
//!
//! ```text
//! live frame   number, flags, health, wall clock, awake clock, echo, commit time, wait, load,
//!              leaders, map version, settled (one for each worker), [want], [grant], sections
//! bulk frame   stream: 8 bytes, number, sections
//! bulk probe   stream: 8 bytes, 0, frames sent, resends made. From version 6
//! flags        from the lowest bit: 5 flags, leader capacity: 5 bits, utilisation: 8 bits,
//!              storage pressure: 8 bits, excused time: 16 bits, workers less one: 4 bits,
//!              and whether the grant ends with its resends, which only a probe can bring about
//! health       the bits of `Health::pack`. A reader ignores any that it does not know
//! times        the commit time in microseconds, and the others in milliseconds
//! ```
//!
//! Every live frame is also a heartbeat. Bulk frames hold multi-appends and snapshots.

use std::time::Duration;

use flotilla_placement::MAX_SHARDS;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Awake, ShardId, WallTime};

use super::counter;
use super::division::WorkerCount;
use crate::Horizon;
use crate::balance::Capacity;
use crate::format::health::Health;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Membership, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};

/// Section tags of a snapshot: its header, any number of chunks, then an empty end.
pub const SNAPSHOT_BEGIN: u8 = 0x80;
pub const SNAPSHOT_CHUNK: u8 = 0x81;
pub const SNAPSHOT_END: u8 = 0x82;
/// One byte: the lane that the rest of the frame is in, if not the first. A lane has one snapshot at a time.
pub const SNAPSHOT_LANE: u8 = 0x83;
pub const LANES: usize = 3;
/// In place of a bulk frame's number.
pub const PROBE: u64 = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LiveHeader {
    /// Counts from 1 in each session, so that a dropped frame shows.
    pub number: u64,
    /// The awake clock in the last frame that the sender has read. It times the round trip.
    pub echo: Awake,
    /// How much has been added to that, for the time that large frames took to come.
    pub excused: Duration,
    /// The sender has heard from the receiver lately. It exposes one-way partitions.
    pub hears_you: bool,
    /// The sender may have missed something, and asks to hear about all shared groups again.
    pub resync: bool,
    pub heartbeat: Heartbeat,
    /// Each of the sender's workers has synced its own copy of its multi-appends up to this turn.
    pub settled: Settled,
    pub want: Option<Want>,
    pub grant: Option<Grant>,
}

/// By worker.
pub type Settled = [u64; WorkerCount::MAX];

/// How the sender is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heartbeat {
    pub health: Health,
    pub wall: WallTime,
    /// The sender's own monotonic clock, for the receiver to echo.
    pub awake: Awake,
    pub capacity: Capacity,
    /// The mean time from proposal to reply, or zero if it has no writes.
    pub commit: Duration,
    /// The longest that its disk or its links have kept it waiting of late.
    pub wait: Duration,
    /// Requests served in a second.
    pub load: u64,
    /// Not counting the directory.
    pub leaders: u64,
    /// Of its processor, in hundredths.
    pub utilisation: u8,
    /// Storage pressure, in hundredths.
    pub pressure: u8,
    /// Some replica of the sender knows no leader.
    pub lacks_leaders: bool,
    pub map_version: u64,
    /// The same throughout a session.
    pub workers: WorkerCount,
}

/// The sender has catch-up data for the receiver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Want {
    pub shards: u64,
    pub bytes: u64,
    /// Of the shard most at risk.
    pub urgency: Urgency,
    /// Any slower, and the catch-up might never end.
    pub floor_bytes_per_s: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// The replica is only moving.
    #[default]
    Spare,
    /// One more failure would stop the shard.
    AtRisk,
    /// The shard cannot commit until this replica has caught up.
    Stalled,
}

/// Leave to send on the bulk channel. Cumulative, so a lost grant costs nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Grant {
    /// Drawn for each session, so that a late frame of an earlier one is not taken for new.
    pub stream: u64,
    pub received_frames: u64,
    pub limit_bytes: u64,
    /// How many purges the receiver has sealed in this session.
    pub seals: u64,
    /// How often the sender should have sent its unacknowledged frames again, since a probe came without them.
    pub resends: u64,
}

#[derive(Clone, Debug)]
pub struct SnapshotHeader {
    pub shard: ShardId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    /// The sending leader's.
    pub term: Term,
    pub applied: EntryId,
    pub membership: Membership,
    /// From the last grant before it was taken.
    pub seals: u64,
    /// It holds nothing that was removed before this.
    pub caught_up: Horizon,
}

impl LiveHeader {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let LiveHeader { hears_you, resync, heartbeat, .. } = *self;
        let flags =
            [hears_you, resync, self.want.is_some(), self.grant.is_some(), heartbeat.lacks_leaders];
        let resends = self.grant.map(|it| it.resends).filter(|&it| it > 0);
        let fields = [
            self.number,
            pack(flags)
                | u64::from(heartbeat.capacity.0) << 5
                | u64::from(heartbeat.utilisation) << 10
                | u64::from(heartbeat.pressure) << 18
                | (self.excused.as_millis().min(u16::MAX.into()) as u64) << 26
                | (heartbeat.workers.get() as u64 - 1) << 42
                | u64::from(resends.is_some()) << 46,
            heartbeat.health.pack(),
            heartbeat.wall.0,
            heartbeat.awake.0 / 1000,
            self.echo.0 / 1000,
            heartbeat.commit.as_micros().min(u32::MAX.into()) as u64,
            heartbeat.wait.as_millis().min(u32::MAX.into()) as u64,
            heartbeat.load.min(u32::MAX.into()),
            heartbeat.leaders,
            heartbeat.map_version,
        ];
        let settled = &self.settled[..heartbeat.workers.get()];
        fields.iter().chain(settled).for_each(|&field| out.varint(field));
        if let Some(Want { shards, bytes, urgency, floor_bytes_per_s }) = self.want {
            let fields = [shards, bytes, urgency as u64, floor_bytes_per_s];
            fields.into_iter().for_each(|field| out.varint(field));
        }
        if let Some(grant) = self.grant {
            out.fixed(grant.stream);
            out.varint(grant.received_frames);
            out.varint(grant.limit_bytes);
            out.varint(grant.seals);
            resends.into_iter().for_each(|it| out.varint(it));
        }
    }

    pub fn decode(input: &mut Decoder) -> Result<LiveHeader, Malformed> {
        let number = counter(input)?;
        let flags = input.varint()?;
        let [hears_you, resync, wants, grants, lacks_leaders] = unpack(flags);
        let (health, wall) = (Health::unpack(input.varint()?), WallTime(input.varint()?));
        let mut moment = || input.varint().map(|millis| Awake(millis.saturating_mul(1000)));
        let (awake, echo) = (moment()?, moment()?);
        let heartbeat = Heartbeat {
            health,
            wall,
            awake,
            capacity: Capacity((flags >> 5 & 0x1f) as u8),
            commit: Duration::from_micros(input.varint32()?.into()),
            wait: Duration::from_millis(input.varint32()?.into()),
            load: input.varint32()?.into(),
            leaders: input.varint32()?.into(),
            utilisation: (flags >> 10) as u8,
            pressure: (flags >> 18) as u8,
            lacks_leaders,
            map_version: input.varint()?,
            workers: WorkerCount::new((flags >> 42 & 0xf) as usize + 1),
        };
        let mut settled = Settled::default();
        for turn in &mut settled[..heartbeat.workers.get()] {
            *turn = input.varint()?;
        }
        let want = wants.then(|| Want::decode(input)).transpose()?;
        let grant = grants.then(|| Grant::decode(input, flags >> 46 & 1 == 1)).transpose()?;
        let excused = Duration::from_millis(flags >> 26 & 0xffff);
        Ok(LiveHeader { number, echo, excused, hears_you, resync, heartbeat, settled, want, grant })
    }
}

impl Urgency {
    pub const ALL: [Urgency; 3] = [Urgency::Spare, Urgency::AtRisk, Urgency::Stalled];
}

impl Want {
    pub fn sum(wants: impl Iterator<Item = Want>) -> Option<Want> {
        wants.reduce(|a, b| Want {
            shards: a.shards + b.shards,
            bytes: a.bytes + b.bytes,
            urgency: a.urgency.max(b.urgency),
            floor_bytes_per_s: a.floor_bytes_per_s + b.floor_bytes_per_s,
        })
    }

    fn decode(input: &mut Decoder) -> Result<Want, Malformed> {
        Ok(Want {
            shards: input.varint32()?.into(),
            bytes: input.varint()?.min(1 << 50),
            urgency: *Urgency::ALL
                .get(usize::from(input.byte()?))
                .ok_or(Malformed("bad urgency"))?,
            floor_bytes_per_s: input.varint()?.min(1 << 40),
        })
    }
}

impl Grant {
    fn decode(input: &mut Decoder, has_resends: bool) -> Result<Grant, Malformed> {
        let (stream, received_frames) = (input.fixed()?, input.varint()?);
        let (limit_bytes, seals) = (input.varint()?, input.varint()?);
        let resends = if has_resends { counter(input)? } else { 0 };
        Ok(Grant { stream, received_frames, limit_bytes, seals, resends })
    }
}

impl SnapshotHeader {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.varint(self.shard.0.into());
        self.from.encode(&mut out);
        self.to.encode(&mut out);
        self.term.encode(&mut out);
        self.applied.encode(&mut out);
        self.membership.encode(&mut out);
        out.varint(self.seals);
        self.caught_up.encode(&mut out);
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<SnapshotHeader, Malformed> {
        let input = &mut Decoder(bytes);
        let header = SnapshotHeader {
            shard: ShardId(input.varint32()?),
            from: ReplicaId::decode(input)?,
            to: ReplicaId::decode(input)?,
            term: Term::decode(input)?,
            applied: EntryId::decode(input)?,
            membership: Membership::decode(input)?,
            seals: input.varint()?,
            caught_up: Horizon::decode(input)?,
        };
        if header.shard.0 >= MAX_SHARDS && header.shard != ShardId::DIRECTORY {
            return Err(Malformed("a snapshot's shard is impossible"));
        }
        let sound = header.applied.index > LogIndex::ZERO
            && (Term::FIRST..=header.term).contains(&header.applied.term);
        sound.then_some(header).ok_or(Malformed("a snapshot's position is impossible"))
    }
}

/// The first flag is the lowest bit.
pub fn pack<const N: usize>(flags: [bool; N]) -> u64 {
    flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u64::from(flag))
}

pub fn unpack<const N: usize>(bits: u64) -> [bool; N] {
    std::array::from_fn(|bit| bits >> bit & 1 == 1)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use flotilla_types::{Incarnation, NodeId};

    use super::*;
    use crate::format::put_section;

    #[test]
    fn headers_sections_and_owners_keep_their_bytes() {
        let health = Health { retiring: true, congested: true, ..Health::default() };
        let urgency = Urgency::AtRisk;
        let header = LiveHeader {
            number: 300,
            echo: Awake(2000),
            excused: Duration::ZERO,
            hears_you: true,
            resync: false,
            heartbeat: Heartbeat {
                health,
                wall: WallTime(1 << 40),
                awake: Awake(3000),
                capacity: Capacity::FULL,
                commit: Duration::from_micros(14),
                wait: Duration::from_millis(15),
                load: 5,
                leaders: 16,
                utilisation: 17,
                pressure: 18,
                lacks_leaders: true,
                map_version: 6,
                workers: WorkerCount::new(2),
            },
            settled: std::array::from_fn(|worker| [13, 19].get(worker).copied().unwrap_or(0)),
            want: Some(Want { shards: 7, bytes: 8, urgency, floor_bytes_per_s: 9 }),
            grant: Some(Grant {
                stream: 10,
                received_frames: 11,
                limit_bytes: 12,
                seals: 20,
                resends: 0,
            }),
        };
        let mut live = Vec::new();
        header.encode(&mut live);
        assert_eq!(LiveHeader::decode(&mut Decoder(&live)), Ok(header));
        let grant = header.grant.map(|it| Grant { resends: 21, ..it });
        let (excusing, mut bytes) =
            (LiveHeader { excused: Duration::from_secs(30), grant, ..header }, vec![]);
        excusing.encode(&mut bytes);
        assert_eq!(LiveHeader::decode(&mut Decoder(&bytes)), Ok(excusing));

        let membership =
            Membership::founding([1, 2].map(|n| (NodeId(n), Incarnation(9))).into_iter());
        let [from, to] = [0, 1].map(|member| membership.members[member].id);
        let applied = EntryId { term: Term(3), index: LogIndex(400) };
        let snapshot = SnapshotHeader {
            shard: ShardId(7),
            from,
            to,
            term: Term(4),
            applied,
            membership,
            seals: 0,
            caught_up: Default::default(),
        };
        let mut bulk = Vec::new();
        put_section(&mut bulk, SNAPSHOT_BEGIN, &snapshot.encode());
        put_section(&mut bulk, SNAPSHOT_CHUNK, b"chunk");
        put_section(&mut bulk, SNAPSHOT_END, &[]);

        let owners =
            (50..80).map(|shard| WorkerCount::new(16).owner(ShardId(shard)) as u8).collect();
        let hex = [live, bulk, owners].map(|bytes| format!("{:x}\n", Bytes::from(bytes))).concat();
        assert_eq!(hex, include_str!("../../tests/fixtures/v5/frames.hex"));
    }
}
