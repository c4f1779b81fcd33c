//! Records' times, and a sample of the improvised runs that also edit, drop, list and expire.

use flotilla_sim::{
    Detail, FIRST_EDITING_SEED, Fault, Seed, Shape, Sim, TimeSource, ms, run_seed, secs,
};
use flotilla_types::{Answer, Record};

use crate::{ROOM, append, cast, tell};

#[test]
fn no_seed_that_edits_breaks_a_promise() {
    const THREADS: u64 = 4;
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let seeds = (first..100).step_by(THREADS as usize).map(|it| FIRST_EDITING_SEED + it);
            scope.spawn(|| seeds.for_each(|seed| _ = run_seed(Seed(seed), Detail::Nothing)));
        }
    });
}

#[test]
fn a_late_retry_that_a_waking_leader_takes_is_dated_by_the_servers_and_not_by_its_id() {
    for pause in [secs(4), secs(70)] {
        tell(Shape::plain(3, 2), |sim| {
            append(sim, ROOM, "before");
            let (late, leader) = (sim.new_append(ROOM, "late"), sim.leader(ROOM).unwrap());
            let pauses =
                Vec::from_iter(sim.nodes().into_iter().map(|it| sim.inject(Fault::Pause(it))));
            sim.run_for(pause);
            sim.send_to(leader, late);
            sim.run_for(secs(1));
            pauses.iter().for_each(|pause| sim.heal(pause));
            sim.call(late).unwrap();

            let Ok(Answer::Log(page)) = sim.read(sim.whole_log(ROOM)) else { panic!("no page") };
            assert!(page.records[1].time - page.records[0].time > pause, "{page:?}");
        });
    }
}

/// Appends, some of them late, while the nodes hear each other ever later and at last one dies.
fn append_behind_long_links(sim: &mut Sim) -> Vec<Record> {
    let [leader, a, b] = cast(sim, ROOM);
    let late = Vec::from_iter((0..80).map(|_| sim.new_append(ROOM, "late")));
    for (step, late) in (1..).zip(late) {
        let long = |(from, to)| Fault::LongLink(from, to, ms(20 * step.min(50)));
        let links = [(leader, a), (leader, b), (a, b)].map(|it| sim.inject(long(it)));
        if step == 60 {
            sim.inject(Fault::Kill(cast(sim, ROOM)[2]));
        }
        for write in [sim.new_append(ROOM, "prompt"), late] {
            sim.send_to(sim.leader(ROOM).unwrap_or(leader), write);
            sim.run_for(ms(100));
        }
        links.iter().for_each(|link| sim.heal(link));
    }
    sim.run_for(secs(5));
    let Ok(Answer::Log(page)) = sim.read(sim.whole_log(ROOM)) else { panic!("no page") };
    assert!(page.records.len() > 80, "only {} were taken", page.records.len());
    page.records
}

#[test]
fn records_times_do_not_fall_when_the_clocks_are_heard_late_even_if_the_leaders_is_behind() {
    for error_ms in [0, -2_000, -86_400_000] {
        tell(Shape::plain(3, 1), |sim| {
            sim.inject(Fault::Clock(sim.leader(ROOM).unwrap(), error_ms));
            for pair in append_behind_long_links(sim).windows(2) {
                assert!(pair[0].time <= pair[1].time, "{pair:?}");
            }
        });
    }
}

#[test]
fn clocks_that_were_put_right_date_records_rightly_though_they_are_heard_late() {
    let shape @ Shape { clock_skew: skew, .. } = Shape::plain(3, 1);
    tell(shape, |sim| {
        let source = TimeSource { nodes: sim.nodes(), clients: true, error_ms: 86_400_000 };
        let ahead = sim.inject(Fault::TimeSource(source));
        sim.run_for(secs(1));
        append(sim, ROOM, "ahead");
        sim.heal(&ahead);
        sim.run_for(secs(1));
        let began = sim.true_time();
        let records = append_behind_long_links(sim);
        assert!(records[0].time > sim.true_time());
        assert!(records[1..].is_sorted_by_key(|it| it.time));
        let right = began - skew..sim.true_time() + skew;
        records[1..].iter().for_each(|it| assert!(right.contains(&it.time), "{it:?}"));
    });
}
