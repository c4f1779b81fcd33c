//! Workers that name a group share its feed, and the cluster keeps their slices, leases and cursors.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use flotilla_client::feed::{Change, Kind, Mirror};
use flotilla_client::{Client, Error, FeedOptions, GroupOptions, LogRange, Member};
use flotilla_proto::v1::consume_request::Kind as Asked;
use flotilla_proto::v1::groups_client::GroupsClient;
use flotilla_proto::v1::{self, ConsumeReply};
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tonic::{Code, Status, Streaming};

use crate::backup::{new_cluster, new_directory};
use crate::changes::Feed;
use crate::harness::{Cluster, PATIENCE, eventually, flotilla};

const ROOMS: usize = 40;

pub fn messages() -> GroupOptions {
    GroupOptions { prefix: "chat/".into(), log: Some("messages".into()), ..GroupOptions::default() }
}

pub fn from_now() -> GroupOptions {
    GroupOptions { from_now: true, ..messages() }
}

/// The next batch that has any changes. It is not acknowledged.
async fn next_changes(member: &mut Member) -> Vec<Change> {
    let next = async {
        loop {
            match member.next().await.unwrap() {
                changes if changes.is_empty() => {}
                changes => return changes,
            }
        }
    };
    timeout(PATIENCE, next).await.expect("no change has come")
}

/// Acknowledges all up to the record `last`, and returns it.
pub async fn take_until(member: &mut Member, last: &str) -> Vec<Change> {
    let mut all = Vec::<Change>::new();
    while all.iter().all(|it| it.value != last) {
        all.extend(next_changes(member).await);
        member.acknowledge().await;
    }
    all
}

pub fn records(changes: &[Change]) -> Vec<&str> {
    let records = changes.iter().filter(|it| matches!(it.kind, Kind::Record(_)));
    records.map(|it| str::from_utf8(&it.value).unwrap()).collect()
}

async fn post_everywhere(client: &Client, text: &str) {
    let post = |room| client.append(format!("chat/{room}"), "messages", format!("{room} {text}"));
    join_all((0..ROOMS).map(post)).await.into_iter().for_each(|it| _ = it.unwrap());
}

pub async fn await_shares(client: &Client, wanted: &[usize]) {
    eventually("the slices are shared out", async || {
        let groups = client.groups().await.unwrap_or_default();
        let mut shares =
            Vec::from_iter(groups.iter().flat_map(|it| &it.members).map(|it| it.slices.len()));
        shares.sort_unstable();
        shares == wanted
    })
    .await;
}

/// Each member says what it has been given, and then acknowledges it.
struct Workers {
    sender: mpsc::UnboundedSender<(usize, String)>,
    given: mpsc::UnboundedReceiver<(usize, String)>,
    tasks: Vec<JoinHandle<()>>,
}

impl Workers {
    fn new() -> Workers {
        let (sender, given) = mpsc::unbounded_channel();
        Workers { sender, given, tasks: Vec::new() }
    }

    fn add(&mut self, client: &Client) {
        let (mut member, sender, worker) =
            (client.group("push", messages()), self.sender.clone(), self.tasks.len());
        self.tasks.push(tokio::spawn(async move {
            loop {
                let changes = member.next().await.unwrap();
                records(&changes).into_iter().for_each(|it| _ = sender.send((worker, it.into())));
                member.acknowledge().await;
            }
        }));
    }

    /// All that is given until every room's `text` has been, and to whom.
    async fn until_all_have(&mut self, text: &str) -> Vec<(usize, String)> {
        let (mut all, mut rooms) = (Vec::new(), BTreeSet::new());
        while rooms.len() < ROOMS {
            let given =
                timeout(PATIENCE, self.given.recv()).await.expect("a record is missing").unwrap();
            rooms.extend(given.1.strip_suffix(text).map(String::from));
            all.push(given);
        }
        all
    }
}

