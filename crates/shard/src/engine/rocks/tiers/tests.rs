//! Runs the policy against a model of an engine, in which merges take time.

use proptest::prelude::*;

use super::*;

const MIB: u64 = 1 << 20;

/// An engine in which each merge rewrites `bytes_per_tick`, with two threads for deep ones.
#[derive(Default)]
struct Model {
    shelves: Vec<Shelf>,
    /// Each with its inputs and the bytes that it has left.
    merges: Vec<(RangeInclusive<usize>, Vec<Shelf>, u64)>,
    bulk_load: bool,
    rewritten: u64,
    stalls: usize,
    runs_seen: usize,
}

impl Model {
    /// Each checkpoint comes with whether it is part of a bulk load.
    fn run(checkpoints: &[(u64, bool)], bytes_per_tick: u64, room_bytes: u64) -> Model {
        let mut model = Model::default();
        for &(checkpoint, bulk_load) in checkpoints {
            while runs(&model.shelves) >= MOST_RUNS {
                assert!(!model.merges.is_empty(), "a commit would wait for ever");
                model.tick(bytes_per_tick, room_bytes);
                model.stalls += 1;
            }
            if model.shelves.first().is_none_or(|shelf| shelf.level > 0) {
                model.shelves.insert(0, Shelf { level: 0, bytes: 0, files: Vec::new() });
            }
            model.shelves[0].bytes += checkpoint;
            model.shelves[0].files.push(String::new());
            model.runs_seen += runs(&model.shelves);
            model.bulk_load = bulk_load;
            model.start_merges(room_bytes);
            model.tick(bytes_per_tick, room_bytes);
        }
        model
    }

    fn tick(&mut self, bytes_per_tick: u64, room_bytes: u64) {
        self.merges.iter_mut().for_each(|(.., left)| *left = left.saturating_sub(bytes_per_tick));
        for (levels, inputs, _) in self.merges.extract_if(.., |(.., left)| *left == 0) {
            for input in &inputs {
                let shelf = self.shelves.iter_mut().find(|s| s.level == input.level).unwrap();
                shelf.bytes -= input.bytes;
                shelf.files.truncate(shelf.files.len() - input.files.len());
            }
            self.shelves.retain(|shelf| shelf.bytes > 0);
            assert!(!self.shelves.iter().any(|s| s.level > 0 && levels.contains(&s.level)));
            self.shelves.push(Shelf { level: *levels.end(), bytes: bytes(&inputs), files: vec![] });
            self.shelves.sort_by_key(|shelf| shelf.level);
            self.rewritten += bytes(&inputs);
        }
        self.start_merges(room_bytes);
    }

    fn start_merges(&mut self, room_bytes: u64) {
        loop {
            let claims: Vec<_> = self.merges.iter().map(|(levels, ..)| levels.clone()).collect();
            let deep = claims.iter().filter(|claim| *claim.start() > 0).count();
            let tiers =
                Tiers { shelves: &self.shelves, claims: &claims, bulk_load: self.bulk_load };
            let (levels, inputs) = match tiers.plan((deep < 2).then_some(room_bytes)) {
                None => return,
                Some(Plan::PushDown) => (0..=DEEPEST, self.shelves.clone()),
                Some(Plan::Merge { shelves, levels }) => {
                    let inputs = self.shelves[shelves].to_vec();
                    assert!(*levels.start() == 0 || piece_bytes(&inputs) <= room_bytes);
                    (levels, inputs)
                }
            };
            let overlaps =
                |c: &RangeInclusive<usize>| c.start() <= levels.end() && levels.start() <= c.end();
            assert!(!claims.iter().any(overlaps));
            let work = bytes(&inputs);
            self.merges.push((levels, inputs, work));
        }
    }
}

#[test]
fn filling_a_node_without_a_pause_rewrites_each_byte_only_a_few_times() {
    for speed in [1, 2, 3, 4, 5, 20] {
        let model = Model::run(&[(40 * MIB, false); 1000], speed * 40 * MIB, u64::MAX);
        let rewrites = model.rewritten as f64 / bytes(&model.shelves) as f64;
        let (stalls, runs) = (model.stalls, model.runs_seen as f64 / 1000.0);
        println!("speed {speed}: {rewrites:.1} rewrites, {runs:.1} runs, {stalls} stalls");
        assert!(rewrites < 5.5);
    }
}

#[test]
fn a_bulk_load_is_rewritten_less() {
    let rewritten =
        |bulk_load| Model::run(&[(40 * MIB, bulk_load); 200], 80 * MIB, u64::MAX).rewritten;
    assert!(rewritten(true) < rewritten(false));
}

#[test]
fn a_large_run_is_not_rewritten_for_the_sake_of_a_small_old_one() {
    let shelf = |level, bytes| Shelf { level, bytes, files: Vec::new() };
    let shelves = [shelf(61, 2000 * MIB), shelf(DEEPEST, 100 * MIB)];
    assert_eq!(
        Tiers { shelves: &shelves, claims: &[], bulk_load: false }.plan(Some(u64::MAX)),
        None
    );
}

#[test]
fn runs_that_pile_up_over_a_long_push_down_are_merged_without_waiting_for_it() {
    let shelf = |level, bytes| Shelf { level, bytes, files: Vec::new() };
    let mut shelves: Vec<_> = (6..30).step_by(2).map(|level| shelf(level, 200 * MIB)).collect();
    shelves.extend([shelf(30, 2000 * MIB), shelf(DEEPEST, 5000 * MIB)]);
    let plan = Tiers { shelves: &shelves, claims: &[30..=DEEPEST], bulk_load: false }
        .plan(Some(4000 * MIB));
    assert_eq!(plan, Some(Plan::Merge { shelves: 0..12, levels: 6..=28 }));
}

proptest! {
    #[test]
    fn merges_fit_never_collide_and_always_make_room_whatever_arrives(
        sizes in prop::collection::vec((10..28u32).prop_map(|bits| 1 << bits), 1..600),
        bulk_loads in 0..600usize,
        bytes_per_tick in 20 * MIB..500 * MIB,
        room_bytes in 256 * MIB..8192 * MIB,
    ) {
        let checkpoints: Vec<_> = (0..).zip(sizes).map(|(n, size)| (size, n < bulk_loads)).collect();
        Model::run(&checkpoints, bytes_per_tick, room_bytes);
    }
}
