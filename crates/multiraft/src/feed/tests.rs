//! One session, against an empty shard and a clock that the test moves.

use std::time::Duration;

use flotilla_shard::feed::Position;
use flotilla_shard::{Engine, MemEngine, Shard, Slot};
use flotilla_types::feed::Kind;
use flotilla_types::{Moment, ShardId};

use super::*;
use crate::subscribe::Wish;

struct Rig {
    session: Session,
    now: Moment,
    /// Those that are yet to be answered.
    asks: Vec<(ShardId, Ask)>,
}

impl Rig {
    fn new(shards: u32) -> Rig {
        let settings =
            Settings { prefix: "".into(), awaits_expiry: false, page_bytes: 1 << 10, group: None };
        let mut session = Session::new(settings, Moment(0));
        (0..shards).map(ShardId).for_each(|it| session.add(it, Position::decode(it, &[]).unwrap()));
        Rig { session, now: Moment(0), asks: Vec::new() }
    }

    /// Its one shard is live, and has a change waiting.
    fn with_a_change() -> Rig {
        let mut rig = Rig::new(1);
        rig.run(50);
        rig.confirm();
        rig.run(50);
        assert_eq!(rig.session.take(rig.now).unwrap().live_shards, 1);
        rig.session.on_notices(
            vec![(
                ShardId(0),
                Notice::Changed(
                    Kind::Put.into(),
                    flotilla_shard::feed::Stored { counter: 1, mark: 1 },
                ),
            )],
            usize::MAX,
            rig.now,
        );
        rig
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms / 50 {
            let (mut wishes, mut walks) = (Vec::new(), Vec::new());
            self.now = self.now + Duration::from_millis(50);
            self.session.start(self.now, usize::MAX, &mut wishes, &mut walks);
            for (reading, walk) in walks {
                self.session.on_page(reading, Ok(walk.run().unwrap()), self.now);
            }
            for wish in wishes {
                let Wish::Feed(shard, ask) = wish else { panic!("{wish:?}") };
                self.asks.push((shard, ask));
            }
        }
    }

    fn confirm(&mut self) {
        let (state, view) = (Shard::new(Slot(1)), MemEngine::new().view());
        for (shard, Ask { serial, page }) in self.asks.drain(..) {
            let walk = page.map(|it| state.walk(*it, &Default::default(), &view).unwrap().into());
            let notice = Notice::Confirmed { serial, standing: state.standing(), applied: 1, walk };
            self.session.on_notices(vec![(shard, notice)], usize::MAX, self.now);
        }
    }

    fn take(&mut self) -> usize {
        self.session.take(self.now).map_or(0, |it| it.changes.len())
    }

    fn expect_the_change_only_once_confirmed(&mut self) {
        assert_eq!(self.take(), 0, "another leader may have erased it");
        self.run(50);
        self.confirm();
        assert_eq!(self.take(), 1);
    }
}

#[test]
fn a_change_that_has_waited_long_is_fed_only_once_its_leader_is_confirmed() {
    let mut rig = Rig::with_a_change();
    rig.run(600);
    rig.expect_the_change_only_once_confirmed();
}

#[test]
fn a_leader_that_wakes_from_a_pause_feeds_nothing_on_a_confirmation_from_before() {
    let mut rig = Rig::with_a_change();
    rig.run(2000);
    assert_eq!(rig.asks.len(), 1);
    rig.now = rig.now + Duration::from_millis(1500);
    rig.confirm();
    assert_eq!(rig.take(), 0);
    rig.run(50);
    rig.confirm();
    rig.expect_the_change_only_once_confirmed();
}

#[test]
fn a_feed_that_is_not_read_comes_to_hold_nothing_and_ask_nothing() {
    let mut rig = Rig::with_a_change();
    for _ in 0..13 {
        rig.run(1000);
        rig.confirm();
    }
    rig.run(10_000);
    assert_eq!((rig.session.backlog_bytes(), rig.asks.len()), (0, 0));
}

#[test]
fn shards_that_wait_for_an_election_keep_a_feed_from_no_other() {
    let mut rig = Rig::new(500);
    rig.run(500);
    assert_eq!(rig.asks.len(), 500);
}

#[test]
fn a_consumer_that_has_part_of_its_first_page_is_not_taken_to_have_nothing() {
    let mut rig = Rig::new(1);
    rig.run(50);
    rig.confirm();
    let mut walks = Vec::new();
    rig.session.start(rig.now, usize::MAX, &mut Vec::new(), &mut walks);
    let (reading, walk) = walks.remove(0);
    let mut page = walk.run().unwrap();
    let put = Change { value: vec![7; 1 << 20].into(), ..Change::from(Kind::Put) };
    (0..8).for_each(|_| page.changes.push(&put));
    rig.session.on_page(reading, Ok(page), rig.now);

    let first = rig.session.take(rig.now).unwrap();
    assert_eq!(first.changes.len(), 2);
    assert_eq!(first.positions, [(ShardId(0), vec![0].into())]);
}

#[test]
fn a_page_that_takes_long_to_read_is_not_thrown_away() {
    let (mut rig, mut walks) = (Rig::new(1), Vec::new());
    rig.run(50);
    rig.confirm();
    rig.session.start(rig.now, usize::MAX, &mut Vec::new(), &mut walks);
    let wait = |rig: &mut Rig, seconds| {
        for _ in 0..seconds {
            rig.run(1000);
            rig.confirm();
        }
    };
    wait(&mut rig, 15);
    let (reading, walk) = walks.pop().unwrap();
    rig.session.on_page(reading, Ok(walk.run().unwrap()), rig.now);
    wait(&mut rig, 4);
    assert_eq!(rig.session.take_fell_behind(), 0);
}

#[test]
fn many_shards_that_end_together_are_all_told_of_but_not_in_one_delivery() {
    let mut rig = Rig::new(2000);
    let end = |shard| (ShardId(shard), Notice::Ended(Error::NoQuorum));
    rig.session.on_notices((0..2000).map(end).collect(), usize::MAX, rig.now);
    let told = std::iter::from_fn(|| Some(rig.session.take(rig.now)?.ended.len()));
    assert_eq!(Vec::from_iter(told), [512, 512, 512, 464]);
}
