//! Commands whose addresses lead to two clusters.

use tokio::net::{TcpListener, TcpStream};

use crate::backup::{new_cluster, new_directory};
use crate::harness::{Cluster, PATIENCE, eventually, run};

/// As a balancer that still lists a reused address. Two connections in three go to `other`,
/// once `target` has served one to its end.
async fn balancer(target: &Cluster, other: &Cluster) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (addr, nodes) =
        (listener.local_addr().unwrap(), [target.addr(0), other.addr(0), other.addr(0)]);
    tokio::spawn(async move {
        for (number, node) in nodes.iter().cycle().enumerate() {
            let (mut near, _) = listener.accept().await.unwrap();
            let mut far = TcpStream::connect(node).await.unwrap();
            let carry =
                tokio::spawn(
                    async move { tokio::io::copy_bidirectional(&mut near, &mut far).await },
                );
            if number == 0 {
                carry.await.unwrap().ok();
            }
        }
    });
    addr.to_string()
}

#[tokio::test]
async fn a_restore_sets_its_rules_only_in_the_cluster_that_it_fills() {
    let (_parent, directory) = new_directory();
    let (old, new, live) = tokio::join!(new_cluster(1, 1), new_cluster(1, 1), new_cluster(1, 1));
    old.run("max-age --prefix room/ 3s").await.text();
    old.run("put room topic boats").await.text();
    old.run(&format!("backup {}", directory.display())).await.text();

    let addr = balancer(&new, &live).await;
    run(&format!("restore {} --addr {addr} --timeout {PATIENCE:?}", directory.display()))
        .await
        .text();
    for cluster in [live, new] {
        let is_filled = cluster.client().await.get("room", "topic").await.unwrap().is_some();
        assert_eq!(cluster.admin().max_ages().await.unwrap().rules.len(), usize::from(is_filled));
    }
}

#[tokio::test]
async fn a_command_changes_no_node_of_a_cluster_other_than_the_one_that_it_looked_at() {
    let (meant, live) = tokio::join!(new_cluster(3, 1), new_cluster(3, 1));
    let addr = balancer(&meant, &live).await;
    live.run("drain 1").await.text();
    run(&format!("resume 1 2 3 --addr {addr} --timeout {PATIENCE:?}")).await.text();
    let admin = flotilla_control::Admin::new(vec![live.addr(0)], PATIENCE);
    let latest = admin.latest_max_ages().await.unwrap().map_version;
    eventually("its status is up to date", async || {
        admin.status().await.unwrap().map_version >= latest
    })
    .await;
    assert!(admin.status().await.unwrap().nodes.iter().any(|node| node.state == "drained"));
}

#[tokio::test]
async fn a_caller_with_no_name_changes_nothing_if_one_of_its_addresses_is_another_clusters() {
    let (meant, other) = tokio::join!(new_cluster(3, 1), new_cluster(1, 1));
    let ours = meant.addrs().join(",");
    for addrs in [format!("{},{ours}", other.addr(0)), format!("{ours},{}", other.addr(0))] {
        for command in ["put room topic boats", "max-age --prefix room/ 1s", "drain 1", "status"] {
            run(&format!("{command} --addr {addrs} --timeout {PATIENCE:?}"))
                .await
                .fails(1, "disagree");
        }
    }
    for cluster in [meant, other] {
        assert_eq!(cluster.client().await.get("room", "topic").await, Ok(None));
        assert!(cluster.admin().max_ages().await.unwrap().rules.is_empty());
    }
}
