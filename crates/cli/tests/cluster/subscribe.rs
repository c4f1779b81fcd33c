//! Logs, keys and prefixes on one stream, as a plain stub and the Rust client see them.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_client::{Client, Cursor, Event, Start, Subscription, Target};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::subscriptions_client::SubscriptionsClient;
use flotilla_proto::{MAX_MESSAGE_BYTES, error_from_status, metadata, v1};
use flotilla_types::{ClusterId, Error, Item, Limit, Mutation, RecordKind, RequestId, Write};
use futures::channel::mpsc;
use futures::{StreamExt, stream};
use rustix::process::Signal;
use tokio::time::timeout;
use tonic::transport::Channel;
use tonic::{Code, Status, Streaming};

use crate::front_end::leader_and_other;
use crate::greedy::{endpoint, follow_from};
use crate::harness::{Cluster, PATIENCE, eventually};

#[derive(Clone, Copy, PartialEq)]
pub enum Via {
    Leader,
    AnyNode,
}

/// A stream as a generated stub has it.
pub struct Plain {
    requests: mpsc::UnboundedSender<v1::SubscribeRequest>,
    replies: Streaming<v1::SubscribeReply>,
    unread: VecDeque<(u64, Event)>,
    last_id: u64,
}

impl Plain {
    /// Its window is small, so that little is on its way when it stops reading.
    pub async fn open(cluster: &Cluster, node: usize, via: Via) -> Plain {
        let endpoint = endpoint(cluster, node).initial_stream_window_size(1 << 16);
        Plain::on(endpoint.connect().await.unwrap(), via).await
    }

    pub async fn on<C>(channel: C, via: Via) -> Plain
    where
        C: tonic::client::GrpcService<tonic::body::Body, ResponseBody = tonic::body::Body>,
    {
        let (requests, queue) = mpsc::unbounded();
        let mut request = tonic::Request::new(queue);
        if via == Via::Leader {
            request.metadata_mut().insert(metadata::NO_FORWARD, 1.into());
        }
        let mut stub =
            SubscriptionsClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let replies = stub.subscribe(request).await.unwrap().into_inner();
        Plain { requests, replies, unread: VecDeque::new(), last_id: 0 }
    }

    pub fn add(&mut self, wanted: Subscription) -> u64 {
        self.last_id += 1;
        self.send(vec![v1::Subscription::new(self.last_id, wanted)], Vec::new());
        self.last_id
    }

    fn send(&mut self, add: Vec<v1::Subscription>, cancel: Vec<u64>) {
        let request = v1::SubscribeRequest { add, cancel, shares_events: false };
        self.requests.unbounded_send(request).unwrap();
    }

    pub async fn try_next(&mut self) -> Result<(u64, Event), Status> {
        while self.unread.is_empty() {
            let events = self.replies.message().await?.expect("the stream has no end").events;
            self.unread.extend(events.into_iter().map(|it| (it.id, it.into_event().unwrap())));
        }
        Ok(self.unread.pop_front().unwrap())
    }

    pub async fn next(&mut self) -> (u64, Event) {
        timeout(PATIENCE, self.try_next()).await.expect("no event comes").unwrap()
    }

    /// Adds one, and returns what comes before it has caught up, and its cursor then.
    async fn catch_up(&mut self, wanted: Subscription) -> (Vec<Event>, Start) {
        let (id, mut events) = (self.add(wanted), Vec::new());
        loop {
            match self.next().await {
                (of, Event::CaughtUp { through, .. }) if of == id => {
                    return (events, Start::at(through + 1));
                }
                (of, Event::Ended(error)) if of == id => panic!("{error}"),
                (of, event) => events.extend((of == id).then_some(event)),
            }
        }
    }
}

pub async fn one_node(config: &str) -> (Cluster, Client) {
    let mut cluster = Cluster::stopped(1, config);
    cluster.found(1, 1).await;
    let client = cluster.client().await;
    (cluster, client)
}

fn item(key: &'static str, value: &'static str, version: u64) -> Event {
    Event::Item(Item::new(key.into(), value.into(), version))
}

fn positions(events: &[Event]) -> Vec<u64> {
    events
        .iter()
        .filter_map(|it| if let Event::Record(it) = it { Some(it.position) } else { None })
        .collect()
}

