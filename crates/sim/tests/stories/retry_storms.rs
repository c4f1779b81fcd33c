//! Callers who give each attempt a short timeout, and retry with the same request id.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_known_issue::known_issue;
use flotilla_sim::{Fault, Seed, Shape, Sim, WriteNo, ms, secs};
use flotilla_types::{Condition, Guard, Limit, Mutation, Query, ShardId};

use crate::{ROOM, append, cast, tell};

const CLIENT: u64 = 1;
const SHARDS: u32 = 6;
const RECORD_BYTES: usize = 100;
/// Each node applies every write.
const CAPACITY_PER_S: usize = 400;

fn append_of(sim: &mut Sim, shard: ShardId) -> WriteNo {
    sim.new_append(shard, vec![7; RECORD_BYTES])
}

fn guarded_put_of(sim: &mut Sim, shard: ShardId) -> WriteNo {
    let key = bytes::Bytes::from(sim.now().0.to_string());
    let guard = Guard { key: key.clone(), condition: Condition::Absent };
    let put = Mutation::Put { key, value: vec![7; RECORD_BYTES].into() };
    sim.new_write(sim.partition_in(shard), vec![guard], vec![put])
}

/// Offers a share of the capacity for each second, and retries each write for 4 s. Returns, for each
/// second and shard, the writes that were acknowledged within an attempt's timeout.
fn storm(
    sim: &mut Sim,
    loads: &[f64],
    timeout: Duration,
    new_write: fn(&mut Sim, ShardId) -> WriteNo,
) -> Vec<[usize; SHARDS as usize]> {
    let (mut open, mut offered, mut made) = (BTreeMap::new(), 0.0, 0);
    let mut run_second = |&load: &f64| {
        let mut useful = [0; _];
        for _ in 0..1000 {
            let now = sim.now();
            offered += load * CAPACITY_PER_S as f64 / 1000.0;
            if f64::from(made) < offered {
                let shard = ShardId(made % SHARDS);
                open.insert(new_write(sim, shard), (shard, now, now + secs(4)));
                made += 1;
            }
            open.retain(|_, (.., gives_up_at)| now < *gives_up_at);
            for (&write, (shard, next_at, _)) in open.iter_mut().filter(|(_, it)| it.1 <= now) {
                *next_at = now + timeout + ms(now.0 / 1000 % 37);
                let leader = sim.leader(*shard).unwrap_or(sim.map().replicas(*shard)[0]);
                sim.send_as_with_timeout(CLIENT, leader, write, timeout);
            }
            sim.run_for(ms(1));
            let heard = sim.take_timely().into_iter().filter_map(|write| open.remove(&write));
            heard.for_each(|(shard, ..)| useful[shard.0 as usize] += 1);
        }
        useful
    };
    loads.iter().map(&mut run_second).collect()
}

fn assert_useful_work_goes_on(timeout: Duration, new_write: fn(&mut Sim, ShardId) -> WriteNo) {
    let (shape, apply_time) = (Shape::plain(3, SHARDS), secs(1) / CAPACITY_PER_S as u32);
    let mut sim = Sim::new(Seed(0), Shape { apply_time, ..shape.with_checkpoints_of(16 << 20) });
    let loads = [&[0.4; 2][..], &[2.0; 10], &[0.4; 10]].concat();
    let seconds = storm(&mut sim, &loads, timeout, new_write);
    let totals = Vec::from_iter(seconds.iter().map(|it| it.iter().sum::<usize>()));
    let (surge, afterwards) = (2..12, &totals[19..]);
    for two in totals[surge.clone()].chunks(2) {
        assert!(
            two[0] + two[1] >= 2 * CAPACITY_PER_S * 4 / 5,
            "under 80% of the capacity: {totals:?}"
        );
    }
    for shard in 0..SHARDS as usize {
        let is_silent =
            |three: &[[usize; _]]| three.iter().all(|it: &[usize; SHARDS as usize]| it[shard] == 0);
        assert!(!seconds.windows(3).any(is_silent), "shard {shard} was silent: {seconds:?}");
    }
    assert!(
        afterwards.iter().all(|total| total.abs_diff(totals[1]) < 10),
        "not back to normal: {totals:?}"
    );
    let refusals = sim.refusals(Limit::Requests);
    storm(&mut sim, &[0.4], timeout, new_write);
    assert!(refusals > 0 && sim.refusals(Limit::Requests) == refusals);
    sim.finish();
}

