//! A follow either delivers every record or tells its caller why not.

use std::process::Stdio;
use std::time::{Duration, Instant};

use flotilla_client::{Client, Followed, Options, Subscription};
use flotilla_proto::error_from_status;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{self, call};
use flotilla_types::{Error, Event, Limit, RequestId};
use futures::future::join_all;
use futures::{StreamExt, stream};
use rustix::process::Signal;
use tokio::io::AsyncReadExt;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::transport::Channel;

use crate::front_end::leader_and_other;
use crate::greedy::{endpoint, follow_from, get};
use crate::harness::{Cluster, PATIENCE, flotilla};
use crate::subscribe::{Plain, Via};

/// Room for 29,000 followers, or 11,000 that are relayed.
const ROOMY: &str = "memory = '2 GiB'";
const CRAMPED: &str = "memory = '128 MiB'";

async fn stub(cluster: &Cluster, node: usize) -> StoreClient<Channel> {
    // With a small window, the library hangs up over signs of life that nobody reads.
    let endpoint = endpoint(cluster, node).initial_connection_window_size(1 << 30);
    StoreClient::new(endpoint.connect().await.unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_client_hears_twenty_thousand_rooms_through_the_death_of_a_node() {
    const ROOMS: usize = 20_000;
    let mut cluster = Cluster::with_config(ROOMY).await;
    let (gateway, writer) = (cluster.client().await, cluster.client().await);
    let (heard, mut deliveries) = mpsc::unbounded_channel();
    for room in 0..ROOMS {
        let (mut follower, heard) = (gateway.follow(room.to_string(), "log", 0), heard.clone());
        tokio::spawn(async move { while heard.send(follower.next().await).is_ok() {} });
    }

    let mut post_to_all = async |text: &'static str| {
        let posts = stream::iter(0..ROOMS).map(|room| writer.append(room.to_string(), "log", text));
        posts.buffer_unordered(500).for_each(async |posted| _ = posted.unwrap()).await;
        for count in 0..ROOMS {
            let delivery = timeout(PATIENCE, deliveries.recv()).await;
            let delivery = delivery.unwrap_or_else(|_| panic!("only {count} rooms heard {text:?}"));
            assert!(matches!(delivery, Some(Ok(Followed::Record(it))) if it.value == text));
        }
    };
    post_to_all("before").await;
    cluster.kill([0]);
    post_to_all("after").await;
}

#[tokio::test]
async fn a_plain_stub_has_as_many_follows_relayed_as_the_nodes_have_room_for() {
    let cluster = Cluster::with_config(ROOMY).await;
    let (_, other) = leader_and_other(&cluster).await;
    let stub = stub(&cluster, other).await;
    let mut followers = Vec::new();
    while followers.len() < 9000 {
        let more = (0..500).map(|_| async { stub.clone().follow(follow_from(0)).await.unwrap() });
        followers
            .extend(timeout(PATIENCE, join_all(more)).await.expect("no follow is kept waiting"));
    }
}

#[tokio::test]
async fn a_follower_that_a_full_node_keeps_refusing_is_told_and_counted() {
    let mut cluster = Cluster::stopped(1, CRAMPED);
    cluster.found(1, 1).await;
    // A client's followers let go of their room whenever the node seems silent. A stub's keep it.
    let (mut stub, mut keepers) = (stub(&cluster, 0).await, Vec::new());
    while let Ok(replies) = stub.follow(follow_from(0)).await {
        keepers.push(replies);
    }
    let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
    let client = Client::connect(&cluster.addrs(), options).await.unwrap();
    let (errors, mut told) = mpsc::unbounded_channel();
    let mut crowd = JoinSet::new();
    for _ in 0..2000 {
        let (mut follower, errors) = (client.follow("lobby", "messages", 0), errors.clone());
        crowd.spawn(async move { while errors.send(follower.next().await).is_ok() {} });
    }
    let refused =
        async { while told.recv().await != Some(Err(Error::Overloaded(Limit::Connections))) {} };
    timeout(PATIENCE, refused).await.expect("no follower is told");
    cluster.run("follow lobby messages --timeout 2s").await.fails(1, "limit `connections`");
    drop(crowd);

    for metric in ["flotilla_follows_refused_total", "flotilla_overloaded_total"] {
        assert!(cluster.metric(0, metric).await > 100);
    }
}

#[tokio::test]
async fn a_follower_whose_past_cannot_be_read_gets_an_error_and_no_sign_of_life() {
    let mut cluster = Cluster::with_config(&format!("{CRAMPED}\nsuspect_after = '30s'")).await;
    cluster.client().await.append("lobby", "messages", "Ahoy").await.unwrap();
    let (leader, _) = leader_and_other(&cluster).await;
    [1, 2].into_iter().for_each(|step| cluster.signal((leader + step) % 3, Signal::STOP));

    // Ever smaller calls, none of which can finish, take all that the connection may have in flight.
    let put = |bytes: usize| {
        let request_id = RequestId::generate().0.to_vec().into();
        let (partition, value) = ("lobby".into(), vec![0; bytes].into());
        call::Request::Put(v1::PutRequest { partition, value, request_id, ..Default::default() })
    };
    let puts = [20; 7].into_iter().chain((10..20).rev()).map(|bits| put(1 << bits));
    let requests = puts.chain(vec![call::Request::Get(get()); 100]);
    let calls = requests.map(|request| v1::Call { tag: 0, request: Some(request) }).collect();
    let mut stub = stub(&cluster, leader).await;
    let message = stream::iter([v1::StreamRequest { timeout_ms: 60_000, calls }]);
    let mut refusals = stub.stream(message).await.unwrap().into_inner();
    refusals.message().await.unwrap();

    let mut replies = stub.follow(follow_from(0)).await.unwrap().into_inner();
    let refusal = replies.message().await.unwrap_err();
    assert_eq!(error_from_status(&refusal), Some(Error::Overloaded(Limit::Requests)));
    assert_eq!(cluster.metric(leader, "flotilla_follows_refused_total").await, 1);
}

#[tokio::test]
async fn a_relayed_follower_that_stops_reading_lets_go_of_the_leader_and_misses_nothing() {
    let cluster = Cluster::start().await;
    let (leader, other) = leader_and_other(&cluster).await;
    let (client, mut positions) = (cluster.client().await, Vec::new());
    for _ in 0..30 {
        positions.push(client.append("lobby", "messages", vec![7; 300_000]).await.unwrap());
    }
    let endpoint = endpoint(&cluster, other).initial_stream_window_size(1 << 16);
    let mut stub = StoreClient::new(endpoint.connect().await.unwrap());
    let mut replies = stub.follow(follow_from(0)).await.unwrap().into_inner();
    let forwarded = async || cluster.metric(other, "flotilla_forwarded_total").await;
    let before = forwarded().await;

    let mut received = Vec::new();
    while received.len() < positions.len() {
        if forwarded().await == before {
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        let records = replies.message().await.unwrap().unwrap().records;
        received.extend(records.iter().map(|record| record.position));
    }
    assert_eq!(received, positions);
    assert!(forwarded().await > before, "its call to node {leader} was kept");
}

#[tokio::test]
async fn a_relayed_follower_that_reads_slowly_is_not_sent_what_was_erased_meanwhile() {
    let cluster = Cluster::start().await;
    let (client, (_, other)) = (cluster.client().await, leader_and_other(&cluster).await);
    let endpoint = endpoint(&cluster, other).initial_stream_window_size(1000);
    let mut stub = StoreClient::new(endpoint.connect().await.unwrap());
    let mut replies = stub.follow(follow_from(0)).await.unwrap().into_inner();
    let mut kept = Vec::new();
    for _ in 0..30 {
        kept.push(client.append("lobby", "messages", vec![7; 1000]).await.unwrap());
    }
    let secret = client.append("lobby", "messages", "secret").await.unwrap();
    client.erase("lobby", "messages", secret).await.unwrap();
    kept.push(client.append("lobby", "messages", "last").await.unwrap());

    let mut received = Vec::new();
    while received.last() != kept.last() {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let records = replies.message().await.unwrap().unwrap().records;
        received.extend(records.iter().map(|record| record.position));
    }
    assert_eq!(received, kept);
}

/// They share its connection, and each keeps a page waiting at the node.
#[tokio::test]
async fn a_clients_followers_that_are_not_read_leave_room_for_its_calls() {
    let mut cluster = Cluster::stopped(1, "memory = '512 MiB'");
    cluster.found(1, 1).await;
    let client = cluster.client().await;
    client.put("lobby", "picture", vec![7; 1_000_000]).await.unwrap();
    let posts = stream::iter(0..2000).map(|_| client.append("lobby", "messages", vec![7; 3000]));
    posts.buffer_unordered(50).for_each(async |posted| _ = posted.unwrap()).await;

    let mut followers = Vec::from_iter((0..50).map(|_| client.follow("lobby", "messages", 0)));
    assert!(join_all(followers.iter_mut().map(|it| it.next())).await.iter().all(Result::is_ok));
    client.get("lobby", "picture").await.unwrap().unwrap();

    // The client reads its stream all the same. Only a stub's calls leave their pages at the node.
    let endpoint = endpoint(&cluster, 0).initial_connection_window_size(1 << 30);
    let channel = endpoint.initial_stream_window_size(1 << 16).connect().await.unwrap();
    let mut stub = StoreClient::new(channel.clone());
    let refusals = async || cluster.metric(0, "flotilla_overloaded_total").await;
    let (mut follows, mut streams, before) = (Vec::new(), Vec::new(), refusals().await);
    while refusals().await == before {
        assert!(follows.len() < 1000, "they never ran out of room");
        follows.push(stub.follow(follow_from(0)).await.unwrap());
        let mut plain = Plain::on(channel.clone(), Via::Leader).await;
        plain.add(Subscription::log("lobby", "messages", 0));
        streams.push(plain);
    }
    let picture = v1::GetRequest { partition: "lobby".into(), key: "picture".into() };
    assert!(stub.get(picture.clone()).await.unwrap().into_inner().found);
    // The shipped clients make their calls so.
    let calls = vec![v1::Call { tag: 0, request: Some(call::Request::Get(picture)) }];
    let message = stream::iter([v1::StreamRequest { timeout_ms: 60_000, calls }]);
    let mut replies = stub.stream(message).await.unwrap().into_inner();
    let result = replies.message().await.unwrap().unwrap().replies.remove(0).result;
    assert!(matches!(&result, Some(v1::reply::Result::Get(it)) if it.found), "{result:?}");
}

/// They all share one stream.
#[tokio::test]
async fn a_late_one_of_many_followers_misses_nothing_though_it_is_not_read_for_a_while() {
    let mut cluster = Cluster::stopped(1, ROOMY);
    cluster.found(1, 1).await;
    let client = cluster.client().await;
    let first = client.append("lobby", "messages", "Ahoy").await.unwrap();
    client.append("lobby", "quiet", "Ahoy").await.unwrap();
    let mut others = Vec::from_iter((0..300).map(|_| client.follow("lobby", "quiet", 0)));
    join_all(others.iter_mut().map(|it| it.next())).await;
    let mut follower = client.follow("lobby", "messages", first);
    follower.next().await.unwrap();

    let mut positions = Vec::new();
    for _ in 0..40 {
        positions.push(client.append("lobby", "messages", vec![7; 300_000]).await.unwrap());
    }
    for position in positions {
        assert!(
            matches!(follower.next().await, Ok(Followed::Record(it)) if it.position == position)
        );
    }
}

/// For all that it knows, it has been deposed, as a node that is starved of CPU may be without noticing.
#[tokio::test]
async fn a_leader_that_no_majority_confirms_stops_telling_followers_that_they_have_everything() {
    let mut cluster = Cluster::with_config("suspect_after = '60s'").await;
    let (leader, _) = leader_and_other(&cluster).await;
    let mut replies =
        stub(&cluster, leader).await.follow(follow_from(0)).await.unwrap().into_inner();
    replies.message().await.unwrap();
    [1, 2].into_iter().for_each(|step| cluster.signal((leader + step) % 3, Signal::STOP));

    // They come a second apart, and some may have been on their way.
    for _ in 0..10 {
        if let Err(status) = replies.message().await {
            return assert_eq!(error_from_status(&status), Some(Error::DeadlinePassed));
        }
    }
    panic!("the signs of life go on");
}

/// For all that it knows, the other two have a leader, and records are owed.
#[tokio::test]
async fn a_plain_follow_on_a_node_that_finds_no_leader_does_not_stay_silent() {
    let mut cluster = Cluster::start().await;
    let (leader, other) = leader_and_other(&cluster).await;
    let mut stub = stub(&cluster, other).await;
    let mut replies = stub.follow(follow_from(0)).await.unwrap().into_inner();
    replies.message().await.unwrap();
    cluster.kill([leader, 3 - leader - other]);

    let open = async { while let Ok(Some(_)) = replies.message().await {} };
    let new = async { stub.follow(follow_from(0)).await.unwrap_err() };
    let promised = Duration::from_secs(5);
    let (open, new) = tokio::join!(timeout(promised, open), timeout(promised, new));
    assert_eq!((open.is_ok(), new.is_ok()), (true, true));
}

/// Had there been room in time, the follow would have gone on.
#[tokio::test]
async fn a_shard_that_has_no_room_for_another_read_does_not_end_its_follows_for_that() {
    // With two voters, every read waits in the shard's own queue.
    let mut cluster = Cluster::stopped(2, &format!("{ROOMY}\nsuspect_after = '30s'"));
    cluster.found(2, 1).await;
    let (leader, _) = leader_and_other(&cluster).await;
    let mut stub = stub(&cluster, leader).await;
    let mut replies = stub.follow(follow_from(0)).await.unwrap().into_inner();
    replies.message().await.unwrap();
    cluster.signal(1 - leader, Signal::STOP);

    let calls = vec![v1::Call { tag: 0, request: Some(call::Request::Get(get())) }; 9000];
    let message = stream::iter([v1::StreamRequest { timeout_ms: 60_000, calls }]);
    let mut reads = stub.stream(message).await.unwrap().into_inner();
    let refusal = reads.message().await.unwrap().unwrap().replies.remove(0);
    assert_eq!(refusal, v1::Reply::new(0, Error::Overloaded(Limit::Shard)));
    let end = loop {
        if let Err(status) = replies.message().await {
            break error_from_status(&status);
        }
    };
    assert_eq!(end, Some(Error::DeadlinePassed));
}

#[tokio::test]
async fn a_follower_that_came_before_a_restore_is_told_and_then_misses_nothing() {
    let (old, new) = (Cluster::start().await, Cluster::start().await);
    let parent = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let backup = parent.path().join("backup").display().to_string();
    let restored = old.client().await.append("lobby", "messages", "old").await.unwrap();
    old.run(&format!("backup {backup}")).await.text();

    let mut followers = Vec::new();
    for node in new.nodes() {
        let mut replies = stub(&new, node).await.follow(follow_from(0)).await.unwrap().into_inner();
        replies.message().await.unwrap();
        followers.push(replies);
    }
    new.run(&format!("restore {backup}")).await.text();
    let client = new.client().await;
    client.append("lobby", "messages", "new").await.unwrap();

    for mut replies in followers {
        let first = loop {
            match replies.message().await.map(Option::unwrap) {
                Ok(reply) if reply.records.is_empty() => {}
                other => break other,
            }
        };
        match first {
            // It was between two leaders when the restore began.
            Ok(reply) => assert_eq!(reply.records[0].position, restored),
            Err(status) => assert!(status.message().contains("being restored"), "{status}"),
        }
    }
    let again = client.follow("lobby", "messages", 0).next().await;
    assert!(matches!(again, Ok(Followed::Record(record)) if record.position == restored));
}

/// A restore moves every shard to its epoch, and only then claims them one by one.
#[tokio::test]
async fn a_follower_of_a_blank_shard_that_has_begun_an_epoch_gets_what_is_restored() {
    let (old, new) = tokio::join!(Cluster::start(), Cluster::start());
    let parent = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let backup = parent.path().join("backup").display().to_string();
    let restored = old.client().await.append("lobby", "messages", "old").await.unwrap();
    old.run(&format!("backup {backup}")).await.text();

    new.run("recover --accept-data-loss").await.text();
    let client = new.client().await;
    let mut follower = client.follow("lobby", "messages", 0);
    timeout(Duration::from_secs(3), follower.next()).await.expect_err("the log is empty");
    new.run(&format!("restore {backup}")).await.text();
    client.append("lobby", "messages", "new").await.unwrap();
    let first = match follower.next().await {
        Err(error) if error.to_string().contains("being restored") => follower.next().await,
        first => first,
    };
    assert!(matches!(&first, Ok(Followed::Record(it)) if it.position == restored), "{first:?}");
}

#[tokio::test]
async fn a_follow_from_the_end_of_a_log_gives_just_what_is_new_though_its_leader_changes() {
    let cluster = Cluster::start().await;
    let (client, (leader, other)) = (cluster.client().await, leader_and_other(&cluster).await);
    let v1::FollowRequest { partition, log, from } = follow_from(1 << 62);
    client.append(partition.clone(), log.clone(), "old").await.unwrap();
    let mut own = client.subscribe(Subscription::log(partition.clone(), log.clone(), from));
    assert!(matches!(own.next().await, Ok(Event::CaughtUp { .. })));
    let mut plain =
        stub(&cluster, other).await.follow(follow_from(from)).await.unwrap().into_inner();
    cluster.drain(leader).await;
    let position = client.append(partition, log, "new").await.unwrap();

    let firsts = async {
        let mut records = Vec::new();
        while records.is_empty() {
            records = plain.message().await.unwrap().unwrap().records;
        }
        loop {
            if let Event::Record(record) = own.next().await.unwrap() {
                return [records[0].position, record.position];
            }
        }
    };
    assert_eq!(timeout(PATIENCE, firsts).await.expect("no record comes"), [position; 2]);
}

#[tokio::test]
async fn a_command_that_was_slow_to_connect_still_waits_its_whole_timeout_later() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    cluster.run("append room log hello").await.text();
    cluster.run("put room key hello").await.text();
    cluster.signal(0, Signal::STOP);
    let mut commands = ["follow room log", "watch room key", "changes"].map(|line| {
        let mut command = flotilla(&format!("{line} --timeout 12s --addr {}", cluster.addr(0)));
        command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
    });
    tokio::time::sleep(Duration::from_secs(6)).await;
    let served_from = Instant::now();
    cluster.signal(0, Signal::CONT);
    for command in &mut commands {
        command.stdout.as_mut().unwrap().read_u8().await.unwrap();
    }
    cluster.kill([0]);
    let ends = commands.iter_mut().map(async |it| it.wait().await.map(|_| served_from.elapsed()));
    for waited in timeout(PATIENCE, join_all(ends)).await.unwrap() {
        assert!(*waited.as_ref().unwrap() > Duration::from_secs(11), "{waited:?}");
    }
}

#[tokio::test]
async fn a_follow_from_javascripts_largest_number_begins_with_the_next_record() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    let client = cluster.client().await;
    client.append("room", "log", "old").await.unwrap();
    let mut follower = client.subscribe(Subscription::log("room", "log", (1 << 53) - 1));
    assert!(matches!(follower.next().await, Ok(Event::CaughtUp { .. })));
    client.append("room", "log", "new").await.unwrap();
    let next = timeout(PATIENCE, follower.next()).await.expect("it gives nothing");
    assert!(matches!(&next, Ok(Event::Record(it)) if it.value == "new"), "{next:?}");
}