#[tokio::test]
async fn a_record_crosses_a_stream_once_for_all_its_followers_only_if_the_client_asks() {
    let (cluster, client) = one_node("").await;
    for (via, shares_events) in [(Via::Leader, true), (Via::AnyNode, true), (Via::Leader, false)] {
        let mut plain = Plain::open(&cluster, 0, via).await;
        let request = v1::SubscribeRequest { shares_events, ..Default::default() };
        plain.requests.unbounded_send(request).unwrap();
        for log in ["log", "other", "log", "log"] {
            let wanted = Subscription { start: Start::Now, ..Subscription::log("room", log, 0) };
            plain.catch_up(wanted).await;
        }
        client.append("room", "log", "Ahoy").await.unwrap();
        let mut sent = Vec::new();
        while sent.is_empty() {
            let events = plain.replies.message().await.unwrap().unwrap().events;
            sent.extend(events.into_iter().map(|it| [vec![it.id], it.also].concat()));
        }
        assert_eq!(sent.len(), if shares_events { 1 } else { 3 });
        let mut ids = sent.concat();
        ids.sort();
        assert_eq!(ids, [1, 3, 4]);
    }
}

#[tokio::test]
async fn a_crowd_that_is_behind_shares_its_reads_and_each_of_it_gets_every_record() {
    const CROWD: usize = 640;
    let (cluster, client) = one_node("").await;
    let append = async |_| client.append("room", "log", "Ahoy").await.unwrap();
    let mut written: Vec<_> = stream::iter(0..250).map(append).buffered(50).collect().await;
    let (mut crowd, mut heard) = (client.subscriptions(), vec![Vec::new(); CROWD]);
    for member in 0..CROWD {
        crowd.add(Subscription::log("room", "log", 0), member);
    }
    let listen = async {
        while heard.iter().any(|it| it.len() < 300) {
            for (_, member, event) in crowd.next().await {
                heard[member].extend(positions(&[event]));
            }
        }
    };
    let more = stream::iter(0..50).then(append).collect::<Vec<_>>();
    written.extend(timeout(PATIENCE, futures::future::join(listen, more)).await.unwrap().1);
    written.sort();
    assert!(heard.iter().all(|it| *it == written));
    let reads = cluster.metric(0, "flotilla_subscription_reads_total").await;
    assert!(reads as usize <= CROWD / 4, "{reads} reads");
}

#[tokio::test]
async fn the_first_reply_of_follow_has_the_records_so_far_and_is_otherwise_empty() {
    let (cluster, client) = one_node("").await;
    let position = client.append("room", "log", "Ahoy").await.unwrap();
    let mut store = StoreClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    for (from, count) in [(0, 1), (position + 1, 0)] {
        let wanted = v1::FollowRequest { partition: "room".into(), log: "log".into(), from };
        let first = store.follow(wanted).await.unwrap().into_inner().message().await.unwrap();
        assert_eq!(first.unwrap().records.len(), count);
    }
}

#[tokio::test]
async fn one_node_serves_a_plain_stub_every_shard_through_the_death_of_a_leader() {
    let mut cluster = Cluster::start().await;
    let (client, rooms) =
        (cluster.client().await, Vec::from_iter((0..50).map(|it| format!("room-{it}"))));
    let mut plain = Plain::open(&cluster, 0, Via::AnyNode).await;
    let kinds = |room: &String| {
        [
            Subscription::log(room.clone(), "log", 0),
            Subscription::key(room.clone(), "topic"),
            Subscription::prefix(room.clone(), "t"),
        ]
    };
    let ids = Vec::from_iter(rooms.iter().map(|room| kinds(room).map(|it| plain.add(it))));

    let (mut written, mut heard) =
        (BTreeMap::<u64, Vec<u64>>::new(), BTreeMap::<u64, Vec<u64>>::new());
    for round in 0..3 {
        for (room, [log, key, prefix]) in rooms.iter().zip(&ids) {
            let position = client.append(room.clone(), "log", "Ahoy").await.unwrap();
            let version = client.put(room.clone(), "topic", "knots").await.unwrap();
            written.entry(*log).or_default().push(position);
            written.extend([key, prefix].map(|id| (*id, vec![version])));
        }
        if round == 1 {
            cluster.kill([1]);
        }
        while heard != written {
            match plain.next().await {
                (id, Event::Record(record)) => heard.entry(id).or_default().push(record.position),
                (id, Event::Item(item)) => {
                    assert!(heard.insert(id, vec![item.version]) <= Some(vec![item.version]))
                }
                (_, Event::Ended(error)) => panic!("{error}"),
                _ => {}
            }
        }
    }
}