#[test]
fn appends_with_attempts_of_100_ms_are_acknowledged_all_through_a_storm() {
    assert_useful_work_goes_on(ms(100), append_of);
}

#[test]
fn appends_with_attempts_of_a_second_are_acknowledged_all_through_a_storm() {
    assert_useful_work_goes_on(secs(1), append_of);
}

#[test]
fn guarded_writes_with_attempts_of_200_ms_are_acknowledged_all_through_a_storm() {
    assert_useful_work_goes_on(ms(200), guarded_put_of);
}

#[test]
fn attempts_that_are_shorter_than_a_commit_still_get_their_writes_acknowledged() {
    let mut sim = Sim::new(Seed(0), Shape::plain(3, SHARDS).with_checkpoints_of(16 << 20));
    for (a, b) in [(0, 1), (1, 2), (0, 2)] {
        sim.inject(Fault::LongLink(sim.nodes()[a], sim.nodes()[b], ms(70)));
    }
    let seconds = storm(&mut sim, &[1.0; 8], ms(100), append_of);
    let useful: usize = seconds[4..].iter().flatten().sum();
    assert!(useful > 4 * CAPACITY_PER_S * 9 / 10, "{seconds:?}");
    sim.finish();
}

/// Patient writes keep many in flight, so the node never sees what a write takes with no queue.
#[test]
fn a_slow_disk_beside_a_dead_node_is_not_taken_for_overload() {
    tell(Shape::plain(3, SHARDS).with_checkpoints_of(16 << 20), |sim| {
        let [_, slow, dead] = cast(sim, ROOM);
        sim.inject(Fault::SlowDisk(slow, ms(700)));
        sim.inject(Fault::Kill(dead));
        sim.run_for(secs(6));
        for step in 0..1500 {
            let shard = ShardId(step / 2 % SHARDS);
            let (write, client) = (append_of(sim, shard), step % 2);
            if let Some(leader) = sim.leader(shard) {
                sim.send_as_with_timeout(
                    CLIENT + u64::from(client),
                    leader,
                    write,
                    secs(2 + 8 * u64::from(client)),
                );
            }
            sim.run_for(ms(5));
        }
        assert_eq!(sim.refusals(Limit::Requests), 0);
        assert!(sim.take_timely().len() > 1000);
    });
}

#[test]
fn the_retry_of_a_finished_write_is_answered_without_the_log() {
    tell(Shape::plain(3, 2), |sim| {
        let (leader, write) = (sim.leader(ROOM).unwrap(), sim.new_append(ROOM, "once"));
        let first = sim.call(write);
        let proposed = sim.host(leader).unwrap().counters().proposed_bytes;
        for pause in [ms(0), ms(300)] {
            sim.run_for(pause);
            assert_eq!(sim.call(write), first);
        }
        assert_eq!(sim.host(leader).unwrap().counters().proposed_bytes, proposed);
        assert_eq!(sim.read_log(ROOM), ["once"]);
    });
}

#[test]
fn a_retry_joins_its_unfinished_write_and_outlasts_the_first_deadline() {
    tell(Shape::plain(3, 2), |sim| {
        let [leader, followers @ ..] = cast(sim, ROOM);
        append(sim, ROOM, "before");
        let pauses = followers.map(|node| sim.inject(Fault::Pause(node)));
        let (write, later) = (sim.new_append(ROOM, "once"), sim.new_append(ROOM, "later"));
        for write in [write, later] {
            sim.send_as_with_timeout(CLIENT, leader, write, ms(50));
            sim.run_for(ms(100));
        }
        let proposed = sim.host(leader).unwrap().counters().proposed_bytes;
        sim.send_as_with_timeout(CLIENT, leader, write, secs(2));
        sim.run_for(ms(200));
        assert!(!sim.is_acknowledged(write), "it has no majority");
        pauses.iter().for_each(|pause| sim.heal(pause));
        sim.run_for(ms(500));
        assert_eq!(sim.take_timely(), [write]);
        assert_eq!(sim.host(leader).unwrap().counters().proposed_bytes, proposed);
        assert_eq!(sim.read_log(ROOM), ["before", "once", "later"]);
    });
}