#[tokio::test]
async fn members_share_the_rooms_and_repeat_nothing_as_they_join_and_leave() {
    let cluster = new_cluster(3, 8).await;
    let (client, mut workers) = (cluster.client().await, Workers::new());
    post_everywhere(&client, "old").await;
    workers.add(&client);
    let mut given = workers.until_all_have("old").await;
    (0..2).for_each(|_| workers.add(&client));
    for text in ["a", "b", "c"] {
        post_everywhere(&client, text).await;
    }
    await_shares(&client, &[2, 3, 3]).await;
    post_everywhere(&client, "shared").await;
    given.extend(workers.until_all_have("shared").await);
    let served = given.iter().filter(|it| it.1.ends_with("shared")).map(|it| it.0);
    assert_eq!(BTreeSet::from_iter(served), [0, 1, 2].into());

    let since = std::time::Instant::now();
    eventually("the group has caught up", async || {
        since.elapsed().as_millis() > client.groups().await.unwrap()[0].lag_ms.into()
    })
    .await;
    workers.tasks[0].abort();
    await_shares(&client, &[4, 4]).await;
    post_everywhere(&client, "last").await;
    given.extend(workers.until_all_have("last").await);
    let mut by_room = BTreeMap::<_, Vec<_>>::new();
    for (room, text) in given.iter().filter_map(|it| it.1.split_once(' ')) {
        by_room.entry(room).or_default().push(text);
    }
    assert!(
        by_room.values().all(|it| *it == ["old", "a", "b", "c", "shared", "last"]),
        "{by_room:?}"
    );

    // The group's own keys are rewritten every second.
    let (mut feed, mut mirror) = (client.changes(FeedOptions::default()), Mirror::default());
    feed.apply_until(&mut mirror, |it| it.partitions.len() >= ROOMS).await;
    let version =
        async || client.get("flotilla/group/push", "caught-up/0").await.unwrap().unwrap().version;
    let before = version().await;
    eventually("it is saved again", async || version().await > before).await;
    post_everywhere(&client, "end").await;
    feed.apply_until(&mut mirror, |it| {
        it.partitions.values().filter(|it| it.records.len() == 7).count() == ROOMS
    })
    .await;
    assert_eq!(mirror.partitions.len(), ROOMS);
}

#[tokio::test]
async fn a_worker_that_falls_silent_loses_its_batch_and_cannot_acknowledge_it_but_one_that_renews_keeps_its_own()
 {
    let cluster = new_cluster(1, 1).await;
    let client = cluster.client().await;
    let [mut silent, mut slow] = ["push", "index"].map(|name| client.group(name, from_now()));
    assert!(silent.next().await.unwrap().is_empty() && slow.next().await.unwrap().is_empty());
    client.append("chat/a", "messages", "hello").await.unwrap();
    for member in [&mut silent, &mut slow] {
        assert_eq!(records(&next_changes(member).await), ["hello"]);
    }
    let [mut heir, mut rival] = ["push", "index"].map(|name| client.group(name, from_now()));
    let renew = async {
        loop {
            assert!(rival.next().await.unwrap().is_empty(), "a batch has two owners");
            assert!(slow.renew().await);
        }
    };
    tokio::select! {
        changes = next_changes(&mut heir) => assert_eq!(records(&changes), ["hello"]),
        never = renew => never,
    }
    assert!(!silent.acknowledge().await);
    assert!(heir.acknowledge().await && slow.acknowledge().await);
}

#[tokio::test]
async fn a_groups_leases_cause_no_endless_sweeps_of_their_shard_but_a_users_ttl_is_still_announced()
{
    let cluster = new_cluster(1, 1).await;
    let (client, mut workers) = (cluster.client().await, Workers::new());
    client.put("chat/a", "topic", "Boats").await.unwrap();
    workers.add(&client);
    await_shares(&client, &[1]).await;
    let (mut feed, mut mirror) = (client.changes(FeedOptions::default()), Mirror::default());
    let is_quiet = async {
        let mut since = std::time::Instant::now();
        // Longer than a round of the leader's probes, each of which may begin a sweep.
        while since.elapsed() < Duration::from_secs(3) {
            for change in feed.next().await.unwrap().changes {
                mirror.apply(change);
                since = std::time::Instant::now();
            }
        }
    };
    timeout(PATIENCE, is_quiet).await.expect("it sweeps for ever");
    cluster.run("put chat/b typing yes --ttl 1s").await.text();
    client.put("chat/c", "topic", "Later").await.unwrap();
    feed.apply_until(&mut mirror, |it| {
        it.partitions.len() == 2 && it.partitions.keys().any(|it| it.1 == "chat/c")
    })
    .await;
}

