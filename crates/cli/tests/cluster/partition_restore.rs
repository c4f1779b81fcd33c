//! One partition, restored into a live cluster.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::{LogRange, WallTime};

use crate::backup::{add_large_room, begin, new_cluster, new_directory};
use crate::harness::{Cluster, PATIENCE, eventually, faketime, finish, flotilla, read_all};

#[tokio::test]
async fn a_partition_comes_back_with_its_times_and_edits_and_only_where_nothing_is() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (client, place) = (cluster.client().await, directory.display());
    let mut positions = Vec::new();
    for text in ["trimmed", "erased", "misspelt", "kept"] {
        positions.push(client.append("room", "messages", text).await.unwrap());
    }
    client.put_with_ttl("room", "invitation", "open", Duration::from_secs(3600)).await.unwrap();
    let backup = &format!("backup {place} --incremental");
    for line in [
        "put room topic boats",
        "put room deleted soon",
        "put neighbour key value",
        backup,
        &format!("trim room messages {}", positions[1]),
        &format!("erase room messages {}", positions[1]),
        &format!("replace room messages {} mended", positions[2]),
        "delete room deleted",
        "append room events joined",
        "max-age room typing 1ms",
        backup,
    ] {
        cluster.run(line).await.text();
    }
    let original = read_all(&client, "room").await;
    assert!(original.iter().map(|it| &it.value).eq(["mended", "kept"]));

    let restore =
        async |rest: &str| cluster.run(&format!("restore {place} --json --partition {rest}")).await;
    for was_there in [false, true] {
        assert_eq!(restore("room --as copy").await.json()["already_restored"], was_there);
        assert_eq!(read_all(&client, "copy").await, original);
        let items =
            client.scan_prefix("copy", "").await.unwrap().into_iter().map(|it| [it.key, it.value]);
        assert_eq!(Vec::from_iter(items), [["invitation", "open"], ["topic", "boats"]]);
    }
    assert!(cluster.run("read copy events").await.text().ends_with("\tjoined\n"));
    client.append("copy", "typing", "ada").await.unwrap();
    let has_expired = async || {
        client.read("copy", "typing", LogRange::LATEST, 1).await.unwrap().records.is_empty()
    };
    eventually("the log's own age has come with it", has_expired).await;

    client.append("copy", "messages", "live").await.unwrap();
    for taken in ["room", "copy", "neighbour"] {
        restore(&format!("room --as {taken}")).await.fails(1, "not empty");
    }
    assert_eq!(client.scan_prefix("neighbour", "").await.unwrap().len(), 1);

    cluster.run("drop room").await.text();
    cluster.run(backup).await.text();
    restore("room").await.fails(3, "try an earlier --increment");
    restore("room --increment 1").await.json();
    assert_eq!(read_all(&client, "room").await, original);
}