#[tokio::test]
async fn a_watch_hears_of_puts_deletes_drops_and_expiry() {
    let (_cluster, client) = one_node("").await;
    let ttl = Duration::from_millis(1500);
    let old = client.put_with_ttl("lobby", "user/old", "1", ttl).await.unwrap();
    let (mut users, mut ann) =
        (client.watch_prefix("lobby", "user/"), client.watch("lobby", "user/ann"));
    let next = async |it: &mut flotilla_client::Subscriber| {
        timeout(PATIENCE, it.next()).await.unwrap().unwrap()
    };
    let absent = |key: &'static str| Event::Absent(key.into());
    assert_eq!(
        [next(&mut users).await, next(&mut users).await],
        [Event::Reset, item("user/old", "1", old)]
    );
    assert!(matches!(next(&mut users).await, Event::CaughtUp { .. }));
    assert_eq!(next(&mut ann).await, absent("user/ann"));
    assert!(matches!(next(&mut ann).await, Event::CaughtUp { .. }));
    assert_eq!(next(&mut users).await, absent("user/old"));
    assert_eq!(client.get("lobby", "user/old").await, Ok(None));

    client.put("lobby", "topic", "knots").await.unwrap();
    client.put("hall", "user/ann", "elsewhere").await.unwrap();
    let first = client.put("lobby", "user/ann", "here").await.unwrap();
    client.delete("lobby", "user/ann").await.unwrap();
    client.drop_keys("lobby", "user/a").await.unwrap();
    client.drop_partition("lobby").await.unwrap();
    let last = client.put_with_ttl("lobby", "user/ann", "brief", ttl).await.unwrap();
    let dropped = |prefix: &'static str| Event::AbsentPrefix(prefix.into());
    for (watch, drops) in [
        (&mut users, [dropped("user/a"), dropped("user/")]),
        (&mut ann, [absent("user/ann"), absent("user/ann")]),
    ] {
        let before = [item("user/ann", "here", first), absent("user/ann")];
        for expected in before
            .into_iter()
            .chain(drops)
            .chain([item("user/ann", "brief", last), absent("user/ann")])
        {
            assert_eq!(next(watch).await, expected);
        }
    }
}

/// What is left of the 5 s is for a node that forwards to notice that it is cut off.
#[tokio::test]
async fn a_watch_can_hear_of_an_expiry_within_three_quarters_of_a_second() {
    let (_cluster, client) = one_node("").await;
    let (mut watch, mut delays) = (client.watch("lobby", "lease"), Vec::new());
    while !matches!(watch.next().await.unwrap(), Event::CaughtUp { .. }) {}
    // A busy machine may delay some, but a probe would delay each by a second.
    while delays.last().is_none_or(|it| *it > Duration::from_millis(750)) {
        assert!(delays.len() < 8, "{delays:?}");
        client.put_with_ttl("lobby", "lease", "mine", Duration::from_millis(300)).await.unwrap();
        let mut seen_at = Instant::now();
        while let (asked_at, Some(_)) =
            (Instant::now(), client.get("lobby", "lease").await.unwrap())
        {
            seen_at = asked_at;
        }
        while timeout(PATIENCE, watch.next()).await.unwrap() != Ok(Event::Absent("lease".into())) {}
        delays.push(seen_at.elapsed());
    }
}