#[tokio::test]
async fn a_batch_that_is_not_acknowledged_comes_again() {
    let cluster = new_cluster(1, 1).await;
    let client = cluster.client().await;
    let mut member = client.group("push", messages());
    client.append("chat/a", "messages", "first").await.unwrap();
    take_until(&mut member, "first").await;
    client.append("chat/a", "messages", "second").await.unwrap();
    for _ in 0..2 {
        assert_eq!(records(&next_changes(&mut member).await), ["second"]);
    }
}

/// A member that is tied to one node.
pub struct Plain {
    requests: UnboundedSender<v1::ConsumeRequest>,
    replies: Streaming<ConsumeReply>,
}

impl Plain {
    pub async fn open(cluster: &Cluster, node: usize, first: Asked) -> Plain {
        let mut stub =
            GroupsClient::connect(format!("http://{}", cluster.addr(node))).await.unwrap();
        let (requests, queue) = unbounded();
        requests.unbounded_send(v1::ConsumeRequest { kind: Some(first) }).unwrap();
        Plain { requests, replies: stub.consume(queue).await.unwrap().into_inner() }
    }

    pub fn join() -> Asked {
        let GroupOptions { prefix, log, .. } = messages();
        Asked::Join(v1::JoinGroup { group: "push".into(), prefix, log, ..Default::default() })
    }

    /// The next reply that is more than a sign of life.
    pub async fn reply(&mut self) -> Result<ConsumeReply, Status> {
        loop {
            let reply = timeout(PATIENCE, self.replies.message()).await.unwrap()?.unwrap();
            if reply.batch > 0 || reply.confirmed {
                return Ok(reply);
            }
        }
    }

    pub async fn ask(&mut self, asked: Asked) -> Result<ConsumeReply, Status> {
        _ = self.requests.unbounded_send(v1::ConsumeRequest { kind: Some(asked) });
        self.reply().await
    }
}

#[tokio::test]
async fn the_slices_of_a_frozen_node_go_to_the_others_and_it_confirms_nothing_when_it_wakes() {
    let mut cluster = new_cluster(3, 8).await;
    let (client, mut workers) = (cluster.client().await, Workers::new());
    let mut frozen = Plain::open(&cluster, 0, Plain::join()).await;
    let held = frozen.reply().await.unwrap().batch;
    // The acknowledgement waits for the node, and is the first thing that it sees.
    cluster.signal(0, Signal::STOP);
    frozen
        .requests
        .unbounded_send(v1::ConsumeRequest { kind: Some(Asked::Acknowledge(held)) })
        .unwrap();
    post_everywhere(&client, "hello").await;
    workers.add(&client);
    workers.until_all_have("hello").await;
    cluster.signal(0, Signal::CONT);
    assert!(frozen.reply().await.is_err(), "a member with no lease has acknowledged");

    cluster.await_whole().await;
    let serving = client.groups().await.unwrap()[0].members[0].node;
    for node in cluster.nodes() {
        if cluster.id(node).await.0 == serving {
            cluster.kill([node]);
            break;
        }
    }
    post_everywhere(&client, "again").await;
    workers.until_all_have("again").await;
}

