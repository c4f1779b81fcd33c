//! The upgrade from the real releases 0.4 and 0.3, whose binaries `make check-upgrade` builds.
//!
//! Beside the rooms' load, both releases' commands and gateways are used at every step, as a fleet of them would be.

use std::path::Path;

use flotilla_client::{Condition, Error};
use tokio::process::Command;

use crate::backup::{new_cluster, new_directory};
use crate::fan_out::deliver_through;
use crate::gateway::Gateway;
use crate::harness::{Cluster, eventually, finish};
use crate::rolling_upgrade::roll_forward_back_and_forward;

const TEXT: &str = "content-type: text/plain";

/// Each release goes on from what the other has left.
async fn run_by_turns(cluster: &Cluster, step: usize, line: &str) -> String {
    match step % 2 {
        0 => cluster.run_predecessor(line).await.text(),
        _ => cluster.run(line).await.text(),
    }
}

async fn use_a_feed(cluster: &Cluster, step: usize, cursor: &Path) {
    run_by_turns(cluster, step + 1, &format!("append fed steps step-{step}")).await;
    let line = format!("changes --once --prefix fed --cursor {}", cursor.display());
    let changes = run_by_turns(cluster, step, &line).await;
    let steps = Vec::from_iter(changes.lines().filter_map(|it| Some(it.split_once("step-")?.1)));
    assert_eq!(steps, [step.to_string()], "{changes}");
}

/// One gateway writes, and the other reads on from the offset of the step before.
async fn use_streams(cluster: &Cluster, step: usize, offset: &mut String) {
    let mut gateways =
        [Gateway::of_the_last_release(cluster).await, Gateway::start(cluster, "").await];
    gateways.rotate_left(step % 2);
    let ([writer, reader], body) = (&gateways, step.to_string());
    assert!(writer.send("PUT stream/lasting", &[TEXT, "stream-ttl: 3600"], "").await.status < 300);
    let producer = [TEXT, "producer-id: p", "producer-epoch: 0", &format!("producer-seq: {step}")];
    writer.send("POST stream/lasting", &producer, &body).await.is(200);
    reader.send("POST stream/lasting", &producer, &body).await.is(204);
    let page = reader.get(&format!("stream/lasting?offset={offset}")).await.is(200);
    assert_eq!(page.body, body);
    *offset = page.offset();

    writer.send("PUT stream/brief", &[TEXT, "stream-ttl: 1"], "a").await.is(201);
    let has_expired = async || reader.send("HEAD stream/brief", &[], "").await.status == 404;
    eventually("the brief stream has expired", has_expired).await;
}

/// Whichever release takes the call, and whichever leads, the guard is refused and never ignored.
#[tokio::test]
#[ignore = "`make check-upgrade` runs it"]
async fn no_node_ignores_a_guard_on_a_number_beside_release_0_3() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.nodes().for_each(|node| cluster.set_predecessor(node, true));
    cluster.restart_all();
    cluster.run_predecessor("init --shards 8 --nodes 3").await.text();
    cluster.await_whole().await;
    let members = Vec::from_iter((0..16).map(|it| format!("user/{it}")));
    for replaced in cluster.nodes() {
        cluster.stop(replaced).await;
        cluster.set_predecessor(replaced, false);
        cluster.restart(replaced);
        cluster.await_whole().await;
        let client = cluster.client().await;
        for member in &members {
            for node in cluster.nodes() {
                let is_refused = async || {
                    let error = deliver_through(&cluster, node, member, 5).await.unwrap_err();
                    ["finalized upgrade", "has no kind"]
                        .iter()
                        .any(|it| error.message().contains(it))
                };
                eventually("the guard is refused", is_refused).await;
            }
            let put = client.put_if(member.clone(), "at/room", "5", Condition::Below(5)).await;
            assert!(matches!(put, Err(Error::Invalid(_))), "{put:?}");
            assert_eq!(client.get(member.clone(), "at/room").await, Ok(None));
        }
    }
    cluster.run("upgrade --finalize").await.text();
    for node in cluster.nodes() {
        deliver_through(&cluster, node, &members[node], 5).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "`make check-upgrade` runs it"]
async fn a_loaded_cluster_goes_forward_back_and_forward_again_and_is_finalized() {
    let mut cluster = Cluster::stopped(3, "scrub_interval = '1s'");
    cluster.nodes().for_each(|node| cluster.set_predecessor(node, true));
    cluster.restart_all();
    // An older `init` founds the cluster in its own format, as if the last upgrade had never been finalized.
    let mut init =
        Command::new(std::env::var_os("FLOTILLA_FOUNDER").expect("run `make check-upgrade`"));
    init.args(["init", "--shards", "8", "--nodes", "3", "--addr", &cluster.addrs().join(",")]);
    finish(init).await.text();
    cluster.await_whole().await;
    let from = cluster.status().await.format.into();
    assert!(from < 8);

    let (_parent, backup) = new_directory();
    let increment = format!("backup {} --incremental", backup.display());
    let (cursor, mut offset, mut step) = (backup.with_file_name("cursor"), "-1".into(), 0);
    let after_step = async |cluster: &Cluster| {
        use_a_feed(cluster, step, &cursor).await;
        use_streams(cluster, step, &mut offset).await;
        // The last step is odd, and only this release can back up a cluster that has been finalized.
        run_by_turns(cluster, step, &increment).await;
        step += 1;
    };
    let set_new =
        |cluster: &mut Cluster, node, is_new: bool| cluster.set_predecessor(node, !is_new);
    roll_forward_back_and_forward(&mut cluster, (from, 8), set_new, after_step).await;

    let restored = new_cluster(1, 8).await;
    restored.run(&format!("restore {}", backup.display())).await.text();
    let stream = Gateway::start(&restored, "").await.get("stream/lasting").await.is(200);
    assert_eq!(stream.body, "0123456789");
    assert_eq!(restored.run("read fed steps").await.text().lines().count(), 10);

    cluster.stop(0).await;
    cluster.set_predecessor(0, true);
    cluster.try_node(0, 0).await.fails(1, "it has format 8");
}