#[test]
fn a_retry_that_has_joined_a_write_which_is_then_overwritten_is_not_acknowledged() {
    tell(Shape::plain(3, 2), |sim| {
        let [leader, followers @ ..] = cast(sim, ROOM);
        append(sim, ROOM, "before");
        let cuts =
            followers.map(|node| sim.inject(Fault::Cut(vec![(leader, node), (node, leader)])));
        let write = sim.new_append(ROOM, "lost");
        for _ in 0..2 {
            sim.send_as(CLIENT, leader, write);
            sim.run_for(ms(100));
        }
        assert_eq!(sim.host(leader).unwrap().counters().retries_joined, 1);
        append(sim, ROOM, "after");
        cuts.iter().for_each(|cut| sim.heal(cut));
        sim.wait_until_settled();
        assert!(!sim.is_acknowledged(write));
        assert_eq!(sim.read_log(ROOM), ["before", "after"]);
    });
}

#[test]
#[known_issue("storm-on-narrow-links", fails_with = "useful work collapsed")]
fn a_storm_on_narrow_links_gets_at_least_what_was_served_before_it() {
    let mut sim = Sim::new(Seed(0), Shape::plain(3, SHARDS).with_checkpoints_of(16 << 20));
    sim.nodes().into_iter().for_each(|node| _ = sim.inject(Fault::SlowLink(node, 40_000)));
    let seconds = storm(&mut sim, &[&[0.4; 2][..], &[2.5; 12]].concat(), secs(1), append_of);
    sim.finish();
    let twos = Vec::from_iter(seconds.chunks(2).map(|two| two.iter().flatten().sum::<usize>()));
    assert!(twos.iter().all(|&it| it >= twos[0]), "useful work collapsed: {twos:?}");
}

/// Offers two and a half times the capacity for 8 s, with timeouts of 10 s. Also returns the few writes
/// that another caller sent meanwhile, with timeouts of 100 ms. The two are of so many users.
/// A second user has called each node before the flood.
fn flood_patiently(users: u64) -> (Sim, Vec<WriteNo>) {
    let (shape, apply_time) = (Shape::plain(3, SHARDS), secs(1) / CAPACITY_PER_S as u32);
    let shape = Shape { apply_time, users, ..shape.with_checkpoints_of(16 << 20) };
    let mut sim = Sim::new(Seed(0), shape);
    for shard in (0..SHARDS).map(ShardId).filter(|_| users > 1) {
        let (write, leader) = (append_of(&mut sim, shard), sim.leader(shard).unwrap());
        sim.send_as(CLIENT + 1, leader, write);
    }
    let mut hasty = Vec::new();
    for step in 0..8000 {
        let (shard, is_hasty) = (ShardId(step % SHARDS), step >= 3000 && step % 101 == 0);
        let (client, timeout) = if is_hasty { (CLIENT + 1, ms(100)) } else { (CLIENT, secs(10)) };
        let write = append_of(&mut sim, shard);
        let leader = sim.leader(shard).unwrap_or(sim.map().replicas(shard)[0]);
        sim.send_as_with_timeout(client, leader, write, timeout);
        hasty.extend(is_hasty.then_some(write));
        sim.run_for(ms(1));
    }
    (sim, hasty)
}

#[test]
fn writes_are_taken_as_soon_as_a_flood_with_long_timeouts_ends() {
    flood_patiently(0).0.finish();
    flood_patiently(2).0.finish();
}

