//! The change feed, as the command, the Rust client and a plain stub see it.

use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use flotilla_client::feed::{Change, Mirror, Mirrored};
use flotilla_client::{Changes, Client, FeedCursor, FeedOptions, LogRange};
use flotilla_proto::v1::feed_client::FeedClient;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::{MAX_MESSAGE_BYTES, error_from_status, v1};
use flotilla_types::{Error, Token};
use futures::{StreamExt, stream};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tonic::{Code, Status, Streaming};

use crate::backup::new_cluster;
use crate::greedy::{MEMORY, endpoint};
use crate::harness::{Cluster, PATIENCE, eventually, flotilla};

const ROOMS: usize = 40;

fn room(number: usize) -> Bytes {
    format!("room-{}", number % ROOMS).into()
}

/// What reads say of the rooms.
async fn truth(client: &Client) -> Mirror {
    let mut mirror = Mirror::default();
    for room in (0..ROOMS).map(room) {
        let (mut mirrored, mut from) = (Mirrored::default(), Some(0));
        let items = client.scan_prefix(room.clone(), "").await.unwrap();
        mirrored.keys.extend(items.into_iter().map(|it| (it.key, (it.version, it.value))));
        while let Some(position) = from {
            let page = client.read(room.clone(), "log", LogRange::From(position), 0).await.unwrap();
            from = page.records.last().map(|it| it.position + 1);
            let records = page.records.into_iter();
            mirrored
                .records
                .extend(records.map(|it| (("log".into(), it.position), (it.time, it.value))));
        }
        if mirrored != Mirrored::default() {
            mirror.partitions.insert((Token::of(&room), room), mirrored);
        }
    }
    mirror
}

/// Makes changes of every kind.
async fn churn(client: &Client, round: usize) {
    let rooms = stream::iter(0..ROOMS).for_each_concurrent(None, async |number| {
        let (room, text) = (|| room(number), format!("round {round}"));
        let position = client.append(room(), "log", text.clone()).await.unwrap();
        client.put(room(), format!("key-{round}"), text).await.unwrap();
        match (number + round * 3) % 10 {
            0 => client.erase(room(), "log", position).await.map(drop),
            1 => client.replace(room(), "log", position, "new").await.map(drop),
            2 => client.trim(room(), "log", position).await.map(drop),
            3 => client.delete(room(), "key-0").await.map(drop),
            4 => client.drop_keys(room(), "key-").await.map(drop),
            5 => client.drop_log(room(), "log").await.map(drop),
            6 => client.drop_partition(room()).await.map(drop),
            7 => {
                client.put_with_ttl(room(), "lease", "", Duration::from_millis(300)).await.map(drop)
            }
            _ => Ok(()),
        }
        .unwrap();
    });
    rooms.await;
}

/// A call as a generated stub has it. Its window is small, so that little is on its way when it stops reading.
pub struct Plain {
    replies: Streaming<v1::ChangesReply>,
}

impl Plain {
    pub async fn open(
        cluster: &Cluster,
        node: usize,
        request: v1::ChangesRequest,
    ) -> Result<Plain, Status> {
        let channel =
            endpoint(cluster, node).initial_stream_window_size(1 << 16).connect().await.unwrap();
        let mut stub = FeedClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        Ok(Plain { replies: stub.changes(request).await?.into_inner() })
    }
}

pub trait Feed {
    /// With the number of shards that are behind.
    async fn batch(&mut self) -> (Vec<Change>, u32);

    async fn apply_until(&mut self, mirror: &mut Mirror, is_done: impl Fn(&Mirror) -> bool) {
        let all = async {
            loop {
                let (changes, shards_behind) = self.batch().await;
                changes.into_iter().for_each(|it| mirror.apply(it));
                if shards_behind == 0 && is_done(mirror) {
                    return;
                }
            }
        };
        timeout(PATIENCE, all).await.expect("the copy never became exact");
    }
}

impl Feed for Plain {
    async fn batch(&mut self) -> (Vec<Change>, u32) {
        let reply = self.replies.message().await.unwrap().unwrap();
        (
            reply.changes.into_iter().map(|it| it.into_change().unwrap()).collect(),
            reply.shards_behind,
        )
    }
}

impl Feed for Changes {
    async fn batch(&mut self) -> (Vec<Change>, u32) {
        self.next().await.map(|it| (it.changes, it.shards_behind)).unwrap()
    }
}

