//! The arena of huge pages in which a node with many replicas keeps its heap.

use std::fs::read_to_string;

use crate::harness::{Cluster, Load, eventually};

const CONFIG: &str = "memory = '2 GiB'";
const ARENA_MIB: u64 = 512;

fn read_of_first_node(cluster: &Cluster, file: &str) -> String {
    read_to_string(format!("/proc/{}/{file}", cluster.pid(0).as_raw_pid())).unwrap()
}

fn number_after(name: &str, text: &str) -> u64 {
    text.split_once(name).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

/// How much of it is resident, if there is one.
fn arena_mib(cluster: &Cluster) -> Option<u64> {
    let mappings = read_of_first_node(cluster, "smaps");
    let arena = mappings
        .split("\nSize:")
        .skip(1)
        .find(|mapping| number_after("", mapping) == ARENA_MIB << 10 && mapping.contains(" hg"))?;
    Some(number_after("Rss:", arena) >> 10)
}

fn takes_huge_pages(cluster: &Cluster) -> bool {
    number_after("THP_enabled:", &read_of_first_node(cluster, "status")) == 1
}

#[tokio::test]
async fn a_large_node_takes_all_its_huge_pages_only_once_it_is_busy_and_none_afterwards() {
    let mut cluster = Cluster::stopped(3, CONFIG);
    cluster.found(3, 16_000).await;
    let idle_mib = arena_mib(&cluster).expect("an arena");
    assert!((16..ARENA_MIB / 2).contains(&idle_mib), "{idle_mib} MiB of the arena are resident");

    let load = Load::start(&cluster, 64 << 10).await;
    eventually("it takes no more huge pages", async || !takes_huge_pages(&cluster)).await;
    load.stop().await;
    assert_eq!(arena_mib(&cluster), Some(ARENA_MIB));
}

#[tokio::test]
async fn a_small_node_has_no_arena_and_takes_no_huge_pages() {
    let cluster = Cluster::with_config(CONFIG).await;
    assert_eq!((arena_mib(&cluster), takes_huge_pages(&cluster)), (None, false));
}
