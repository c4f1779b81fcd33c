//! A scan does not pass over keys that were dropped, even before compaction has removed them.

use std::sync::Arc;

use flotilla_disk::SimDisk;
use flotilla_shard::{Read, RunsEngine, RunsOptions};
use flotilla_types::{Answer, Mutation, Query};

use crate::batches::run_together;
use crate::replica::*;

fn replica() -> Replica<RunsEngine> {
    let mut options = RunsOptions { threads: 0, ..RunsOptions::new(1 << 20) };
    options.store.families.iter_mut().for_each(|family| family.compressed = false);
    Replica::new(RunsEngine::open(Arc::new(SimDisk::new(0)), "state", options).unwrap())
}

fn put_many(replica: &mut Replica<RunsEngine>) {
    (0..5000).for_each(|key| _ = replica.write(put(format!("b/{key}"), 200)));
}

fn assert_finds_cheaply(
    replica: &Replica<RunsEngine>,
    [start, end]: [&'static str; 2],
    keys: &[&str],
) {
    let scan =
        Query::Scan { partition: ROOM, start: start.into(), end: Some(end.into()), limit: 9 };
    let Ok(Read::Deferred(lookup)) = replica.shard.read(scan, &replica.view) else { panic!() };
    let (mut finished, disk) = run_together(vec![((), lookup)]);
    let Ok(Answer::Scan(page)) = finished.remove(0).1.map(Answer::from) else { panic!() };
    assert_eq!(Vec::from_iter(page.items.iter().map(|it| it.key.clone())), keys);
    // An index and a block, on each side of the gap and in the new run.
    assert!(disk.reads <= 6, "{disk:?}");
}

#[test]
fn a_scan_reads_none_of_many_keys_that_were_dropped() {
    for were_stored in [true, false] {
        let mut replica = replica();
        ["a", "c"].into_iter().for_each(|key| _ = replica.write(put(key, 1)));
        put_many(&mut replica);
        if were_stored {
            replica.checkpoint();
        }
        replica.write(Mutation::DropKeys { prefix: "b/".into() });
        replica.write(put("b/7", 1));
        assert_finds_cheaply(&replica, ["b/", "b0"], &["b/7"]);
        replica.reload();
        assert_finds_cheaply(&replica, ["a", "z"], &["a", "b/7", "c"]);
    }
}