#[tokio::test]
async fn a_follow_with_a_huge_name_ends_no_other() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    let client = cluster.client().await;
    let mut sound = client.subscribe(Subscription::log("room", "log", 0));
    sound.next().await.unwrap();
    let huge = client.follow("room", vec![b'x'; 17 << 20], 0).next().await;
    assert!(matches!(huge, Err(Error::Invalid(_))), "{huge:?}");
    client.append("room", "log", "new").await.unwrap();
    assert!(matches!(sound.next().await, Ok(Event::Record(_))));
}

#[tokio::test]
async fn a_watch_that_is_declined_amid_what_it_lacks_gets_the_whole_state() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    let client = cluster.client().await;
    let mut set = client.subscriptions();
    let key = set.add(Subscription::prefix("room", ""), ());
    while !matches!(set.next().await.last(), Some((.., Event::CaughtUp { .. }))) {}
    let (from_cursor, ()) = set.remove(key);
    for key in ["a", "b", "c"] {
        client.put("room", key, "").await.unwrap();
    }
    // It has room for two events at a time, and for any whole state.
    let (key, mut room, mut pauses, mut has_caught_up) = (set.add(from_cursor, ()), 2, 0, false);
    while !has_caught_up {
        let mut is_paused = false;
        let mut accept = |_, _: &mut (), event| {
            room = if matches!(event, Event::Reset) { i32::MAX } else { room - 1 };
            is_paused |= room < 0;
            has_caught_up = room >= 0 && matches!(event, Event::CaughtUp { .. });
            room >= 0
        };
        std::future::poll_fn(|context| set.poll(context, &mut accept)).await;
        if is_paused {
            (room, pauses) = (2, pauses + 1);
            assert!(pauses < 5, "it gets nowhere");
            set.resume(key);
        }
    }
}