#[tokio::test]
async fn feeds_end_with_exact_copies_though_one_node_is_killed_and_another_paused() {
    let mut cluster = Cluster::start().await;
    let client = cluster.client().await;
    churn(&client, 0).await;
    let mut direct = client.changes(FeedOptions::default());
    let mut plain = Plain::open(&cluster, 2, Default::default()).await.unwrap();
    let [mut of_direct, mut of_plain, mut of_slices] = [(); 3].map(|()| Mirror::default());
    let mut cursors = Vec::new();
    for round in 1..=3 {
        match round {
            2 => cluster.kill([0]),
            3 => {
                cluster.restart(0);
                cluster.await_whole().await;
                cluster.signal(1, Signal::STOP);
            }
            _ => {}
        }
        churn(&client, round).await;
        let has_no_lease =
            |it: Mirror| it.partitions.values().all(|it| !it.keys.contains_key(&b"lease"[..]));
        eventually("the leases expire", async || has_no_lease(truth(&client).await)).await;
        let truth = truth(&client).await;
        direct.apply_until(&mut of_direct, |it| *it == truth).await;
        plain.apply_until(&mut of_plain, |it| *it == truth).await;

        // Another number of consumers each time, from the joined cursors of those before.
        let joined = FeedCursor::from_bytes(std::mem::take(&mut cursors)).unwrap();
        for slice in (0..round).map(|index| format!("{index}/{round}").parse().unwrap()) {
            let wanted = FeedOptions {
                cursor: Some(joined.clone()),
                slice,
                awaits_expiry: true,
                ..Default::default()
            };
            let mut feed = client.changes(wanted);
            feed.apply_until(&mut of_slices, |_| true).await;
            cursors.extend(feed.cursor().to_bytes());
        }
        assert_eq!(of_slices, truth, "it was called caught up too soon");
    }
    drop((direct, plain));
    eventually("the feeds are let go", async || cluster.metric(0, "flotilla_feeds").await == 0)
        .await;
}

#[tokio::test]
async fn a_consumer_that_stops_reading_falls_behind_and_is_then_sent_nothing_that_was_erased() {
    let cluster = Cluster::start().await;
    let (client, mut mirror) = (cluster.client().await, Mirror::default());
    let mut plain = Plain::open(&cluster, 0, Default::default()).await.unwrap();
    plain.apply_until(&mut mirror, |_| true).await;
    // This fills the connection. Each leader's next reply waits at the node that forwards, and the rest at the leader.
    client.append(room(0), "log", vec![7; 1 << 20]).await.unwrap();
    sleep(Duration::from_millis(300)).await;
    let mut secrets = Vec::new();
    for room in (0..ROOMS).map(room) {
        secrets.push((client.append(room.clone(), "log", "secret").await.unwrap(), room));
    }
    for (position, room) in secrets {
        match position % 2 {
            0 => client.erase(room, "log", position).await.unwrap(),
            _ => client.replace(room, "log", position, "public").await.unwrap(),
        };
    }
    let leader = cluster.leader_of("room-0").await;
    eventually("a leader throws changes away", async || {
        for _ in 0..20 {
            client.append(room(0), "log", vec![7; 200_000]).await.unwrap();
        }
        cluster.metric(leader, "flotilla_feed_fell_behind_total").await > 0
    })
    .await;
    sleep(Duration::from_secs(1)).await;

    let truth = truth(&client).await;
    while mirror != truth {
        for change in timeout(PATIENCE, plain.batch()).await.unwrap().0 {
            assert_ne!(change.value, "secret");
            mirror.apply(change);
        }
    }
}

