//! A replica is a slot and a range of tokens. Shards do not split yet, but two may share a slot.

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::*;
use flotilla_types::*;

use crate::replica::*;

const ROOMS: usize = 50;

fn half(index: u32) -> SlotRange {
    SlotRange { slot: Slot(1), tokens: TokenRange::equal_part(index, 2) }
}

/// An append to each room, always with the same id.
fn writes() -> impl Iterator<Item = Write> {
    (0..ROOMS).map(|room| Write {
        id: request_id(START, 1),
        partition: room.to_string().into(),
        guards: Vec::new(),
        mutations: [append(100)].into(),
    })
}

fn written_to(place: SlotRange) -> Replica<MemEngine> {
    let mut replica = Replica::in_memory();
    replica.shard = Shard::new(place);
    for write in writes() {
        let is_held = place.tokens.contains(Token::of(&write.partition));
        let outcome = replica.send(&write);
        assert!(outcome.map_or_else(|it| !is_held && !it.is_outcome_unknown(), |_| is_held));
    }
    replica
}

fn partitions(replica: &Replica<MemEngine>) -> Vec<Bytes> {
    let listed = finish(replica.shard.list_partitions(None, 0, &replica.view));
    let Ok(Answer::Names(page)) = listed else { panic!() };
    page.names
}

fn digest(shard: &mut Shard, engine: &MemEngine) -> u128 {
    shard.snapshot(&engine.view()).digest().unwrap()
}

/// An engine that holds both halves in one slot, and each half as it would be alone.
fn shared_slot() -> (MemEngine, [Replica<MemEngine>; 2]) {
    let shards = [1, 0].map(|index| written_to(half(index)).shard.freeze().unwrap()).into();
    let engine = MemEngine::new();
    engine.commit(Checkpoint { shards, ..Checkpoint::default() }).unwrap();
    (engine, [0, 1].map(half).map(written_to))
}

#[test]
fn replicas_that_share_a_slot_see_nothing_of_each_other() {
    let (engine, alone) = shared_slot();
    let shards = load(&engine.view()).unwrap().shards;
    assert_eq!(Vec::from_iter(shards.iter().map(Shard::slot_range)), [half(0), half(1)]);
    for (mut shard, mut alone) in shards.into_iter().zip(alone) {
        assert_eq!(digest(&mut shard, &engine), digest(&mut alone.shard, &alone.engine));
        let mut copy = Shard::new(Slot(2));
        chunks(shard.snapshot(&engine.view()), 500).iter().for_each(|it| copy.install(it).unwrap());
        assert_eq!(copy.tokens(), shard.tokens());
    }
}

#[test]
fn dropping_one_range_of_a_slot_leaves_the_other_whole() {
    let (engine, [_, mut alone]) = shared_slot();
    let before = half(0).stored_bytes(&*engine.view());
    let view =
        engine.commit(Checkpoint { dropped: vec![half(0)], ..Checkpoint::default() }).unwrap();
    assert!(half(0).stored_bytes(&*view) < before / 3);
    let [mut shard] = load(&view).unwrap().shards.try_into().unwrap();
    assert_eq!(digest(&mut shard, &engine), digest(&mut alone.shard, &alone.engine));
}

#[test]
fn a_pack_of_ids_stays_until_every_replica_of_its_slot_has_forgotten_them() {
    let (engine, _) = shared_slot();
    let ids_bytes = |engine: &MemEngine| {
        let sizes = [half(0), half(1), Slot(1).into()].map(|it| it.stored_bytes(&*engine.view()));
        sizes[0] + sizes[1] - sizes[2]
    };
    let (before, mut replica) = (ids_bytes(&engine), Replica::new(engine));
    for (index, left) in [(1, before), (0, 0)] {
        replica.shard = load(&replica.view).unwrap().shards.remove(index);
        let late = WINDOW + Duration::from_secs(5);
        replica.apply(&Command::tick().stamp(stamp(late, START + late))).unwrap();
        replica.checkpoint();
        assert_eq!(ids_bytes(&replica.engine), left);
    }
}

#[test]
fn a_restore_takes_its_own_range_from_a_wider_shard_and_refuses_a_narrower_one() {
    let restore = |from: SlotRange, into: SlotRange| {
        let (mut source, mut target) = (written_to(from), Replica::in_memory());
        target.shard = Shard::new(into);
        let chunk = chunks(source.shard.snapshot(&source.view), usize::MAX).remove(0);
        let finish = RestoreStep::Finish { chunks: 1 };
        for step in [RestoreStep::Claim(Epoch(1)), RestoreStep::Chunk(&chunk), finish] {
            target.propose(Command::restore(7, step))?;
        }
        Ok::<_, Error>(target)
    };
    let mut restored = restore(Slot(1).into(), half(1)).unwrap();
    let expected = partitions(&written_to(half(1)));
    assert_eq!(partitions(&restored), expected);
    let retry = writes().find(|write| write.partition == expected[0]).unwrap();
    assert!(restored.send(&retry).unwrap()[0].version <= ROOMS as u64);
    assert!(restore(half(1), Slot(1).into()).is_err());
}
