//! A safeguard that the operator has named works or stops the node, and the machine's id stays on the machine.

use std::fs;

use crate::harness::{Cluster, eventually};

#[tokio::test]
async fn a_named_vmclock_that_gives_no_protection_stops_the_node() {
    let mut cluster = Cluster::stopped(1, "");
    for (start, complaint) in [(b"NONE", "it is not a VMClock"), (b"VCLK", "no generation counter")]
    {
        fs::write(cluster.vmclock_file(0), [&start[..], &[0; 4092]].concat()).unwrap();
        cluster.try_node(0, 0).await.fails(1, complaint);
    }
    cluster.set_env("FLOTILLA_VMCLOCK", "absent");
    cluster.try_node(0, 0).await.fails(1, "cannot use absent as a VMClock");
}

#[tokio::test]
async fn a_named_folder_that_cannot_do_its_job_stops_the_node() {
    for (variable, folder, complaint) in [
        ("RUNTIME_DIRECTORY", "on-the-disk", "it is not on a tmpfs"),
        ("CACHE_DIRECTORY", "config.toml", "cannot keep the record"),
        ("CACHE_DIRECTORY", "node-0/cache", "inside the data directory"),
    ] {
        let mut cluster = Cluster::stopped(1, "");
        cluster.set_env(variable, folder);
        cluster.try_node(0, 0).await.fails(1, complaint);
    }
    let cluster = Cluster::stopped(1, "stamp_dir = 'node-0/stamps'");
    cluster.try_node(0, 0).await.fails(1, "inside the data directory");
    cluster.configure(&format!("stamp_dir = {:?}", cluster.runtime_dir(1)));
    cluster.try_node(0, 0).await.fails(1, "is on a tmpfs");
}

#[tokio::test]
async fn a_node_whose_cache_directory_breaks_while_it_runs_says_so_and_serves() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    let folder = cluster.data_dir(0).with_extension("cache");
    let has_record = async || {
        let mut files =
            fs::read_dir(&folder).unwrap().flat_map(|it| fs::read_dir(it.unwrap().path()));
        files.any(|mut it| {
            it.any(|it| it.unwrap().path().extension().is_some_and(|it| it == "cluster"))
        })
    };
    eventually("it has recorded its cluster", has_record).await;
    fs::rename(&folder, folder.with_extension("gone")).unwrap();
    fs::write(&folder, "a file").unwrap();
    eventually("it says so", async || cluster.log_text(0).contains("cannot record the cluster's"))
        .await;
    cluster.run("put lobby topic news").await.text();
}

#[tokio::test]
async fn a_rack_that_would_not_be_used_stops_the_node_and_harms_nothing() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.set_flags(0, "--rack a");
    cluster.found(1, 1).await;
    cluster.run("put lobby topic news").await.text();
    cluster.kill([0]);
    cluster.set_flags(0, "--rack b");
    cluster.try_node(0, 0).await.fails(1, "joined with the rack \"a\"");
    cluster.set_flags(0, "--rack a");
    cluster.restart(0);
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

#[tokio::test]
async fn status_shows_which_nodes_have_each_safeguard() {
    let mut cluster = Cluster::stopped(3, "stamp_dir = 'stamps'");
    cluster.set_vm_generation(1, 7);
    cluster.found(3, 1).await;
    let status = cluster.run("status").await.text();
    let line = "of 3 nodes: a stamp in memory on all; stamp_dir on all; VMClock on only [2]";
    assert!(status.contains(line), "{status}");
    let nodes = cluster.run("status --json").await.json()["nodes"].take();
    assert_eq!([0, 1].map(|node| nodes[node]["safeguards"]["vmclock"] == true), [false, true]);
    assert!(cluster.log_text(0).contains("stamp_dir is on the data directory's file system"));
}

#[tokio::test]
async fn another_machines_id_is_neither_told_to_an_admin_nor_left_on_the_disk() {
    const ID: &str = "5f1b2c3d4e5f60718293a4b5c6d7e8f9";
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    cluster.cut_power([0]);
    let list = cluster.data_dir(0).join("stamp-places");
    let as_release_0_3_left_it = format!("{ID} /dev/shm/flotilla-0/its.stamp\n");
    fs::write(&list, flotilla_disk::with_checksum(as_release_0_3_left_it.as_bytes())).unwrap();
    cluster.restart(0);
    eventually("it waits", async || cluster.status().await.nodes[0].waits_for == [1]).await;
    let vouch = cluster.run("vouch 1 --yes").await;
    assert!(vouch.stderr.contains("its.stamp") && !vouch.stderr.contains(ID), "{vouch:?}");
    let stored = String::from_utf8_lossy(&fs::read(&list).unwrap()).into_owned();
    assert!(stored.contains("its.stamp") && !stored.contains(ID), "{stored}");
}