#[tokio::test]
async fn the_command_goes_on_from_its_cursor_and_refuses_one_that_would_skip() {
    let (cluster, folder) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let file = folder.path().join("cursor");
    let changes = async |flags: &str| {
        cluster.run(&format!("changes --once --cursor {} {flags}", file.display())).await
    };
    for line in ["put chat/a topic fish", "append chat/a log hello", "put mail/a topic post"] {
        cluster.run(line).await.text();
    }
    let first = changes("--prefix chat/").await.text();
    assert_eq!(first.trim_end(), "put\tchat/a\ttopic\t1\tfish\nrecord\tchat/a\tlog\t2\thello");
    assert_eq!(changes("--prefix chat/").await.text(), "");

    for line in ["delete chat/a topic", "replace chat/a log 2 bye"] {
        cluster.run(line).await.text();
    }
    let second = changes("--prefix chat/ --json").await.text();
    let [kept, replaced] =
        &Vec::from_iter(second.lines().map(|it| it.parse::<Value>().unwrap()))[..]
    else {
        panic!("{second}")
    };
    assert_eq!(
        (&kept["kind"], &kept["versions"]),
        (&"keys_kept".into(), &Value::Array(Vec::new()))
    );
    let fields =
        ["kind", "partition", "name", "position", "value"].map(|it| replaced[it].to_string());
    assert_eq!(fields.join(" "), r#""replaced" "chat/a" "log" 2 "bye""#);

    changes("--json").await.fails(1, "the cursor is for the prefix \"chat/\"");
    let saved = FeedCursor::from_bytes(std::fs::read(&file).unwrap()).unwrap();
    let foreign = FeedCursor { cluster_id: saved.cluster_id ^ 1, ..saved.clone() };
    let garbled = saved.with_shards([(0, "nonsense".into())].into());
    for (cursor, slice) in [(foreign, 0), (garbled, 0), (saved, 1)] {
        let request = v1::ChangesRequest {
            cursor: Some(cursor),
            prefix: "chat/".into(),
            slice,
            ..Default::default()
        };
        let refusal = async {
            let mut plain = Plain::open(&cluster, 0, request).await?;
            while plain.replies.message().await?.is_some_and(|it| it.shards_behind > 0) {}
            Ok::<_, Status>(())
        };
        assert_eq!(refusal.await.unwrap_err().code(), Code::InvalidArgument);
    }
    std::fs::write(&file, "my notes\n").unwrap();
    changes("--json").await.fails(1, "not one that a feed returned");
    assert_eq!(std::fs::read(&file).unwrap(), b"my notes\n");
}

#[tokio::test]
async fn as_many_feeds_as_a_node_takes_hold_back_no_writer_though_none_is_read() {
    let cluster = Cluster::with_config(MEMORY).await;
    let client = cluster.client().await;
    for room in (0..ROOMS).map(room) {
        client.append(room, "log", vec![7; 1 << 20]).await.unwrap();
    }
    let opened = (0..300).map(|number| Plain::open(&cluster, number % 3, Default::default()));
    let unread = Vec::from_iter(futures::future::join_all(opened).await.into_iter().flatten());
    assert!((30..300).contains(&unread.len()), "{} were taken", unread.len());
    // A plain stub does not retry, so any refusal shows.
    let channel = endpoint(&cluster, cluster.leader_of("room-0").await).connect().await.unwrap();
    for _ in 0..20 {
        let (partition, record) = (room(0), vec![7; 1 << 20].into());
        let append = v1::AppendRequest { partition, record, ..Default::default() };
        StoreClient::new(channel.clone()).append(append).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    for node in cluster.nodes() {
        assert!(cluster.peak_memory_bytes(node) < 512 << 20, "{}", cluster.peak_memory_bytes(node));
    }
}

/// Leads to the first node, and spoils each address that it advertises.
pub async fn balancer(cluster: &Cluster) -> String {
    let (listener, addrs) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.addrs());
    let own = listener.local_addr().unwrap().to_string();
    let relay = async |client: TcpStream, addrs: Vec<String>| {
        let ((mut requests, mut to_client), (mut replies, mut to_node)) =
            (client.into_split(), TcpStream::connect(&addrs[0]).await?.into_split());
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_node).await });
        let mut bytes = Vec::with_capacity(1 << 16);
        while replies.read_buf(&mut bytes).await? > 0 {
            for at in 0..bytes.len() {
                if addrs.iter().any(|addr| bytes[at..].starts_with(addr.as_bytes())) {
                    bytes[at] = b' ';
                }
            }
            to_client.write_all(&bytes).await?;
            bytes.clear();
        }
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, addrs.clone()));
        }
    });
    own
}

#[tokio::test]
async fn a_feed_that_can_reach_only_a_balancer_goes_through_it() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    for room in (0..ROOMS).map(room) {
        client.append(room, "log", "hello").await.unwrap();
    }
    let (addr, truth) = (balancer(&cluster).await, truth(&client).await);
    let outside = Client::connect(&[addr], Default::default()).await.unwrap();
    outside
        .changes(FeedOptions::default())
        .apply_until(&mut Mirror::default(), |it| *it == truth)
        .await;
}

#[tokio::test]
async fn a_cursor_that_was_saved_before_any_shard_was_served_keeps_nothing_that_is_deleted() {
    let cluster = Cluster::start().await;
    let (client, mut mirror) = (cluster.client().await, Mirror::default());
    client.put(room(0), "member/eve", "yes").await.unwrap();
    let mut feed = client.changes(FeedOptions::default());
    let cursor = FeedCursor::from_bytes(feed.cursor().to_bytes()).ok();
    feed.apply_until(&mut mirror, |it| it.partitions.len() == 1).await;
    client.delete(room(0), "member/eve").await.unwrap();

    let (mut of_direct, mut of_plain) = (mirror.clone(), mirror);
    let mut direct = client.changes(FeedOptions { cursor: cursor.clone(), ..Default::default() });
    direct.apply_until(&mut of_direct, |_| true).await;
    let request = v1::ChangesRequest { cursor, ..Default::default() };
    Plain::open(&cluster, 0, request).await.unwrap().apply_until(&mut of_plain, |_| true).await;
    assert_eq!((of_direct, of_plain), Default::default());
}

