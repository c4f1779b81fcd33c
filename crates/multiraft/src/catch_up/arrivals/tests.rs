use flotilla_shard::{Checkpoint, Command, MemEngine, Stamp, flip};
use flotilla_types::{Incarnation, Mutation, NodeId, RequestId, ShardId, WallTime, Write};

use super::*;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::Membership;
use crate::raft_types::numbers::{LogIndex, Term};

const SLOT: Slot = Slot(7);
const LATE: Moment = Moment(1 << 40);

struct Rig {
    arrivals: Arrivals,
    engine: MemEngine,
    abandoned: Vec<Slot>,
    digest: u128,
    first_chunk: Bytes,
}

impl Rig {
    /// All of a snapshot has come, and each of its three jobs has one value.
    fn new(alter: impl Fn(&mut Vec<u8>)) -> (Rig, [Writing; 3]) {
        let (engine, mut source, wall) = (MemEngine::new(), Shard::new(Slot(1)), WallTime(1 << 40));
        for number in 0..3 {
            let value = format!("value {number} {}", "x".repeat(1000)).into();
            let write = Write {
                id: RequestId::NONE,
                partition: "room".into(),
                guards: Vec::new(),
                mutations: [Mutation::Put { key: vec![number].into(), value }].into(),
            };
            let stamp = Stamp { elapsed_ms: 0, wall, lag_ms: Some(0), id_window_ms: 60_000 };
            _ = source.apply(&Command::write(&write).stamp(stamp), &engine.view(), None);
        }
        let membership = Membership::founding([(NodeId(1), Incarnation(1))].into_iter());
        let (id, term) = (membership.members[0].id, Term(1));
        let (applied, (seals, caught_up)) = (EntryId { term, index: LogIndex(3) }, <_>::default());
        let header = SnapshotHeader {
            shard: ShardId(0),
            from: id,
            to: id,
            term,
            applied,
            membership,
            seals,
            caught_up,
        };

        let mut arrivals = Arrivals::new(&Config { checkpoint_bytes: 4000, ..Config::default() });
        let (mut reader, mut jobs) = (source.snapshot(&engine.view()), Vec::new());
        arrivals.begin(header, SLOT);
        while let Some(chunk) = reader.next_chunk(1000).unwrap() {
            let mut chunk = chunk[..chunk.len() - 4].to_vec();
            alter(&mut chunk);
            chunk.extend(crc32fast::hash(&chunk).to_le_bytes());
            arrivals.on_chunk(SLOT, chunk.into()).unwrap();
            jobs.extend(arrivals.next_job(LATE));
        }
        arrivals.on_end(SLOT);
        let digest = source.snapshot(&engine.view()).digest().unwrap();
        let first_chunk = jobs[0].pieces[0].chunks[0].clone();
        let rig = Rig { arrivals, engine, abandoned: Vec::new(), digest, first_chunk };
        (rig, jobs.try_into().ok().unwrap())
    }

    /// Runs the job, and commits. Returns the digests of the snapshots that are then whole.
    fn run(&mut self, job: Writing) -> Vec<u128> {
        self.arrivals.on_job_done(job.run(&self.engine).unwrap(), LATE);
        let shards = self.arrivals.freeze(&mut self.abandoned);
        let view = self.engine.commit(Checkpoint { shards, ..Checkpoint::default() }).unwrap();
        let whole = self.arrivals.on_committed(LATE).into_iter();
        whole.map(|(_, mut shard)| shard.snapshot(&view).digest().unwrap()).collect()
    }
}

#[test]
fn no_piece_of_a_snapshot_is_stored_before_an_earlier_one() {
    let (mut rig, [first, second, third]) = Rig::new(|_| {});
    assert_eq!((rig.run(third), rig.engine.stored_bytes() / 1000), (vec![], 0));
    assert_eq!((rig.run(first), rig.engine.stored_bytes() / 1000), (vec![], 1));
    assert_eq!(rig.run(second), [rig.digest]);
    assert_eq!(rig.arrivals.unsaved_bytes(), 0);
}

#[test]
fn a_snapshot_with_an_altered_value_is_never_installed() {
    for text in ["value 0", "value 1", "value 2"] {
        let (mut rig, jobs) = Rig::new(|chunk| _ = flip(chunk, text.as_bytes()));
        assert!(jobs.into_iter().all(|job| rig.run(job).is_empty()));
        assert_eq!(rig.abandoned, [SLOT]);
    }
}

#[test]
fn an_abandoned_snapshot_keeps_its_slot_and_holds_up_a_purge_while_a_job_writes_it() {
    let (mut rig, jobs) = Rig::new(|_| {});
    rig.arrivals.abandon(SLOT);
    for job in jobs {
        assert!(rig.abandoned.is_empty() && rig.arrivals.headers().count() == 1);
        assert!(rig.run(job).is_empty());
    }
    assert!(rig.abandoned == [SLOT] && rig.arrivals.headers().count() == 0);
}

#[test]
fn nothing_is_written_until_a_lower_horizon_is_durable() {
    let (Rig { mut arrivals, first_chunk, .. }, jobs) = Rig::new(|_| {});
    for job in jobs {
        arrivals.on_job_done(job.run(&MemEngine::new()).unwrap(), LATE);
    }
    arrivals.freeze(&mut Vec::new());
    arrivals.begin(arrivals.whole[0].0.clone(), Slot(8));
    arrivals.on_horizon_lowered();
    arrivals.on_chunk(Slot(8), first_chunk).unwrap();
    // That commit began too early to have it.
    arrivals.on_committed(LATE);
    assert!(arrivals.next_job(LATE).is_none() && arrivals.is_commit_due(LATE));
    arrivals.freeze(&mut Vec::new());
    assert!(arrivals.next_job(LATE).is_none());
    arrivals.on_committed(LATE);
    assert!(arrivals.next_job(LATE).is_some());
}

#[test]
fn a_whole_snapshot_holds_up_a_purge_while_its_commit_is_under_way() {
    let (Rig { mut arrivals, engine, .. }, jobs) = Rig::new(|_| {});
    jobs.into_iter().for_each(|job| arrivals.on_job_done(job.run(&engine).unwrap(), LATE));
    arrivals.freeze(&mut Vec::new());
    assert_eq!(arrivals.headers().count(), 1);
}

#[test]
fn a_snapshot_whose_last_chunk_is_refused_is_never_installed() {
    let (Rig { mut arrivals, engine, first_chunk, mut abandoned, .. }, jobs) = Rig::new(|_| {});
    jobs.into_iter().for_each(|job| arrivals.on_job_done(job.run(&engine).unwrap(), LATE));
    let short = Slot(8);
    arrivals.begin(arrivals.header(SLOT).unwrap().clone(), short);
    arrivals.on_chunk(short, first_chunk).unwrap();
    let job = arrivals.next_job(LATE).unwrap();
    arrivals.on_job_done(job.run(&engine).unwrap(), LATE);
    assert!(arrivals.on_chunk(short, "damaged".into()).is_err());
    arrivals.on_end(short);
    arrivals.freeze(&mut abandoned);
    let whole = Vec::from_iter(arrivals.on_committed(LATE).iter().map(|(_, it)| it.slot()));
    assert_eq!((whole, abandoned), (vec![SLOT], vec![short]));
}