#[tokio::test]
async fn a_quiet_room_resumes_without_a_read_and_one_that_changed_misses_nothing() {
    let (cluster, client) = one_node("checkpoint_bytes = '1 MiB'").await;
    let checkpoint = async || {
        let before = cluster.metric(0, "flotilla_checkpoints_total").await;
        while cluster.metric(0, "flotilla_checkpoints_total").await < before + 2 {
            client.append("busy", "log", vec![7; 200_000]).await.unwrap();
        }
    };
    let mut plain = Plain::open(&cluster, 0, Via::Leader).await;
    let mut cursors = Vec::new();
    for room in ["quiet", "changed"] {
        client.append(room, "log", "old").await.unwrap();
        client.put(room, "key", "old").await.unwrap();
        checkpoint().await;
        for wanted in [
            Subscription::log(room, "log", 0),
            Subscription::key(room, "key"),
            Subscription::prefix(room, "k"),
        ] {
            let (_, start) = plain.catch_up(wanted.clone()).await;
            cursors.push(Subscription { start, ..wanted });
        }
    }
    let missed = client.append("changed", "log", "new").await.unwrap();
    client.delete("changed", "key").await.unwrap();
    checkpoint().await;

    let mut plain = Plain::open(&cluster, 0, Via::Leader).await;
    let reads = async || cluster.metric(0, "flotilla_read_seconds_count").await;
    let before = reads().await;
    for wanted in &cursors[..2] {
        assert_eq!(plain.catch_up(wanted.clone()).await.0, []);
    }
    assert_eq!(reads().await, before);
    assert_eq!(positions(&plain.catch_up(cursors[3].clone()).await.0), [missed]);
    assert_eq!(plain.catch_up(cursors[4].clone()).await.0, [Event::Absent("key".into())]);
    assert_eq!(plain.catch_up(cursors[5].clone()).await.0, [Event::Absent("key".into())]);
    assert!(reads().await > before);
}

#[tokio::test]
async fn a_subscriber_that_is_behind_misses_nothing_and_gets_no_bytes_that_were_edited() {
    let (cluster, client) = one_node("memory = '2 GiB'").await;
    for (via, room) in [(Via::Leader, "direct"), (Via::AnyNode, "forwarded")] {
        let mut wanted = Subscription {
            target: Target::Log { edits: true },
            ..Subscription::log(room, "log", 0)
        };
        let mut plain = Plain::open(&cluster, 0, via).await;
        plain.catch_up(wanted.clone()).await;
        let mut written = Vec::new();
        for _ in 0..30 {
            written.push(client.append(room, "log", vec![7; 100_000]).await.unwrap());
        }
        for erases in [true, false] {
            let position = client.append(room, "log", "secret").await.unwrap();
            let marker = match erases {
                true => client.erase(room, "log", position).await,
                false => client.replace(room, "log", position, "public").await,
            };
            written.extend([position, marker.unwrap()]);
        }
        if via == Via::AnyNode {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }

        let mut records = Vec::new();
        while records.len() < written.len() {
            let (_, event) = plain.next().await;
            wanted.start.pass(&event, Cursor::default());
            match event {
                Event::Record(record) => records.push(record),
                Event::Ended(Error::Overloaded(Limit::Buffers)) if via == Via::Leader => {
                    _ = plain.add(wanted.clone())
                }
                other => assert!(matches!(other, Event::CaughtUp { .. }), "{other:?}"),
            }
        }
        assert_eq!(Vec::from_iter(records.iter().map(|it| it.position)), written);
        assert_eq!((records[30].kind, &records[30].value), (RecordKind::Erased, &Bytes::new()));
        assert_eq!(records[32].value, "public");
    }
}

#[tokio::test]
async fn a_subscriber_that_stops_reading_holds_up_no_other_on_its_client() {
    let (_cluster, client) = one_node("memory = '2 GiB'").await;
    let [mut idle, mut eager] =
        [(); 2].map(|()| client.subscribe(Subscription::log("lobby", "log", 0)));
    assert!(matches!((idle.next().await, eager.next().await), (Ok(_), Ok(_))));
    let mut written = Vec::new();
    for _ in 0..100 {
        written.push(client.append("lobby", "log", vec![7; 300_000]).await.unwrap());
        while positions(&[eager.next().await.unwrap()]).is_empty() {}
    }
    let mut heard = Vec::new();
    while heard.len() < written.len() {
        heard.extend(positions(&[idle.next().await.unwrap()]));
    }
    assert_eq!(heard, written);
}