#[tokio::test]
async fn the_command_fails_if_it_is_stopped_before_it_has_caught_up_once() {
    let cluster = Cluster::start().await;
    // More than a pipe holds.
    cluster.client().await.put(room(0), "key", vec![b'a'; 1 << 19]).await.unwrap();
    for (line, status) in [("changes --once", 1), ("changes", 0)] {
        let mut command = flotilla(&format!("{line} --addr {}", cluster.addr(0)));
        let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        child.stdout.as_mut().unwrap().read_u8().await.unwrap();
        kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
        assert_eq!(child.wait().await.unwrap().code(), Some(status), "{line}");
    }
}

#[tokio::test]
async fn a_node_that_cannot_reach_the_others_sends_its_feed_elsewhere() {
    let mut cluster = Cluster::start().await;
    let mut plain = Plain::open(&cluster, 0, Default::default()).await.unwrap();
    plain.apply_until(&mut Mirror::default(), |_| true).await;
    [1, 2].into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let mut failures = plain.replies.filter_map(|it| std::future::ready(it.err()));
    let failure = timeout(PATIENCE, failures.next()).await.expect("only heartbeats come");
    assert_eq!(error_from_status(&failure.unwrap()), Some(Error::NoQuorum));
}

#[tokio::test]
async fn a_node_that_nobody_reaches_at_its_advertised_address_serves_a_feed() {
    let mut cluster = Cluster::stopped(1, "");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    cluster.set_flags(0, &format!("--advertise {}", listener.local_addr().unwrap()));
    cluster.restart(0);
    // The port is forwarded only while the cluster is founded.
    let callers = stream::unfold((), async |()| Some((listener.accept().await.ok()?.0, ())));
    let forwarding = callers.for_each_concurrent(None, async |mut caller| {
        if let Ok(mut node) = TcpStream::connect(cluster.addr(0)).await {
            _ = tokio::io::copy_bidirectional(&mut caller, &mut node).await;
        }
    });
    tokio::select! {
        founded = cluster.run("init --shards 1 --nodes 1") => founded.text(),
        () = forwarding => panic!("the port is no longer forwarded"),
    };
    drop(listener);
    cluster.run("put room topic fish").await.text();
    assert!(cluster.run("changes --once").await.text().contains("put\troom\ttopic"));
}

#[tokio::test]
async fn a_node_that_reaches_most_others_keeps_its_feed_though_some_shards_have_no_majority() {
    let mut cluster = Cluster::stopped(5, "");
    cluster.found(5, 60).await;
    let mut plain = Plain::open(&cluster, 0, Default::default()).await.unwrap();
    plain.apply_until(&mut Mirror::default(), |_| true).await;
    cluster.kill([1, 2]);
    let mut failures = plain.replies.filter_map(|it| std::future::ready(it.err()));
    let failure = timeout(std::time::Duration::from_secs(10), failures.next()).await;
    assert!(failure.is_err() && cluster.status().await.leaderless > 0, "{failure:?}");
}

#[tokio::test]
async fn a_position_that_damage_has_emptied_brings_a_reset() {
    let (mut cluster, dir) = (Cluster::stopped(1, ""), tempfile::tempdir().unwrap());
    cluster.found(1, 1).await;
    let file = dir.path().join("cursor");
    let line = format!("changes --once --cursor {}", file.display());
    cluster.run(&line).await.text();
    let mut cursor: v1::FeedCursor =
        prost::Message::decode(&*std::fs::read(&file).unwrap()).unwrap();
    cursor.shards.insert(0, Default::default());
    std::fs::write(&file, prost::Message::encode_to_vec(&cursor)).unwrap();
    assert!(cluster.run(&line).await.text().starts_with("reset"));
}

#[tokio::test]
async fn a_command_that_is_stopped_finishes_its_line() {
    let cluster = new_cluster(1, 1).await;
    let client = cluster.client().await;
    for (room, count, bytes) in [("short", 300, 1000), ("long", 3, 300_000)] {
        let value = Bytes::from("a".repeat(bytes) + ".");
        for number in 0..count {
            let put = client.put(room, number.to_string(), value.clone());
            tokio::try_join!(put, client.append(room, "log", value.clone())).unwrap();
        }
        let lines = [
            format!("changes --prefix {room}"),
            format!("changes --prefix {room} --group {room}"),
            format!("follow {room} log"),
            format!("watch {room} --prefix="),
            format!("read {room} log"),
        ];
        let stop = async |line: &String| {
            let mut command = flotilla(&format!("{line} --addr {}", cluster.addr(0)));
            let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
            let (mut pipe, mut printed) = (child.stdout.take().unwrap(), vec![0; 10_000]);
            pipe.read_exact(&mut printed).await.unwrap();
            kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
            // The pipe stays full while the signal is handled.
            sleep(Duration::from_millis(200)).await;
            pipe.read_to_end(&mut printed).await.unwrap();
            assert!(printed.ends_with(b".\n"), "`{line}` has torn a line");
        };
        futures::future::join_all(lines.iter().map(stop)).await;
    }
}