#[tokio::test]
async fn a_partitions_restore_that_is_killed_and_run_twice_at_once_through_a_failover_adds_each_record_once()
 {
    let (mut cluster, (_parent, directory)) = (new_cluster(3, 1).await, new_directory());
    let client = cluster.client().await;
    add_large_room(&client).await;
    client.put("other", "key", "value").await.unwrap();
    cluster.run(&format!("backup {}", directory.display())).await.text();
    let restore = format!("restore {} --as copy --partition", directory.display());

    let mut first = begin(&cluster, &format!("{restore} large --rate 10KiB"));
    client.follow("copy", "messages", 0).next().await.unwrap();
    first.kill().await.unwrap();
    client.put("other", "key", "the shard still serves").await.unwrap();
    cluster.run(&format!("{restore} other")).await.fails(1, "unfinished restore of something else");

    let reruns = [(); 2].map(|()| begin(&cluster, &format!("{restore} large --rate 1MiB")));
    cluster.kill([cluster.leader_of("copy").await]);
    for rerun in reruns {
        let output = rerun.wait_with_output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    assert!(read_all(&client, "copy").await == read_all(&client, "large").await);
    // Finding the leader wrote this key, in the middle of the restore.
    assert!(client.scan_prefix("copy", "").await.unwrap().iter().map(|it| &it.key).eq(["probe"]));
}

#[tokio::test]
async fn nothing_expires_while_a_partitions_restore_is_unfinished() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let client = cluster.client().await;
    add_large_room(&client).await;
    cluster.run("max-age large messages 10years").await.text();
    cluster.run(&format!("backup {}", directory.display())).await.text();
    cluster.run("max-age --prefix copy 1ms").await.text();
    let restore = format!("restore {} --partition large --as copy", directory.display());

    let mut first = begin(&cluster, &format!("{restore} --rate 10KiB"));
    let has_begun = async || {
        let progress = client.get("copy", "flotilla/restore").await.unwrap();
        progress.is_some_and(|it| !it.value.ends_with(b" 0"))
    };
    eventually("some records are in", has_begun).await;
    first.kill().await.unwrap();
    client.append("copy of nothing", "messages", "brief").await.unwrap();
    eventually("the rule bites", async || read_all(&client, "copy of nothing").await.is_empty())
        .await;
    cluster.run(&restore).await.text();
    assert!(read_all(&client, "copy").await == read_all(&client, "large").await);
}

#[tokio::test]
async fn a_log_keeps_the_age_that_it_was_given_for_its_restore() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (client, place) = (cluster.client().await, directory.display());
    for line in [
        "append room messages kept",
        &format!("backup {place}"),
        "max-age --prefix copy 1ms",
        "max-age copy messages 1000days",
        &format!("restore {place} --partition room --as copy"),
        "append copycat messages brief",
    ] {
        cluster.run(line).await.text();
    }
    eventually("the rule bites", async || read_all(&client, "copycat").await.is_empty()).await;
    assert_eq!(read_all(&client, "copy").await.len(), 1);
}

#[tokio::test]
async fn a_restore_that_a_writer_stops_leaves_an_ordinary_partition() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let client = cluster.client().await;
    add_large_room(&client).await;
    cluster.run(&format!("backup {}", directory.display())).await.text();
    let restore = format!("restore {} --partition large --as copy", directory.display());
    let mut first = begin(&cluster, &format!("{restore} --rate 10KiB"));
    client.follow("copy", "messages", 0).next().await.unwrap();
    first.kill().await.unwrap();

    client.append("copy", "messages", "live").await.unwrap();
    cluster.run(&restore).await.fails(1, "something else has written");
    assert_eq!(client.get("copy", "flotilla/restore").await, Ok(None));
    cluster.run(&restore).await.fails(1, "not empty");
    cluster.run("max-age --prefix copy 1ms").await.text();
    eventually("the rule bites", async || read_all(&client, "copy").await.is_empty()).await;
}

#[tokio::test]
async fn a_restore_that_stops_among_the_keys_puts_again_only_those_that_it_restored() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (client, value) = (cluster.client().await, Bytes::from(vec![0; 300 << 10]));
    for key in ["a", "b", "c", "d"] {
        client.put_with_ttl("room", key, value.clone(), Duration::from_secs(3600)).await.unwrap();
    }
    cluster.run(&format!("backup {}", directory.display())).await.text();
    let restore = format!("restore {} --partition room --as copy", directory.display());
    let version =
        async |key: &'static str| client.get("copy", key).await.unwrap().map(|it| it.version);
    let mut first = begin(&cluster, &format!("{restore} --rate 1KiB"));
    eventually("a key is in", async || version("a").await.is_some()).await;
    first.kill().await.unwrap();

    client.put("copy", "d", value).await.unwrap();
    let live = version("d").await;
    cluster.run(&restore).await.fails(1, "something else has written");
    assert!(version("a").await > live, "it was not put again with its TTL");
    assert_eq!((version("d").await, version("flotilla/restore").await), (live, None));
}