#[test]
#[known_issue("patient-callers-win", fails_with = "it was shut out")]
fn a_quiet_caller_with_short_timeouts_is_served_beside_a_flood_with_long_ones() {
    assert_hasty_caller_is_served(0);
}

#[test]
fn a_quiet_user_with_short_timeouts_is_served_beside_another_users_flood_with_long_ones() {
    assert_hasty_caller_is_served(2);
}

fn assert_hasty_caller_is_served(users: u64) {
    let (mut sim, hasty) = flood_patiently(users);
    let served = sim.take_timely().iter().filter(|write| hasty.contains(write)).count();
    // The story above times the backlog that the flood leaves.
    sim.run_for(secs(7));
    assert!(2 * served >= hasty.len(), "it was shut out: {served} of {}", hasty.len());
}

/// A write takes longer here than the hasty caller allows, so no refusal can help that one.
#[test]
fn reads_do_not_keep_writes_out_after_a_flood_beside_a_hasty_caller() {
    let (shape, apply_time) = (Shape::plain(3, SHARDS), secs(1) / CAPACITY_PER_S as u32);
    let shape = Shape { apply_time, cpu_share: 0.9, ..shape.with_checkpoints_of(16 << 20) };
    let mut sim = Sim::new(Seed(0), shape);
    for (a, b) in [(0, 1), (1, 2), (0, 2)] {
        sim.inject(Fault::LongLink(sim.nodes()[a], sim.nodes()[b], ms(30)));
    }
    let mut last_writes = Vec::new();
    for step in 0..12_000 {
        let shard = ShardId(step / 5 % SHARDS);
        let leader = sim.leader(shard).unwrap_or(sim.map().replicas(shard)[0]);
        let query = Query::Get { partition: sim.partition_in(shard), key: "topic".into() };
        sim.ask_as(CLIENT, leader, query);
        let is_flood = step < 3000;
        if is_flood || step % 5 == 0 {
            let write = append_of(&mut sim, shard);
            sim.send_as_with_timeout(CLIENT, leader, write, secs(10));
            last_writes.extend((step >= 9000).then_some(write));
        }
        if step % 101 == 0 {
            let write = append_of(&mut sim, shard);
            sim.send_as_with_timeout(CLIENT + 1, leader, write, ms(100));
        }
        sim.run_for(ms(1));
    }
    sim.run_for(secs(1));
    let served = last_writes.iter().filter(|&&write| sim.is_acknowledged(write)).count();
    // They are not retried, so a change of leader costs a few.
    assert!(
        100 * served >= 95 * last_writes.len(),
        "writes are still refused: {served} were served"
    );
    sim.finish();
}

/// Each write takes over a quarter of its timeout with no write ahead of it, and reads are always in flight.
#[test]
fn reads_do_not_keep_out_writes_whose_own_timeouts_are_short() {
    let shape = Shape { cpu_share: 0.9, ..Shape::plain(3, SHARDS).with_checkpoints_of(16 << 20) };
    let mut sim = Sim::new(Seed(0), shape);
    for (a, b) in [(0, 1), (1, 2), (0, 2)] {
        sim.inject(Fault::LongLink(sim.nodes()[a], sim.nodes()[b], ms(30)));
    }
    let mut last_writes = Vec::new();
    for step in 0..6000 {
        let shard = ShardId(step / 5 % SHARDS);
        let leader = sim.leader(shard).unwrap_or(sim.map().replicas(shard)[0]);
        let query = Query::Get { partition: sim.partition_in(shard), key: "topic".into() };
        sim.ask_as(CLIENT, leader, query);
        if step % 5 == 0 {
            let write = append_of(&mut sim, shard);
            sim.send_as_with_timeout(CLIENT, leader, write, ms(150));
            last_writes.extend((step >= 3000).then_some(write));
        }
        sim.run_for(ms(1));
    }
    sim.run_for(secs(1));
    let served = last_writes.iter().filter(|&&write| sim.is_acknowledged(write)).count();
    assert!(100 * served >= 95 * last_writes.len(), "only {served} writes were served");
    sim.finish();
}
