//! The last step of a restore is answered only once a majority of the shard has passed it.

use std::fs;

use flotilla_proto::v1::backup_client::BackupClient;
use flotilla_proto::v1::import_request::{Awaited, Step};
use flotilla_proto::v1::{ImportReply, ImportRequest};

use crate::backup::{add_large_room, new_cluster, new_directory};
use crate::harness::{Cluster, eventually};

async fn ask(cluster: &Cluster, node: usize, backup: u64, step: Step) -> Option<ImportReply> {
    let mut node = BackupClient::connect(format!("http://{}", cluster.addr(node))).await.ok()?;
    let request = ImportRequest { shard: 0, backup, step: Some(step), epoch: 32 };
    Some(node.import(request).await.ok()?.into_inner())
}

#[tokio::test]
async fn a_replica_that_is_asked_to_await_the_end_of_a_restore_does_not_answer_before_it() {
    let cluster = new_cluster(1, 1).await;
    let take = async |step| ask(&cluster, 0, 1, step).await;
    let await_finish = || Step::Count(Awaited::Finish.into());
    eventually("the shard is claimed", async || take(Step::Claim(true)).await.is_some()).await;
    assert_eq!(take(await_finish()).await, None);

    eventually("the restore ends", async || take(Step::Finish(0)).await.is_some()).await;
    assert!(take(await_finish()).await.unwrap().finished);
}

/// A replica that missed the chunks helps to commit entries long before its refill has ended.
#[tokio::test]
async fn the_end_of_a_restore_is_not_answered_while_only_the_leader_is_known_to_have_finished() {
    let (old, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    add_large_room(&old.client().await).await;
    old.run(&format!("backup {}", directory.display())).await.text();
    let manifest = fs::read(directory.join("manifest")).unwrap();
    let backup = u64::from_le_bytes(*manifest[9..].first_chunk().unwrap());

    let mut new = Cluster::stopped(3, "catch_up_rate = \"512KiB\"");
    new.found(3, 1).await;
    new.await_whole().await;
    let leader = new.admin().locate("large".into()).await.unwrap().leader.unwrap() as usize - 1;
    let [finished, late] = [1, 2].map(|after| (leader + after) % 3);
    new.kill([late]);
    new.run(&format!("restore {}", directory.display())).await.text();
    new.kill([finished]);
    new.restart(late);

    // As if the first answer had been lost.
    let is_answered = async || ask(&new, leader, backup, Step::Finish(0)).await.is_some();
    eventually("the finish is answered again", is_answered).await;
    let held = ask(&new, late, backup, Step::Count(Awaited::Unspecified.into())).await;
    assert!(held.is_some_and(|it| it.finished), "the only other live replica holds {held:?}");
}