#[tokio::test]
async fn a_group_from_now_gets_just_the_later_records_of_its_log_and_is_told_of_those_that_it_has_missed()
 {
    let cluster = new_cluster(1, 1).await;
    let client = cluster.client().await;
    let rooms =
        ["trimmed", "expired", "dropped", "erased", "tidied"].map(|it| format!("chat/{it}"));
    let post = async |room: &str, text: &'static str| {
        client.append(room.to_string(), "messages", text).await.unwrap()
    };
    post("chat/erased", "old").await;
    let mut member = client.group("push", from_now());
    assert_eq!(member.next().await, Ok(Vec::new()));
    client.put("chat/erased", "topic", "key").await.unwrap();
    client.append("chat/erased", "audit", "other log").await.unwrap();
    post("mail/a", "other prefix").await;
    let seen = post("chat/tidied", "seen").await;
    let changes = take_until(&mut member, "seen").await;
    assert_eq!(changes.len(), 1, "{changes:?}");
    member.leave().await;

    let mut unseen = Vec::new();
    for room in &rooms[..4] {
        unseen.push(post(room, "secret").await);
    }
    client.trim("chat/trimmed", "messages", unseen[0] + 1).await.unwrap();
    client.set_max_age("chat/expired", "messages", Some(Duration::from_millis(1))).await.unwrap();
    cluster.run("drop chat/dropped").await.text();
    client.erase("chat/erased", "messages", unseen[3]).await.unwrap();
    client.trim("chat/tidied", "messages", seen + 1).await.unwrap();
    let latest = || client.read("chat/expired", "messages", LogRange::LATEST, 1);
    eventually("it has expired", async || latest().await.unwrap().records.is_empty()).await;
    post("chat/erased", "behind").await;
    let mut changes = take_until(&mut member, "behind").await;
    post("chat/erased", "live").await;
    changes.extend(take_until(&mut member, "live").await);

    assert_eq!(records(&changes), ["behind", "live"]);
    let missed = changes.iter().filter(|it| it.kind == Kind::Missed);
    let missed = BTreeMap::from_iter(missed.map(|it| (it.partition.clone(), it.version)));
    assert_eq!(Vec::from_iter(missed.keys()), ["chat/dropped", "chat/expired", "chat/trimmed"]);
    assert!((0..3).all(|at| missed[&Bytes::from(rooms[at].clone())] > unseen[at]));
}

#[tokio::test]
async fn a_group_from_the_beginning_is_told_of_records_that_go_before_its_first_pass_has_reached_them()
 {
    let cluster = new_cluster(1, 1).await;
    let client = cluster.client().await;
    let rooms = Vec::from_iter((0..ROOMS).map(|room| format!("chat/{room}")));
    let mut unseen = BTreeMap::new();
    for room in &rooms {
        let position = client.append(room.clone(), "messages", vec![b'a'; 2000]).await.unwrap();
        unseen.insert(Bytes::from(room.clone()), position);
    }
    // One has acknowledged nothing when they go, and the other is amid its first pass.
    let options = GroupOptions { batch_bytes: 4096, ..messages() };
    let names = ["unbegun", "amid"];
    let mut members = names.map(|name| client.group(name, options.clone()));
    next_changes(&mut members[0]).await;
    let given = [Vec::new(), next_changes(&mut members[1]).await];
    assert!(members[1].acknowledge().await);
    for member in &mut members {
        member.leave().await;
    }
    for (number, (room, position)) in unseen.iter().enumerate() {
        match number % 3 {
            0 => _ = client.trim(room.clone(), "messages", position + 1).await.unwrap(),
            1 => _ = cluster.run(&format!("drop {}", room.escape_ascii())).await.text(),
            _ => {
                let age = Some(Duration::from_millis(1));
                client.set_max_age(room.clone(), "messages", age).await.unwrap();
            }
        }
    }
    for room in &rooms {
        let latest = || client.read(room.clone(), "messages", LogRange::LATEST, 1);
        eventually("it has gone", async || latest().await.unwrap().records.is_empty()).await;
    }
    client.append("chat/whole", "messages", "behind").await.unwrap();
    for ((member, mut changes), name) in members.iter_mut().zip(given).zip(names) {
        let since = std::time::Instant::now();
        let drain = async {
            loop {
                changes.extend(next_changes(member).await);
                member.acknowledge().await;
            }
        };
        let caught_up = eventually("it has caught up", async || {
            let groups = client.groups().await.unwrap();
            groups
                .iter()
                .any(|it| it.name == name && since.elapsed().as_millis() > it.lag_ms.into())
        });
        tokio::select! { () = caught_up => {}, never = drain => never }
        let untold = unseen.iter().filter(|&(room, &position)| {
            !changes.iter().filter(|it| it.partition == room).any(|it| match it.kind {
                Kind::Record(_) => it.version == position,
                Kind::Missed => it.version > position,
                _ => false,
            })
        });
        assert_eq!(Vec::from_iter(untold), [], "{name}");
        assert!(changes.iter().all(|it| it.kind != Kind::Missed || it.partition != "chat/whole"));
    }
}

