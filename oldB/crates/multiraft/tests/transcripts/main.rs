//! What nodes say to each other and log, message by message, in the cases that matter most.
//!
//! A change of protocol shows as a diff of the `.txt` files here. To accept one, read it, and run
//! `UPDATE_EXPECT=1 cargo test --release -p flotilla-multiraft --test transcripts`.

mod cluster;

use expect_test::expect_file;
use flotilla_types::Incarnation;

use crate::cluster::Cluster;

#[test]
fn elections() {
    let mut cluster = Cluster::new(1);
    cluster.note("The leader dies, and the next in rank takes over.");
    cluster.kill(1);
    cluster.run_for(3000);
    cluster.note("It returns, deposes nobody, and is handed its leadership back.");
    cluster.restart(1);
    cluster.run_for(6000);
    cluster.note("It is told to stop, and hands over first.");
    cluster.retire(1);
    cluster.run_for(3000);
    expect_file!["elections.txt"].assert_eq(&cluster.transcript());
}

#[test]
fn replication() {
    let mut cluster = Cluster::new(3);
    cluster.note("Writes to three shards arrive together.");
    [0, 1, 2, 0].into_iter().for_each(|shard| cluster.put(1, shard, "a"));
    cluster.run_for(3000);
    cluster.note("A frame to one follower is lost.");
    cluster.lose_next_frame(1, 3);
    cluster.put(1, 0, "b");
    cluster.run_for(5);
    cluster.put(1, 0, "c");
    cluster.run_for(3000);
    cluster.note("One follower is enough.");
    cluster.kill(3);
    cluster.run_for(5);
    [0, 1].into_iter().for_each(|shard| cluster.put(1, shard, "d"));
    cluster.run_for(3000);
    expect_file!["replication.txt"].assert_eq(&cluster.transcript());
}

#[test]
fn reads() {
    let mut cluster = Cluster::new(2);
    cluster.put(1, 0, "a");
    cluster.run_for(3000);
    cluster.note("Reads of two shards arrive together.");
    [0, 1, 0].into_iter().for_each(|shard| cluster.get(1, shard));
    cluster.run_for(100);
    cluster.note("A follower answers no read.");
    cluster.get(2, 0);
    cluster.run_for(100);
    cluster.note("The only confirmation is lost.");
    cluster.kill(3);
    cluster.run_for(3000);
    cluster.lose_next_frame(2, 1);
    cluster.get(1, 0);
    cluster.run_for(3000);
    cluster.note("A leader that is alone answers no read.");
    cluster.get(1, 0);
    cluster.kill(2);
    cluster.run_for(3000);
    expect_file!["reads.txt"].assert_eq(&cluster.transcript());
}

#[test]
fn catch_up() {
    let mut cluster = Cluster::with(2, |config| config.entry_cache_bytes = 0);
    cluster.note("A follower is away for longer than its entries are cached.");
    cluster.kill(3);
    for shard in [0, 1, 0] {
        cluster.put(1, shard, "a");
        cluster.run_for(5);
    }
    cluster.run_for(3000);
    cluster.note("It returns, and is fed from the leader's WAL.");
    cluster.restart(3);
    cluster.run_for(3000);
    expect_file!["catch_up.txt"].assert_eq(&cluster.transcript());
}

#[test]
fn snapshots() {
    let mut cluster = Cluster::new(1);
    cluster.put(1, 0, "a");
    cluster.run_for(3000);
    cluster.note("A follower comes back with an empty disk, and is replaced by way of a learner.");
    cluster.kill(3);
    cluster.start_empty(3, Incarnation(33));
    cluster.run_for(5000);
    expect_file!["snapshots.txt"].assert_eq(&cluster.transcript());
}

#[test]
fn membership() {
    let mut cluster = Cluster::new(1);
    cluster.note("The map moves the shard off its leader.");
    cluster.move_to(4, [2, 3, 4]);
    cluster.run_for(8000);
    expect_file!["membership.txt"].assert_eq(&cluster.transcript());
}