#[tokio::test]
async fn a_log_that_a_mistaken_age_emptied_is_restored_without_that_age() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let client = cluster.client().await;
    let expire = async |room: &'static str| {
        cluster.run(&format!("max-age {room} messages 1ms")).await.text();
        eventually("it is empty", async || read_all(&client, room).await.is_empty()).await;
    };
    client.append("room", "messages", "kept").await.unwrap();
    cluster.run(&format!("backup {}", directory.display())).await.text();
    expire("room").await;
    cluster.run(&format!("restore {} --partition room", directory.display())).await.text();
    client.append("later", "messages", "brief").await.unwrap();
    expire("later").await;
    assert_eq!(read_all(&client, "room").await.len(), 1, "the old age expired it");
}

#[tokio::test]
async fn a_partitions_restore_that_an_earlier_release_left_unfinished_is_not_mixed_with_a_new_one()
{
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let client = cluster.client().await;
    for room in ["room", "copy"] {
        client.put(room, "topic", "boats").await.unwrap();
        client.append_at(room, "messages", "one", WallTime(1000)).await.unwrap();
    }
    client.append("room", "messages", "two").await.unwrap();
    cluster.run(&format!("backup {}", directory.display())).await.text();
    let restore = format!("restore {} --partition room --as copy", directory.display());
    for progress in ["4867678754623060277 2", "4867678754623060277 0 1 5 9"] {
        client.put("copy", "flotilla/restore", progress).await.unwrap();
        cluster.run(&restore).await.fails(1, "or drop the partition");
        assert_eq!(read_all(&client, "copy").await.len(), 1);
    }
    cluster.run("drop copy").await.text();
    cluster.run(&restore).await.text();
    assert_eq!(read_all(&client, "copy").await, read_all(&client, "room").await);
    assert_eq!(client.scan_prefix("copy", "").await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_position_that_was_stored_in_a_partition_skips_nothing_after_its_restore() {
    let (old, new) = tokio::join!(new_cluster(1, 1), new_cluster(1, 1));
    restore_a_stored_position(&old, &new, None).await;
}

#[tokio::test]
async fn a_stored_position_skips_nothing_after_a_restore_into_an_earlier_epoch() {
    let (_parent, directory) = new_directory();
    let (old, new) = tokio::join!(new_cluster(1, 1), new_cluster(1, 1));
    new.run(&format!("backup {}", directory.display())).await.text();
    old.run(&format!("restore {}", directory.display())).await.text();
    restore_a_stored_position(&old, &new, Some("recover --epoch 33 --accept-data-loss")).await;
}

/// If there is `advice`, the restore must first be refused with it.
async fn restore_a_stored_position(old: &Cluster, new: &Cluster, advice: Option<&str>) {
    let (_parent, directory) = new_directory();
    let client = old.client().await;
    for _ in 0..50 {
        client.put("neighbour", "key", "value").await.unwrap();
    }
    let cursor = client.append("room", "messages", "read").await.unwrap();
    client.put("room", "cursor/ada", cursor.to_string()).await.unwrap();
    old.run(&format!("backup {}", directory.display())).await.text();
    let restore = format!("restore {} --partition room", directory.display());
    if let Some(advice) = advice {
        new.run(&restore).await.fails(1, advice);
        assert_eq!(new.client().await.scan_prefix("room", "").await.unwrap(), []);
        new.run(advice).await.text();
    }
    new.run(&restore).await.text();
    let unread = new.client().await.append("room", "messages", "unread").await.unwrap();
    assert!(unread > cursor, "{unread} is not past the stored cursor, {cursor}");
    let records = read_all(&new.client().await, "room").await;
    assert!(records.iter().map(|it| it.position).eq([cursor, unread]));
}

#[tokio::test]
async fn a_log_keeps_a_longer_age_than_the_backup_has_for_it() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (client, place) = (cluster.client().await, directory.display());
    for line in [
        "put room topic boats",
        "max-age room messages 1ms",
        &format!("backup {place}"),
        "max-age copy messages 1000days",
        &format!("restore {place} --partition room --as copy"),
        "append copy messages kept",
        "append room messages brief",
    ] {
        cluster.run(line).await.text();
    }
    eventually("the old age bites", async || read_all(&client, "room").await.is_empty()).await;
    assert_eq!(read_all(&client, "copy").await.len(), 1);
}

#[tokio::test]
async fn a_partition_that_was_backed_up_half_restored_is_not_restored_as_whole() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (client, place) = (cluster.client().await, directory.display());
    client.append("room", "messages", "one").await.unwrap();
    client.put("room", "flotilla/restore", "7 0 1").await.unwrap();
    cluster.run(&format!("backup {place}")).await.text();
    cluster
        .run(&format!("restore {place} --partition room --as copy"))
        .await
        .fails(1, "half restored");
}

