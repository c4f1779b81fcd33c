//! Users' shares of a node. The simulator and `benchmarks/tenants` show how long a quiet user waits.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use flotilla_client::{Client, Options};
use flotilla_known_issue::known_issue;
use flotilla_proto::error_from_status;
use flotilla_types::{Error, Limit};
use futures::future::join_all;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::*;
use crate::harness::{eventually, finish, flotilla, read_all};

async fn client(secured: &Secured, token: &str) -> Client {
    let options = Options { timeout: PATIENCE, dialer: secured.token(token), ..Options::default() };
    Client::connect(&secured.cluster.addrs(), options).await.unwrap()
}

#[tokio::test]
async fn a_ceiling_refuses_only_its_own_user_by_name_on_any_connection_until_it_is_lifted() {
    let secured = Secured::start().await;
    let capped = secured.cluster.run("user add capped --role write --max-rate 20").await.text();
    // Each call has a connection of its own, and some are forwarded.
    let refusals = async |token: &str| {
        let calls = (0..90).map(async |call| {
            let mut stub = secured.stub(&secured.token(token), call % 3);
            stub.put(patiently(put("chat/a"))).await.err().map(|it| error_from_status(&it))
        });
        Vec::from_iter(join_all(calls).await.into_iter().flatten())
    };
    let began = Instant::now();
    let (mut refused, mut made) = (Vec::new(), 0);
    while refused.is_empty() {
        let (own, others) = tokio::join!(refusals(&capped), refusals(&secured.writer));
        assert_eq!(others, []);
        (refused, made) = (own, made + 90);
        assert!((made - refused.len()) as f64 <= 20.0 * (began.elapsed().as_secs_f64() + 2.0));
    }
    assert!(refused.iter().all(|it| *it == Some(Error::Overloaded(Limit::Quota))), "{refused:?}");

    let on_stream = client(&secured, &capped).await;
    let began = Instant::now();
    join_all((0..60).map(async |_| on_stream.put("chat/a", "k", "").await.unwrap())).await;
    assert!(began.elapsed() > Duration::from_secs(1), "it has 20 at once, and 20 a second");

    secured.cluster.run("user set capped --no-max-rate").await.text();
    eventually("it is lifted", async || refusals(&capped).await.is_empty()).await;
}

#[tokio::test]
async fn a_ceiling_counts_each_of_many_reads_or_writes() {
    let secured = Secured::start().await;
    let add = async |name| {
        let line = format!("user add {name} --role write --max-rate 20");
        secured.token(&secured.cluster.run(&line).await.text())
    };
    let (reader, writer) = tokio::join!(add("ann"), add("bob"));
    let calls = |request| vec![v1::Call { tag: 0, request: Some(request) }; 500];
    let reads = v1::ReadManyRequest { calls: calls(v1::call::Request::Get(get("chat/a"))) };
    let writes = v1::WriteManyRequest { calls: calls(v1::call::Request::Put(put("chat/a"))) };

    let (began, mut served) = (Instant::now(), [0, 0]);
    // One of them leads the room, and the others forward.
    for node in secured.cluster.nodes() {
        let read = secured.stub(&reader, node).read_many(patiently(reads.clone())).await;
        let written = secured.stub(&writer, node).write_many(patiently(writes.clone())).await;
        let replies = [read.unwrap().into_inner().replies, written.unwrap().into_inner().replies];
        for (served, replies) in served.iter_mut().zip(replies) {
            for reply in replies {
                match reply.result.unwrap() {
                    v1::reply::Result::Error(error) => {
                        assert_eq!(Error::from(error), Error::Overloaded(Limit::Quota))
                    }
                    _ => *served += 1,
                }
            }
        }
    }
    // The room's leader may change, and each node has a ceiling of its own.
    let allowed = 3 * 20 * (began.elapsed().as_secs() + 2);
    assert!(served.iter().all(|it| (1..=allowed).contains(it)), "{served:?} of {allowed}");
}