#[tokio::test]
async fn the_command_keeps_its_lease_for_as_long_as_a_slow_pipe_is_taking_its_batch() {
    let cluster = new_cluster(1, 1).await;
    let client = cluster.client().await;
    client.append("chat/a", "messages", vec![b'a'; 1 << 18]).await.unwrap();
    let mut command =
        flotilla(&format!("changes --group push --log messages --addr {}", cluster.addr(0)));
    let mut command = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut pipe = command.stdout.take().unwrap();
    // Longer than a batch may be kept.
    for _ in 0..16 {
        pipe.read_exact(&mut [0; 4096]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    client.append("chat/a", "messages", "last").await.unwrap();
    let mut lines = BufReader::new(pipe).lines();
    let mut next = async || timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
    next().await;
    assert!(next().await.ends_with("\tlast"), "the batch has come again");
}

#[tokio::test]
async fn the_command_adds_whole_lines_to_a_file_that_ends_within_one() {
    let cluster = new_cluster(1, 1).await;
    let position = cluster.client().await.append("chat/a", "messages", "hello").await.unwrap();
    let (file, whole) = (tempfile::NamedTempFile::new().unwrap(), "record\tchat/a\tmessages");
    let cut = format!("{whole}\t{position}\thel");
    std::fs::write(&file, &cut).unwrap();
    let output = std::fs::File::options().append(true).open(&file).unwrap();
    let line = format!("changes --group push --log messages --addr {}", cluster.addr(0));
    let _command = flotilla(&line).stdout(output).kill_on_drop(true).spawn().unwrap();
    let text = || std::fs::read_to_string(&file).unwrap();
    eventually("it is printed", async || text().ends_with("hello\n")).await;
    let records = Vec::from_iter(text().lines().filter(|it| it.contains(whole)).map(String::from));
    assert_eq!(records, [format!("{cut}\t(cut short)"), format!("{cut}lo")]);
}

#[tokio::test]
async fn a_member_joins_while_the_list_of_groups_has_no_majority_and_is_listed_once_it_has() {
    let mut cluster = new_cluster(5, 20).await;
    let client = cluster.client().await;
    let routes = client.routes();
    let replicas = |name: &str| routes.replicas(routes.shard_of(name.as_bytes()));
    let lost = &replicas("flotilla/group/")[..2];
    let survivor = |prefix: &str| {
        let is_served = |it: &String| !lost.iter().all(|node| replicas(it).contains(node));
        (0..).map(|number| format!("{prefix}{number}")).find(is_served).unwrap()
    };
    let (room, partition) = (survivor("chat/"), survivor("flotilla/group/"));
    client.append(room, "messages", "hello").await.unwrap();
    let is_lost =
        |node: &usize| lost.iter().any(|&it| routes.addr(it) == Some(&cluster.addr(*node)));
    let lost = Vec::from_iter(cluster.nodes().filter(is_lost));
    cluster.kill(lost.clone());
    let name = partition.rsplit('/').next().unwrap();
    let mut member = client.group(name, messages());
    // With the leader of its own shard among those, the first attempts may fail.
    let is_given = |changes: Vec<Change>| records(&changes) == ["hello"];
    eventually("it is served", async || {
        let is_given = member.next().await.is_ok_and(is_given);
        member.acknowledge().await && is_given
    })
    .await;
    lost.into_iter().for_each(|node| cluster.restart(node));
    eventually("it is listed", async || {
        _ = member.next().await;
        client.groups().await.is_ok_and(|it| it.iter().any(|it| it.name == name))
    })
    .await;
}

#[tokio::test]
async fn the_commands_join_show_reset_and_delete_a_group_and_the_metrics_show_its_lag() {
    let cluster = new_cluster(1, 2).await;
    cluster.run("append chat/a messages old").await.text();
    let line = format!(
        "changes --group push --prefix chat/ --log messages --from-now --addr {}",
        cluster.addr(0)
    );
    let mut command = flotilla(&line).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(command.stdout.take().unwrap()).lines();
    let mut next_record = async || loop {
        let line = timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
        if line.starts_with("record") {
            return line.rsplit('\t').next().unwrap().to_string();
        }
    };
    await_shares(&cluster.client().await, &[2]).await;
    cluster.run("append chat/a messages new").await.text();
    assert_eq!(next_record().await, "new");
    let shown = cluster.run("groups push --json").await.json();
    assert_eq!((&shown["prefix"], &shown["log"]), (&"chat/".into(), &"messages".into()));
    assert_eq!(shown["members"][0]["slices"], serde_json::json!([0, 1]));
    assert!(cluster.run("groups push").await.text().contains("\t2 of 2\t"));

    cluster.run("groups push --delete").await.fails(1, "has members");
    cluster
        .run("changes --group push --prefix mail/")
        .await
        .fails(1, "was made for the prefix \"chat/\"");
    cluster.run("changes --group a,b").await.fails(1, "letters, digits");
    cluster.run("groups other --reset").await.fails(3, "there is no group other");
    cluster.run("groups push --reset").await.text();
    assert_eq!([next_record().await, next_record().await], ["old", "new"]);

    kill_process(Pid::from_raw(command.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(command.wait().await.unwrap().success());
    assert!(cluster.run("groups").await.text().contains("push\t0\t"));
    eventually("its lag shows", async || {
        cluster.http_get(0, "/metrics").await.contains("flotilla_group_members{group=\"push\"} 0")
            && cluster.metric(0, "flotilla_group_lag_seconds{group=\"push\"}").await >= 2
    })
    .await;
    cluster.run("append chat/a messages passed-over").await.text();
    cluster.run("groups push --reset --from-now").await.text();
    cluster.run("append chat/a messages last").await.text();
    let mut member = cluster.client().await.group("push", messages());
    assert_eq!(records(&take_until(&mut member, "last").await), ["last"]);
    member.leave().await;
    cluster.run("groups push --delete").await.text();
    cluster.run("groups push").await.fails(3, "there is no group push");
    cluster.run("groups push --delete").await.fails(3, "there is no group push");
}

#[tokio::test]
async fn requests_out_of_turn_and_state_that_was_overwritten_are_refused_and_lose_nothing() {
    let cluster = new_cluster(1, 1).await;
    let client = cluster.client().await;
    client.append("chat/a", "messages", "hello").await.unwrap();
    let code = |reply: Result<ConsumeReply, Status>| reply.unwrap_err().code();
    assert_eq!(
        code(Plain::open(&cluster, 0, Asked::Renew(1)).await.reply().await),
        Code::InvalidArgument
    );
    for wrong in [Plain::join(), Asked::Acknowledge(0), Asked::Acknowledge(99)] {
        let mut member = Plain::open(&cluster, 0, Plain::join()).await;
        member.reply().await.unwrap();
        assert_eq!(code(member.ask(wrong).await), Code::InvalidArgument);
    }
    let mut member = client.group("push", messages());
    take_until(&mut member, "hello").await;
    member.leave().await;

    client.put("flotilla/group/push", "roster/definition", "nonsense").await.unwrap();
    assert!(
        matches!(member.next().await, Err(Error::Invalid(why)) if why.contains("Delete the group"))
    );
    assert_eq!(client.groups().await.unwrap()[0].name, "push");
    assert_eq!(client.delete_group("push").await, Ok(true));
    take_until(&mut member, "hello").await;
}

#[tokio::test]
async fn a_group_outlasts_a_restart_and_goes_back_to_its_start_after_a_recovery_and_to_the_beginning_after_a_restore()
 {
    let (mut cluster, (_parent, directory)) = (new_cluster(1, 1).await, new_directory());
    let client = cluster.client().await;
    client.append("chat/a", "messages", "old").await.unwrap();
    let mut member = client.group("push", from_now());
    member.next().await.unwrap();
    member.leave().await;
    client.append("chat/a", "messages", "new").await.unwrap();
    cluster.run(&format!("backup {}", directory.display())).await.text();
    cluster.stop(0).await;
    cluster.restart(0);
    assert_eq!(records(&take_until(&mut member, "new").await), ["new"]);
    member.leave().await;

    cluster.run("recover --went-back --accept-data-loss").await.text();
    let restored = new_cluster(1, 3).await;
    restored.run(&format!("restore {}", directory.display())).await.text();
    for (cluster, wanted) in [(&cluster, &["new"][..]), (&restored, &["old", "new"])] {
        let mut member = cluster.client().await.group("push", from_now());
        let changes = take_until(&mut member, "new").await;
        assert!(matches!(changes[0].kind, Kind::Reset(_)));
        assert_eq!(records(&changes), wanted);
    }
}

#[tokio::test]
async fn an_attempt_at_a_reset_or_a_deletion_that_arrives_after_its_retry_does_nothing() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    let stub = GroupsClient::connect(format!("http://{}", cluster.addr(0))).await.unwrap();
    let reset = async || {
        let request = v1::ResetGroupRequest { group: "push".into(), from_now: true, change_id: 1 };
        stub.clone().reset_group(request).await.unwrap();
    };
    let delete = async |change_id| {
        let request = v1::DeleteGroupRequest { group: "push".into(), change_id };
        stub.clone().delete_group(request).await.unwrap().into_inner().existed
    };
    let make_group = async || {
        let mut member = client.group("push", from_now());
        member.next().await.unwrap();
        member.leave().await;
        await_shares(&client, &[]).await;
    };
    assert!(!delete(2).await);
    make_group().await;
    reset().await;
    assert!(delete(3).await);
    make_group().await;
    client.append("chat/0", "messages", "first").await.unwrap();

    reset().await;
    assert_eq!([delete(2).await, delete(3).await], [false, true]);
    assert_eq!(client.groups().await.unwrap().len(), 1);
    let mut member = client.group("push", from_now());
    client.append("chat/0", "messages", "last").await.unwrap();
    assert_eq!(records(&take_until(&mut member, "last").await)[0], "first");
}

#[tokio::test]
async fn an_attempt_at_a_reset_or_a_deletion_whose_retry_was_refused_is_refused_too() {
    let cluster = Cluster::start().await;
    let client = cluster.client().await;
    let stub = GroupsClient::connect(format!("http://{}", cluster.addr(0))).await.unwrap();
    let reset = v1::ResetGroupRequest { group: "push".into(), from_now: true, change_id: 1 };
    let delete = v1::DeleteGroupRequest { group: "push".into(), change_id: 2 };
    let refusal = stub.clone().reset_group(reset.clone()).await.unwrap_err();
    assert!(refusal.message().contains("there is no group"), "{refusal}");
    let mut member = client.group("push", from_now());
    member.next().await.unwrap();
    let refusal = stub.clone().delete_group(delete.clone()).await.unwrap_err();
    assert!(refusal.message().contains("has members"), "{refusal}");
    member.leave().await;
    await_shares(&client, &[]).await;

    let reset = stub.clone().reset_group(reset).await.err().map(|it| it.code());
    let delete = stub.clone().delete_group(delete).await.err().map(|it| it.code());
    assert_eq!([reset, delete], [Some(Code::InvalidArgument); 2]);
    assert_eq!(client.groups().await.unwrap().len(), 1);
}