#[tokio::test]
async fn a_restore_that_is_running_does_not_undo_a_drop() {
    let (cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (client, place) = (cluster.client().await, directory.display());
    add_large_room(&client).await;
    cluster.run(&format!("backup {place}")).await.text();
    let restore =
        begin(&cluster, &format!("restore {place} --partition large --as copy --rate 200KiB"));
    client.follow("copy", "messages", 0).next().await.unwrap();
    cluster.run("drop copy").await.text();
    // If it had ended by then, the drop has nothing to fear.
    let output = restore.wait_with_output().await.unwrap();
    assert!(read_all(&client, "copy").await.is_empty(), "it came back: {output:?}");
    assert_eq!(client.scan_prefix("copy", "").await.unwrap(), []);
}

#[tokio::test]
async fn a_restore_from_a_machine_whose_clock_is_behind_keeps_the_records_times() {
    let (cluster, (parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (client, place, clock) =
        (cluster.client().await, directory.display(), parent.path().join("clock"));
    client.append_at("room", "messages", "old", WallTime(1000)).await.unwrap();
    client.append("room", "messages", "new").await.unwrap();
    cluster.run(&format!("backup {place}")).await.text();
    faketime::set_offset(&clock, -86_400);
    let mut restore = flotilla(&format!(
        "restore {place} --partition room --as copy --addr {} --timeout {PATIENCE:?}",
        cluster.addr(0)
    ));
    restore.envs(faketime::environment(&clock));
    finish(restore).await.text();
    assert_eq!(read_all(&client, "copy").await, read_all(&client, "room").await);
}

#[tokio::test]
async fn a_restore_that_release_0_4_began_goes_on_unless_it_has_put_a_key_that_is_to_expire() {
    /// What that release's command wrote in the progress key for this room, before the count of steps.
    const HASH: u64 = 8409157216925964135;
    let (cluster, (parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let (client, place) = (cluster.client().await, directory.display());
    for text in ["first", "second"] {
        client.append("room", "messages", text).await.unwrap();
    }
    client.put_with_ttl("room", "invitation", "open", Duration::from_secs(3600)).await.unwrap();
    client.put("room", "topic", "boats").await.unwrap();
    cluster.run(&format!("backup {place}")).await.text();
    let (records, moves) = (read_all(&client, "room").await, parent.path().join("moves"));
    let restore = format!("restore {place} --partition room --new-positions {}", moves.display());

    // The steps are the log's age, two records, two keys and a TTL.
    for (room, steps) in [("early", 2), ("late", 4)] {
        for record in records.iter().take(steps - 1) {
            client.append_at(room, "messages", record.value.clone(), record.time).await.unwrap();
        }
        client.put(room, "flotilla/restore", format!("{HASH} {steps}")).await.unwrap();
    }
    client.put("late", "invitation", "open").await.unwrap();
    cluster.run(&format!("{restore} --as late")).await.fails(1, "release 0.4 began this restore");

    cluster.run(&format!("{restore} --as early")).await.text();
    assert!(read_all(&client, "early").await.iter().map(|it| &it.value).eq(["first", "second"]));
    let keys = client.scan_prefix("early", "").await.unwrap();
    assert!(keys.iter().map(|it| &it.key).eq(["invitation", "topic"]));
}