#[tokio::test]
async fn writes_that_wait_at_the_turnstile_take_effect_once_though_a_node_is_killed() {
    const ROOMS: usize = 8;
    const EACH: usize = 2000;
    let mut secured = Secured::start().await;
    let other = secured.cluster.run("user add other --role write").await.text();
    let (loud, quiet) = (client(&secured, &secured.writer).await, client(&secured, &other).await);
    let rooms = || (0..ROOMS).map(|room| format!("chat/{room}"));
    let call_quietly = async || {
        join_all(rooms().map(async |room| quiet.put(room, "quiet", "").await.unwrap())).await
    };
    call_quietly().await;
    // A node looks at who has called ten times a second.
    tokio::time::sleep(Duration::from_millis(300)).await;

    let append = async |room: String, number: usize| {
        loud.append(room, "messages", format!("{number:0500}")).await.unwrap()
    };
    let flood = async |room: String| {
        let mut positions = Vec::new();
        for wave in Vec::from_iter(0..EACH).chunks(500) {
            positions.extend(join_all(wave.iter().map(|&it| append(room.clone(), it))).await);
        }
        positions
    };
    let disturb = async {
        call_quietly().await;
        secured.cluster.kill([1]);
        call_quietly().await;
    };
    let (positions, ()) = tokio::join!(join_all(rooms().map(flood)), disturb);
    for (room, positions) in rooms().zip(positions) {
        let found = read_all(&quiet, &room).await.into_iter().map(|it| (it.position, it.value));
        let made = (0..EACH).map(|number| (positions[number], format!("{number:0500}").into()));
        assert!(found.eq(BTreeSet::from_iter(made)), "{room} differs");
    }
}

/// The nodes share one core, which the flood is far beyond.
#[tokio::test]
#[known_issue("flood-delays-a-quiet-user", fails_with = "the quiet user's p99", sometimes)]
async fn a_quiet_user_is_answered_within_25_ms_beside_a_flood_of_unary_calls() {
    let mut secured = Secured::start().await;
    let loud = secured.cluster.run("user add loud --role write").await.text();
    let quiet = secured.cluster.run("user add quiet --role write").await.text();
    let (all, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set((0..CpuSet::MAX_CPU).find(|&it| all.is_set(it)).unwrap());
    secured.cluster.kill(0..3);
    sched_setaffinity(None, &one).unwrap();
    secured.cluster.restart_all();
    sched_setaffinity(None, &all).unwrap();
    secured.cluster.await_whole().await;

    let bench = async |token: &str, load: &str| {
        let (addr, kind) = (secured.cluster.address(), "--workload crowd --unary --threads 1");
        let times = "--warmup 1s --duration 3s --timeout 2s";
        let mut bench = flotilla(&format!("bench --addr {addr} {kind} {times} {load} --json"));
        bench.env("FLOTILLA_TLS_CA", secured.cluster.certs().join("ca.crt"));
        bench.env("FLOTILLA_TOKEN", token);
        serde_json::from_str::<serde_json::Value>(&finish(bench).await.stdout).ok()
    };
    let (flood, quiet) = tokio::join!(
        bench(&loud, "--rate 20000 --connections 20"),
        bench(&quiet, "--rate 200 --connections 1")
    );
    assert!(flood.iter().chain(&quiet).all(|it| it["wrong_answers"] == 0), "{flood:?} {quiet:?}");
    let p99_ms = flood.and(quiet).and_then(|it| it["write_p99_ms"].as_f64());
    assert!(p99_ms.is_some_and(|it| it <= 25.0), "the quiet user's p99 was {p99_ms:?} ms");
}

#[tokio::test]
async fn a_ceiling_counts_a_call_only_at_the_node_that_runs_it() {
    let secured = Secured::start().await;
    let leaders = async || {
        let mut rooms = std::collections::BTreeMap::new();
        for room in (0..40).map(|it| format!("room-{it}")) {
            rooms.insert(secured.cluster.leader_of(&room).await, room);
        }
        rooms
    };
    for attempt in 0.. {
        let user = secured.add_user(&format!("user-{attempt} --role write --max-rate 10")).await;
        let (rooms, stub) = (leaders().await, secured.stub(&user, 0));
        let puts = |count| {
            let put = |room: &String| v1::PutRequest { partition: room.clone().into(), ..put("") };
            Vec::from_iter(rooms.values().flat_map(|room| vec![put(room); count]))
        };
        // Each node leads nine of these, and the first is sent them all.
        let call = |put| v1::Call { tag: 0, request: Some(v1::call::Request::Put(put)) };
        let many = v1::WriteManyRequest { calls: puts(5).into_iter().map(call).collect() };
        let many = async { stub.clone().write_many(patiently(many)).await.unwrap().into_inner() };
        let alone = puts(4).into_iter().map(async |it| stub.clone().put(patiently(it)).await);
        let (many, alone) = tokio::join!(many, join_all(alone));
        if rooms.len() > 1 && rooms == leaders().await {
            let has_failed =
                |it: &&v1::Reply| matches!(it.result, Some(v1::reply::Result::Error(_)));
            assert_eq!(many.replies.iter().find(has_failed), None);
            return alone.into_iter().for_each(|it| _ = it.unwrap());
        }
        assert!(attempt < 10, "the leaders have not settled");
    }
}