#[tokio::test]
async fn from_now_skips_the_past_and_a_cancelled_subscription_is_let_go() {
    let (cluster, client) = one_node("").await;
    for via in [Via::Leader, Via::AnyNode] {
        client.append("lobby", "log", "past").await.unwrap();
        let mut plain = Plain::open(&cluster, 0, via).await;
        let wanted = Subscription { start: Start::Now, ..Subscription::log("lobby", "log", 0) };
        for _ in 0..2 {
            assert_eq!(plain.catch_up(wanted.clone()).await.0, []);
        }
        let live = async |count| {
            eventually("they are counted", async || {
                cluster.metric(0, "flotilla_subscriptions").await == count
            })
            .await
        };
        live(2).await;
        plain.send(Vec::new(), vec![1, 99]);
        live(1).await;
        let position = client.append("lobby", "log", "new").await.unwrap();
        let (id, event) = plain.next().await;
        assert_eq!((id, positions(&[event])), (2, vec![position]));
        drop(plain);
        live(0).await;
    }
}

#[tokio::test]
async fn a_bad_subscription_ends_by_itself_and_a_reused_id_ends_the_stream() {
    let (cluster, _) = one_node("").await;
    for via in [Via::Leader, Via::AnyNode] {
        let mut plain = Plain::open(&cluster, 0, via).await;
        let log = Subscription::log("lobby", "log", 0);
        let foreign =
            Start::After(Cursor { through: 1, cluster: ClusterId(7), ..Cursor::default() });
        for (wanted, complaint) in [
            (Subscription { start: foreign, ..log.clone() }, "the cursor is of cluster"),
            (Subscription::key("lobby", vec![b'k'; 2000]), "over the limit"),
            (Subscription { start: Start::Now, ..Subscription::key("lobby", "key") }, "only a log"),
        ] {
            let id = plain.add(wanted);
            let (of, event) = plain.next().await;
            assert!(
                of == id
                    && matches!(&event, Event::Ended(Error::Invalid(why)) if why.contains(complaint)),
                "{event:?}"
            );
        }
        plain.catch_up(log.clone()).await;
        plain.send(vec![v1::Subscription::new(plain.last_id, log)], Vec::new());
        assert_eq!(plain.try_next().await.unwrap_err().code(), Code::InvalidArgument);
    }
}

#[tokio::test]
async fn a_subscription_whose_shard_has_lost_its_majority_is_ended_within_five_seconds() {
    for via in [Via::Leader, Via::AnyNode] {
        let mut cluster = Cluster::start().await;
        let (leader, other) = leader_and_other(&cluster).await;
        let node = if via == Via::Leader { leader } else { other };
        let mut plain = Plain::open(&cluster, node, via).await;
        plain.catch_up(Subscription::log("lobby", "log", 0)).await;
        cluster.kill([(node + 1) % 3, (node + 2) % 3]);
        let (_, event) = timeout(Duration::from_secs(5), plain.next()).await.unwrap();
        assert!(matches!(&event, Event::Ended(error) if error.is_retryable()), "{event:?}");
    }
}

#[tokio::test]
async fn the_time_that_an_add_waits_at_a_paused_node_counts_toward_its_five_seconds() {
    let mut cluster = Cluster::start().await;
    let mut plain = Plain::open(&cluster, 0, Via::AnyNode).await;
    cluster.signal(0, Signal::STOP);
    cluster.kill([1, 2]);
    tokio::time::sleep(Duration::from_secs(1)).await;
    plain.add(Subscription::key("lobby", "topic"));
    let ending = timeout(Duration::from_secs(5), plain.next());
    tokio::time::sleep(Duration::from_millis(1800)).await;
    cluster.signal(0, Signal::CONT);
    let (_, event) = ending.await.expect("it was neither served nor ended");
    assert!(matches!(&event, Event::Ended(error) if error.is_retryable()), "{event:?}");
}

#[tokio::test]
async fn a_follow_and_a_subscribe_end_at_their_grpc_timeout() {
    let (cluster, _) = one_node("").await;
    fn hasty<T>(message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        request.set_timeout(Duration::from_secs(2));
        request
    }
    async fn end_of<T>(replies: Result<tonic::Response<Streaming<T>>, Status>) -> Option<Error> {
        let mut replies = replies.unwrap().into_inner();
        loop {
            if let Err(status) = replies.message().await {
                return error_from_status(&status);
            }
        }
    }
    let channel: Channel = endpoint(&cluster, 0).connect().await.unwrap();
    let follow = StoreClient::new(channel.clone()).follow(hasty(follow_from(0))).await;
    let subscribe =
        SubscriptionsClient::new(channel).subscribe(hasty(stream::pending().boxed())).await;
    let ends = timeout(PATIENCE, async { tokio::join!(end_of(follow), end_of(subscribe)) }).await;
    assert_eq!(ends.unwrap(), (Some(Error::DeadlinePassed), Some(Error::DeadlinePassed)));
}

#[tokio::test]
async fn the_commands_watch_keys_and_show_edits_only_when_asked() {
    let (cluster, client) = one_node("").await;
    let erased = client.append("lobby", "log", "secret").await.unwrap();
    let marker = client.erase("lobby", "log", erased).await.unwrap();
    let kept = client.append("lobby", "log", "Ahoy").await.unwrap();
    let version = client.put("lobby", "topic", "knots").await.unwrap();
    let run = async |line| cluster.run(line).await.text().trim_end().to_string();

    assert_eq!(run("follow lobby log --limit 1").await, format!("{kept}\tAhoy"));
    let edits = format!("{erased}\terased\t\n{marker}\terasure\t{erased}\n{kept}\tdata\tAhoy");
    assert_eq!(run("follow lobby log --edits --limit 3").await, edits);
    assert_eq!(
        run("watch lobby --prefix t --limit 1").await,
        format!("put\ttopic\t{version}\tknots")
    );
    let absent = cluster.run("watch lobby motto --limit 1 --json").await.json();
    assert_eq!(absent, serde_json::json!({ "kind": "absent", "key": "motto" }));
    cluster.run("watch lobby").await.fails(2, "--prefix");
}

#[tokio::test]
async fn a_watch_gets_its_state_again_after_a_recovery_that_changes_no_leader() {
    let (cluster, client) = one_node("").await;
    let mut watch = client.watch_prefix("room", "");
    while !matches!(watch.next().await.unwrap(), Event::CaughtUp { .. }) {}
    let recover = async || cluster.run("recover --accept-data-loss").await.status == Some(0);
    eventually("it is recovered", recover).await;
    let next = timeout(PATIENCE, watch.next()).await.expect("the watch went on as before");
    assert_eq!(next, Ok(Event::Reset));
}

#[tokio::test]
async fn a_watch_of_many_members_gets_only_what_has_changed_when_their_leader_dies() {
    let mut cluster = Cluster::start().await;
    let client = cluster.client().await;
    let member = |number: usize| Bytes::from(format!("member/{number}"));
    for first in (0..20_000).step_by(500) {
        let put = |number| Mutation::Put { key: member(number), value: Bytes::new() };
        let (id, mutations) = (RequestId::generate(), (first..first + 500).map(put).collect());
        let write = Write { id, partition: "lobby".into(), guards: Vec::new(), mutations };
        client.write(write).await.unwrap();
    }
    cluster.run("put lobby online/ann here --ttl 1h").await.text();
    let (leader, other) = leader_and_other(&cluster).await;
    let wanted = Subscription::prefix("lobby", "member/");
    let mut forwarded = Plain::open(&cluster, other, Via::AnyNode).await;
    let (state, start) = forwarded.catch_up(wanted.clone()).await;
    assert_eq!(state.len(), 1 + 20_000);

    let changed = client.put("lobby", member(7), "admin").await.unwrap();
    client.delete("lobby", member(8)).await.unwrap();
    cluster.kill([leader]);
    client.delete("lobby", member(19_999)).await.unwrap();
    let last = client.put("lobby", "member/last", "").await.unwrap();
    let missed = [
        Event::Absent(member(19_999)),
        item("member/7", "admin", changed),
        Event::Absent(member(8)),
        item("member/last", "", last),
    ];
    let mut resumed = client.subscribe(Subscription { start, ..wanted });
    let mut given = [Vec::new(), Vec::new()];
    while !matches!(given[0].last(), Some(Event::CaughtUp { .. })) {
        given[0].push(timeout(PATIENCE, resumed.next()).await.unwrap().unwrap());
    }
    let has_caught_up = |it: &[Event]| it.iter().any(|it| matches!(it, Event::CaughtUp { .. }));
    while !has_caught_up(&given[1]) || !given[1].contains(&missed[3]) {
        given[1].push(forwarded.next().await.1);
    }
    for events in given {
        assert!(events.len() < 20 && !events.contains(&Event::Reset), "{} events", events.len());
        assert!(missed.iter().all(|it| events.contains(it)), "{events:?}");
    }
}
