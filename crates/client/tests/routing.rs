//! What the client does when nodes redirect, refuse, hang up and fall silent.

mod fake;
mod naming;
mod thrift;

use std::time::Duration;

use fake::{Cluster, Step};
use flotilla_client::{Client, Error, Followed, Options};
use flotilla_types::{Limit, LogRange, Token};
use futures::future::{FutureExt, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::timeout;

const PATIENT: Duration = Duration::from_secs(30);
const HASTY: Duration = Duration::from_secs(1);

async fn append(client: &Client) -> Result<u64, Error> {
    client.append("room", "log", "hello").await
}

async fn append_many(client: &Client, count: usize) -> Vec<Result<u64, Error>> {
    join_all((0..count).map(|_| append(client))).await
}

#[tokio::test]
async fn a_redirect_is_followed_and_remembered() {
    let cluster = Cluster::start();
    cluster.state().leader = 3;
    let client = cluster.client(PATIENT).await;
    assert_eq!((append(&client).await, append(&client).await), (Ok(10), Ok(20)));
    assert_eq!(cluster.state().calls, [1, 3, 3]);
}

#[tokio::test]
async fn old_calls_are_forwarded_past_a_leader_that_is_heard_often_but_cannot_be_used() {
    let cluster = Cluster::start();
    cluster.state().flapping = 1;
    let client = cluster.client(Duration::from_secs(8)).await;
    assert!(append_many(&client, 50).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn concurrent_calls_share_messages() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    assert!(append_many(&client, 5000).await.iter().all(Result::is_ok));
    assert_eq!(cluster.state().log.len(), 5000);
    assert!(cluster.state().messages.len() < 500);
}

#[tokio::test]
async fn a_large_write_that_is_slow_to_commit_is_sent_once() {
    let cluster = Cluster::start();
    cluster.state().delay_if_forwarded = Duration::from_secs(5);
    let client = cluster.client(PATIENT).await;
    assert_eq!(client.append("room", "log", vec![0; 200_000]).await, Ok(10));
    assert_eq!(cluster.state().forwarded, 1);
}

#[tokio::test]
async fn a_large_write_stays_with_a_node_only_while_that_is_taking_it_in() {
    let attempts = async |signs_of_life| {
        let cluster = Cluster::with_signs_of_life(signs_of_life);
        cluster.state().delay_if_forwarded = Duration::from_secs(5);
        cluster.state().leader = 2;
        let client = cluster.client(PATIENT).await;
        assert_eq!(client.append("room", "log", vec![0; 200_000]).await, Ok(10));
        cluster.state().forwarded
    };
    assert_eq!(tokio::join!(attempts(Some(Duration::from_millis(50))), attempts(None)), (1, 2));
}

#[tokio::test]
async fn many_large_writes_leave_a_node_that_sits_on_them() {
    let cluster = Cluster::start();
    cluster.state().delay_if_forwarded = Duration::from_secs(25);
    let client = cluster.client(Duration::from_secs(30)).await;
    // Spread over a second, so that one of them is always ready to ping.
    let write = async |number: u32| {
        tokio::time::sleep(Duration::from_millis(25) * number).await;
        client.append("room", "log", vec![0; 200_000]).await.unwrap();
    };
    let depose = async {
        tokio::time::sleep(Duration::from_millis(1500)).await;
        cluster.state().delay_if_forwarded = Duration::ZERO;
        cluster.state().leader = 2;
        std::time::Instant::now()
    };
    let (deposed_at, _) = tokio::join!(depose, futures::future::join_all((0..40).map(write)));
    assert!(deposed_at.elapsed() < Duration::from_secs(5), "{:?}", deposed_at.elapsed());
}

#[tokio::test]
async fn a_large_write_outwaits_a_handshake_of_several_long_round_trips() {
    let cluster = Cluster::start();
    let client = cluster.client(Duration::from_secs(30)).await;
    client.append("room", "log", "small").await.unwrap();
    cluster.state().handshake = Duration::from_secs(4);
    client.append("room", "log", vec![0; 200_000]).await.unwrap();
}

#[tokio::test]
async fn a_small_call_does_not_wait_behind_a_crowd_of_larger_ones() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    let sizes = [8000; 100].into_iter().chain([5]);
    let positions = join_all(sizes.map(|size| client.append("room", "log", vec![0; size]))).await;
    let positions = Vec::from_iter(positions.into_iter().map(Result::unwrap));
    assert!(positions[100] < positions[99], "{positions:?}");
}

#[tokio::test]
async fn a_write_whose_reply_is_lost_takes_effect_once() {
    let cluster = Cluster::start();
    cluster.state().script.push_back(Step::ApplyAndHangUp);
    assert_eq!(append(&cluster.client(PATIENT).await).await, Ok(10));
    assert_eq!(cluster.state().log.len(), 1);
}

#[tokio::test]
async fn a_call_that_a_live_node_sits_on_is_tried_again() {
    let cluster = Cluster::start();
    cluster.state().script.push_back(Step::Ignore);
    assert_eq!(append(&cluster.client(PATIENT).await).await, Ok(10));
}

/// As a node that is starved of CPU does, with what it committed before it was deposed.
#[tokio::test]
async fn a_write_leaves_a_node_that_answers_only_old_calls() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    let mut writes = Vec::new();
    for count in 1..=40 {
        let client = client.clone();
        cluster.state().delay = HASTY / 2 * count;
        writes.push(tokio::spawn(async move { append(&client).await }));
        while cluster.state().log.len() < count as usize {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    cluster.state().leader = 2;
    cluster.state().delay = Duration::ZERO;
    assert_eq!(timeout(5 * HASTY, writes.pop().unwrap()).await.unwrap().unwrap(), Ok(400));
}

#[tokio::test]
async fn after_an_unknown_attempt_only_the_outcome_ends_the_doubt() {
    let guard_failed = Error::GuardFailed { guard: 0, version: None };
    let cases = [
        (Error::NoQuorum, Error::Interrupted),
        (Error::Overloaded(Limit::Requests), Error::Interrupted),
        (Error::DiskFull, Error::Interrupted),
        (Error::ExpiredRequestId, Error::ExpiredRequestId),
        (guard_failed.clone(), guard_failed),
    ];
    let run = async |first, (refusal, expected): (Error, Error)| {
        let cluster = Cluster::start();
        cluster.state().script.push_back(first);
        cluster.state().refusal = Some(refusal);
        assert_eq!(append(&cluster.client(HASTY).await).await, Err(expected));
    };
    join_all(cases.clone().map(|case| run(Step::ApplyAndHangUp, case))).await;
    join_all(cases.map(|case| run(Step::Fail(Error::Interrupted), case))).await;
}

#[tokio::test]
async fn a_write_that_is_unanswered_at_its_deadline_is_unknown() {
    let cluster = Cluster::start();
    cluster.state().script.push_back(Step::Ignore);
    assert_eq!(append(&cluster.client(HASTY).await).await, Err(Error::Interrupted));
}

#[tokio::test]
async fn a_majority_is_said_to_be_missing_only_if_a_replica_says_so() {
    let cluster = Cluster::start();
    cluster.state().refusal = Some(Error::NotLeader { leader: None });
    let client = cluster.client(HASTY).await;
    // All but the scout are held, and it may be in flight at its deadline.
    let outcomes = join_all([(); 4].map(|()| append(&client))).await;
    assert!(
        outcomes.contains(&Err(Error::DeadlinePassed)) && !outcomes.contains(&Err(Error::NoQuorum))
    );
    cluster.state().refusal = Some(Error::NoQuorum);
    assert!(join_all([(); 4].map(|()| append(&client))).await.contains(&Err(Error::NoQuorum)));
}

#[tokio::test]
async fn a_final_refusal_is_reported_as_not_applied() {
    let cluster = Cluster::start();
    cluster.state().script.extend(
        [Error::NoQuorum, Error::Overloaded(Limit::Requests), Error::DiskFull].map(Step::Fail),
    );
    assert_eq!(append(&cluster.client(PATIENT).await).await, Err(Error::DiskFull));
}

#[tokio::test]
async fn a_silent_leader_is_left_without_a_retry_storm() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    append(&client).await.unwrap();
    cluster.state().silent = 1;

    // The followers keep naming the silent node until they have been asked ten times.
    let elect = async {
        while cluster.state().calls.iter().filter(|&&node| node != 1).count() < 10 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        cluster.state().leader = 2;
    };
    let (results, ()) = tokio::join!(append_many(&client, 1000), elect);

    assert!(results.iter().all(Result::is_ok));
    let state = cluster.state();
    assert_eq!(state.log.len(), 1001);
    assert!(state.calls.len() < 2050, "once to each leader, and a scout: {}", state.calls.len());
}

#[tokio::test]
async fn steady_callers_resume_after_an_outage_that_outlasts_their_timeout() {
    // One that may scout, and one that needs a probe.
    let run = async |size| {
        let cluster = Cluster::start();
        cluster.state().refusal = Some(Error::NoQuorum);
        let client = cluster.client(2 * HASTY).await;
        let (mut calls, mut has_returned) = (FuturesUnordered::new(), false);
        let mut arrivals = tokio::time::interval(Duration::from_millis(10));
        loop {
            tokio::select! {
                _ = arrivals.tick() => calls.push(client.append("room", "log", vec![0; size])),
                Some(result) = calls.next() => match result {
                    Ok(_) => return,
                    Err(_) if has_returned => {}
                    Err(_) => {
                        let mut state = cluster.state();
                        (state.refusal, state.delay, has_returned) = (None, HASTY / 2, true);
                    }
                },
            }
        }
    };
    timeout(PATIENT / 2, join_all([5, 3000].map(run))).await.expect("no write succeeds");
}

#[tokio::test]
async fn writes_to_many_shards_resume_as_soon_as_a_long_outage_ends() {
    let cluster = Cluster::start();
    cluster.state().replicas = [1, 2, 3].repeat(400);
    cluster.state().equal_shards = 400;
    cluster.state().refusal = Some(Error::NoQuorum);
    let client = cluster.client(PATIENT).await;
    let writes = (0..400).map(|room| client.append(format!("room-{room}"), "log", "hello"));
    let outage = async {
        tokio::time::sleep(4 * HASTY).await;
        cluster.state().refusal = None;
        tokio::time::Instant::now()
    };
    let (results, ended) = tokio::join!(join_all(writes), outage);
    assert!(results.iter().all(Result::is_ok));
    assert!(ended.elapsed() < HASTY / 2, "the last waited {:?} more", ended.elapsed());
}

#[tokio::test]
async fn a_write_waits_at_every_replica_while_an_election_is_slow() {
    let cluster = Cluster::start();
    cluster.state().leader = 0;
    let client = cluster.client(PATIENT).await;
    let election = async {
        while !cluster.state().calls.contains(&3) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        cluster.state().delay = HASTY;
        tokio::time::sleep(HASTY / 2).await;
        // A lone scout asks one replica in a second.
        loop {
            cluster.state().calls.clear();
            tokio::time::sleep(HASTY / 2).await;
            if [1, 2, 3].iter().all(|node| cluster.state().calls.contains(node)) {
                return;
            }
        }
    };
    tokio::select! {
        _ = append_many(&client, 10) => panic!("there is no leader"),
        ended = timeout(PATIENT / 3, election) => ended.unwrap(),
    }
}

#[tokio::test]
async fn a_write_that_a_slow_leader_keeps_holds_up_no_later_one() {
    let cluster = Cluster::start();
    cluster.state().script.push_back(Step::Ignore);
    cluster.state().delay_if_forwarded = PATIENT;
    let client = cluster.client(PATIENT).await;
    let later = async {
        while cluster.state().forwarded == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        append(&client).await
    };
    tokio::select! {
        biased;
        position = later => assert_eq!(position, Ok(10)),
        _ = append(&client) => panic!("the later one has waited"),
    }
}

#[tokio::test]
async fn a_leader_that_only_the_client_cannot_reach_is_reached_through_a_follower() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    append(&client).await.unwrap();
    cluster.state().silent = 1;

    assert!(append_many(&client, 100).await.iter().all(Result::is_ok));
    assert_eq!(cluster.state().log.len(), 101);
}

#[tokio::test]
async fn a_cluster_whose_advertised_addresses_lead_nowhere_is_reached_through_the_seed() {
    let cluster = Cluster::start();
    cluster.state().advertised = Some("127.0.0.1:1");
    cluster.state().leader = 0;
    let client = cluster.client(PATIENT).await;
    assert!(append_many(&client, 100).await.iter().all(Result::is_ok));
    assert_eq!(cluster.state().log.len(), 100);
}

#[tokio::test]
async fn calls_that_a_balancer_gives_to_a_frozen_node_are_sent_again() {
    let cluster = Cluster::start();
    cluster.state().advertised = Some("127.0.0.1:1");
    cluster.state().leader = 0;
    let balancer = [cluster.state().addrs[0].clone()];
    let options = Options { timeout: PATIENT, ..Options::default() };
    let client = Client::connect(&balancer, options).await.unwrap();
    append(&client).await.unwrap();

    cluster.state().lost_forwards = 1;
    client.read("room", "log", LogRange::From(0), 1).await.unwrap();

    // Other large writes keep the connection from falling silent.
    cluster.state().lost_forwards = 1;
    let large = || client.append("room", "log", vec![0; 200_000]);
    let others = async {
        loop {
            tokio::time::sleep(Duration::from_millis(200)).await;
            large().await.unwrap();
        }
    };
    tokio::select! {
        written = large() => assert!(written.is_ok(), "{written:?}"),
        () = others => {}
    }
    assert_eq!(cluster.state().lost_forwards, 0);
}

#[tokio::test]
async fn a_shard_whose_routes_name_only_removed_nodes_is_reached_through_one_that_is_left() {
    let cluster = Cluster::start();
    cluster.state().replicas = vec![7, 8, 9];
    assert_eq!(append(&cluster.client(PATIENT / 3).await).await, Ok(10));
}

#[tokio::test]
async fn a_call_that_reaches_no_node_names_the_addresses() {
    let cluster = Cluster::start();
    let seeds = {
        let mut state = cluster.state();
        (state.foreign, state.silent, state.replicas) = (1, 2, vec![1, 2, 0]);
        state.addrs.truncate(2);
        state.addrs.clone()
    };
    let options = Options { timeout: HASTY, ..Options::default() };
    let client = Client::connect(&seeds, options).await.unwrap();
    let error = append(&client).await.unwrap_err().to_string();
    assert!(error.starts_with("not applied"), "{error}");
    assert!(seeds.iter().all(|seed| error.contains(seed)), "{error}");
}

#[tokio::test]
async fn calls_for_a_shard_with_no_leader_take_only_half_of_the_clients_room() {
    let cluster = Cluster::start();
    cluster.state().refusal = Some(Error::NoQuorum);
    let addrs = cluster.state().addrs.clone();
    let options = Options { timeout: HASTY, max_pending_calls: 100, ..Options::default() };
    let client = Client::connect(&addrs, options).await.unwrap();
    let later = async {
        while cluster.state().calls.len() < 2 {
            tokio::task::yield_now().await;
        }
        append_many(&client, 99).await
    };
    let (_, results) = tokio::join!(append(&client), later);
    let refused = results.iter().filter(|&it| *it == Err(Error::Overloaded(Limit::Client)));
    assert!((45..=55).contains(&refused.count()));
}

/// On a busy machine the held calls may be tried again, and answered, first.
#[tokio::test]
async fn calls_that_one_shards_leader_holds_leave_room_for_another_shards() {
    let cluster = Cluster::start();
    cluster.state().equal_shards = 2;
    cluster.state().replicas = vec![1, 2, 3, 1, 2, 3];
    cluster.state().script.extend((0..100).map(|_| Step::Ignore));
    cluster.state().delay_if_forwarded = PATIENT;
    let addrs = cluster.state().addrs.clone();
    let options = Options { timeout: PATIENT, max_pending_calls: 100, ..Options::default() };
    let client = Client::connect(&addrs, options).await.unwrap();
    let half = |room: &str| Token::of(room.as_bytes()).0 >> 31;
    let other = (0..).map(|it| format!("room{it}")).find(|it| half(it) != half("room")).unwrap();
    let later = async {
        while cluster.state().calls.len() < 50 {
            tokio::task::yield_now().await;
        }
        cluster.state().script.clear();
        client.append(other, "log", "hello").await
    };
    let held = append_many(&client, 100).then(|_| std::future::pending());
    tokio::select! {
        position = later => assert!(position.is_ok(), "{position:?}"),
        () = held => {}
    }
}

#[tokio::test]
async fn overload_is_not_multiplied_by_retries() {
    let cluster = Cluster::start();
    cluster.state().refusal = Some(Error::Overloaded(Limit::Requests));
    let results = append_many(&cluster.client(HASTY).await, 5000).await;
    assert!(results.iter().all(Result::is_err));
    assert!(cluster.state().calls.len() < 5500);
}

#[tokio::test]
async fn refused_calls_keep_their_timeout_and_go_before_a_new_one() {
    let cluster = Cluster::start();
    cluster.state().refusal = Some(Error::Overloaded(Limit::Requests));
    let client = cluster.client(PATIENT).await;
    let new = async {
        tokio::time::sleep(HASTY).await;
        append(&client).await.unwrap()
    };
    let relief = async {
        tokio::time::sleep(HASTY * 11 / 10).await;
        cluster.state().refusal = None;
    };
    let (old, new, ()) = tokio::join!(append_many(&client, 1000), new, relief);
    let earlier = old.into_iter().map(Result::unwrap).filter(|&position| position < new).count();
    assert!(earlier >= 900, "only {earlier} went first");
    assert!(cluster.state().calls.len() < 2500);
}

#[tokio::test]
async fn once_calls_have_waited_for_long_new_ones_are_turned_away() {
    let cluster = Cluster::start();
    cluster.state().refusal = Some(Error::Overloaded(Limit::Copyset));
    let client = cluster.client(16 * HASTY).await;
    let new = async {
        tokio::time::sleep(3 * HASTY).await;
        assert_eq!(append(&client).await, Err(Error::Overloaded(Limit::Client)));
        cluster.state().refusal = None;
    };
    let (old, ()) = tokio::join!(append_many(&client, 1000), new);
    assert!(old.iter().all(Result::is_ok));
}

#[tokio::test]
async fn calls_that_wait_in_line_for_a_node_that_falls_silent_go_to_its_successor() {
    let cluster = Cluster::start();
    cluster.state().refusal = Some(Error::Overloaded(Limit::Requests));
    let client = cluster.client(PATIENT).await;
    let failover = async {
        tokio::time::sleep(HASTY / 2).await;
        let mut state = cluster.state();
        (state.silent, state.leader, state.refusal) = (1, 2, None);
    };
    let (results, ()) = tokio::join!(append_many(&client, 2000), failover);
    assert!(results.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_shard_that_moved_is_found_through_newer_routes() {
    let cluster = Cluster::start();
    cluster.state().replicas = vec![1, 0, 0];
    let client = cluster.client(PATIENT).await;
    {
        let mut state = cluster.state();
        (state.replicas, state.leader, state.routes_version) = (vec![3, 0, 0], 3, 2);
    }
    assert_eq!(append(&client).await, Ok(10));
}

#[tokio::test]
async fn a_leader_is_kept_while_its_shard_moves_away() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    append(&client).await.unwrap();
    {
        let mut state = cluster.state();
        (state.replicas, state.routes_version) = (vec![2, 3, 0], 2);
    }
    // Long enough for the client to have fetched the new routes.
    for _ in 0..60 {
        append(&client).await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(cluster.state().calls.iter().all(|&node| node == 1));
}

#[tokio::test]
async fn calls_that_wait_for_one_shard_move_to_the_shard_that_takes_their_tokens() {
    let cluster = Cluster::start();
    cluster.state().replicas = vec![1, 0, 0];
    let client = cluster.client(PATIENT).await;
    append(&client).await.unwrap();
    let change = |leader, replicas: &[u32], first_tokens: &[u32]| {
        let mut state = cluster.state();
        (state.leader, state.replicas, state.first_tokens) =
            (leader, replicas.into(), first_tokens.into());
        state.routes_version += 1;
    };
    // The old shard's node gives no hint, so only the new range can lead to node 2.
    change(2, &[1, 0, 0, 2, 0, 0], &[Token::of(b"room").0]);
    assert!(append_many(&client, 100).await.iter().all(Result::is_ok));
    change(1, &[1, 0, 0], &[]);
    assert!(append_many(&client, 100).await.iter().all(Result::is_ok));
    assert_eq!(cluster.state().log.len(), 201);
}

#[tokio::test]
async fn routes_without_ranges_are_refused_at_once() {
    let cluster = Cluster::start();
    cluster.state().equal_shards = 0;
    let refusal = timeout(PATIENT / 2, cluster.connect(PATIENT)).await.unwrap().unwrap_err();
    assert!(refusal.to_string().contains("lack token ranges"), "{refusal}");
}

#[tokio::test]
async fn a_node_of_another_cluster_is_sent_no_calls() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    cluster.state().foreign = 1;
    cluster.state().leader = 2;
    assert_eq!(append(&client).await, Ok(10));
    assert!(!cluster.state().calls.contains(&1));
}

#[tokio::test]
async fn a_node_in_an_earlier_epoch_than_the_client_has_seen_is_not_believed() {
    let cluster = Cluster::start();
    let served = cluster.client(3 * HASTY).await;
    cluster.state().epoch = 1;
    let only_connected = cluster.client(3 * HASTY).await;
    append(&served).await.unwrap();

    cluster.state().epoch = 0;
    let error = append(&only_connected).await.unwrap_err().to_string();
    assert!(error.starts_with("not applied") && error.contains("in epoch 0"), "{error}");
    assert!(append(&served).await.is_err());
}

/// On any other, a lossy link keeps them waiting while the pings say that all is well.
async fn assert_followers_share_the_connection_that_is_pinged(count: usize) {
    // A busy machine may make the client dial again.
    for _ in 0..5 {
        let cluster = Cluster::start();
        cluster.state().replicas = vec![1, 0, 0];
        let client = cluster.client(PATIENT).await;
        append(&client).await.unwrap();
        let mut followers = Vec::from_iter((0..count).map(|_| client.follow("room", "log", 0)));
        assert!(join_all(followers.iter_mut().map(|it| it.next())).await.iter().all(Result::is_ok));
        if cluster.state().connections.len() == 1 {
            return;
        }
    }
    panic!("some follow on another connection");
}

#[tokio::test]
async fn fifty_followers_of_a_node_share_the_connection_that_is_pinged() {
    assert_followers_share_the_connection_that_is_pinged(50).await;
}

#[tokio::test]
async fn a_thousand_followers_of_a_node_share_the_connection_that_is_pinged() {
    assert_followers_share_the_connection_that_is_pinged(1000).await;
}

#[tokio::test]
async fn a_follower_misses_and_repeats_nothing_across_failovers() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    append(&client).await.unwrap();
    let mut follower = client.follow("room", "log", 11);

    // A handover, and then a silent failure.
    for (leader, silent) in [(1, 0), (2, 0), (3, 2)] {
        cluster.state().leader = leader;
        cluster.state().silent = silent;
        for position in [append(&client).await.unwrap(), append(&client).await.unwrap()] {
            let Ok(Followed::Record(record)) = follower.next().await else { panic!("no record") };
            assert_eq!(record.position, position);
        }
    }
}

#[tokio::test]
async fn a_follower_whose_streams_keep_breaking_gets_each_record_once_by_its_reads() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    let mut follower = client.follow("room", "log", 0);
    for breaks in [true, true, false, false, true] {
        cluster.state().on_follow = breaks.then_some(Step::Fail(Error::Interrupted));
        for position in [append(&client).await.unwrap(), append(&client).await.unwrap()] {
            let Ok(Followed::Record(record)) = follower.next().await else { panic!("no record") };
            assert_eq!(record.position, position);
        }
    }
}

#[tokio::test]
async fn a_watch_that_gets_nothing_but_resets_ends() {
    let cluster = Cluster::start();
    cluster.state().only_resets = true;
    let mut watch = cluster.client(HASTY).await.watch_prefix("room", "");
    let mut resets = 0;
    let ending = async {
        while watch.next().await.is_ok() {
            resets += 1;
        }
    };
    timeout(PATIENT, ending).await.expect("it never ends");
    assert!(resets > 0);
}

#[tokio::test]
async fn a_forwarded_subscription_that_gets_nothing_but_heartbeats_ends() {
    let cluster = Cluster::start();
    cluster.state().only_heartbeats = true;
    let mut all = cluster.client(HASTY).await.subscriptions().only_at_leaders();
    let key = all.add(flotilla_client::Subscription::key("room", "key"), ());
    let events = timeout(PATIENT, all.next()).await.expect("it never ends");
    assert_eq!(events, [(key, (), flotilla_client::Event::Ended(Error::DeadlinePassed))]);
}

#[tokio::test]
async fn a_node_that_forwards_does_not_wait_again_after_the_leader_has_run_out_of_time() {
    use flotilla_client::{Event, Subscription};
    let cluster = Cluster::start();
    let client = cluster.client(10 * PATIENT).await;
    append(&client).await.unwrap();
    let mut all = client.subscriptions().only_at_leaders();
    let key = all.add(Subscription::log("room", "log", 0), ());
    assert!(matches!(all.next().await[..], [(_, (), Event::Record(_))]));
    cluster.state().only_heartbeats = true;
    cluster.state().ends_with = Some(Error::DeadlinePassed);
    let events = timeout(PATIENT, all.next()).await.expect("its timeout began afresh");
    assert_eq!(events, [(key, (), Event::Ended(Error::DeadlinePassed))]);
}

#[tokio::test]
async fn a_follower_that_is_not_served_says_so_however_often_its_wait_is_cancelled() {
    let run = async |(step, expected)| {
        let cluster = Cluster::start();
        let client = cluster.client(HASTY).await;
        append(&client).await.unwrap();
        cluster.state().on_follow = Some(step);
        let mut follower = client.follow("room", "log", 0);
        let mut next = async || {
            for _ in 0..300 {
                if let Ok(followed) = timeout(PATIENT / 300, follower.next()).await {
                    return followed;
                }
            }
            panic!("the follower says nothing");
        };
        assert_eq!(next().await, Err(expected));

        cluster.state().on_follow = None;
        assert!(matches!(next().await, Ok(Followed::Record(record)) if record.position == 10));
    };
    let refused =
        (Step::Fail(Error::Overloaded(Limit::Requests)), Error::Overloaded(Limit::Requests));
    join_all([refused, (Step::Ignore, Error::DeadlinePassed)].map(run)).await;
}

#[tokio::test]
async fn a_write_to_a_shard_that_waits_for_a_node_says_so_though_later_refusals_are_late() {
    use flotilla_types::{AwaitedPeer, NodeId};
    let cluster = Cluster::start();
    let waits = Error::Unconfirmed { node: NodeId(1), peer: AwaitedPeer::Absent(NodeId(3)) };
    cluster.state().script.extend([Step::Fail(waits.clone()), Step::Ignore]);
    assert_eq!(append(&cluster.client(HASTY).await).await, Err(waits));
}

#[tokio::test]
async fn a_feed_is_not_served_in_an_earlier_epoch_than_a_call_or_another_feed_has_seen() {
    let cluster = Cluster::start();
    let (calling, feeding) = (cluster.client(3 * HASTY).await, cluster.client(3 * HASTY).await);
    let catch_up = async |client: &Client| {
        let mut feed = client.changes(Default::default());
        while feed.next().await?.shards_behind > 0 {}
        Ok::<_, Error>(())
    };
    cluster.state().epoch = 1;
    append(&calling).await.unwrap();
    catch_up(&feeding).await.unwrap();

    cluster.state().epoch = 0;
    let outcomes = tokio::join!(catch_up(&calling), catch_up(&feeding), append(&feeding));
    assert!(matches!(outcomes, (Err(_), Err(_), Err(_))), "{outcomes:?}");
}

#[tokio::test]
async fn a_watch_that_never_gets_more_than_part_of_its_state_ends() {
    let cluster = Cluster::start();
    cluster.state().only_resets = true;
    cluster.state().sends_part = true;
    let mut watch = cluster.client(3 * HASTY).await.watch_prefix("room", "");
    let ending = async { while watch.next().await.is_ok() {} };
    timeout(PATIENT, ending).await.expect("it never ends");
}

#[tokio::test]
async fn time_in_which_a_subscription_is_not_polled_does_not_count_toward_its_timeout() {
    let cluster = Cluster::start();
    let client = cluster.client(5 * HASTY).await;
    append(&client).await.unwrap();
    let mut all = client.subscriptions();
    all.add(flotilla_client::Subscription::log("room", "log", 0), ());
    tokio::time::sleep(6 * HASTY).await;
    let events = all.next().await;
    assert!(matches!(events[0].2, flotilla_client::Event::Record(_)), "{events:?}");
}

#[tokio::test]
async fn a_subscription_is_not_ended_while_a_large_reply_is_arriving() {
    let cluster = Cluster::start();
    let arriving = Box::new(|_, _| {
        let sign = async |()| {
            tokio::time::sleep(Duration::from_millis(50)).await;
            Some((Ok(flotilla_proto::v1::SubscribeReply::default()), ()))
        };
        futures::StreamExt::boxed(futures::stream::unfold((), sign))
    });
    let client = cluster.client(Duration::from_secs(4)).await;
    let mut all = client.subscriptions().only_at_leaders().through(arriving);
    all.add(flotilla_types::Subscription::log("room", "log", 0), ());
    let events = tokio::time::timeout(Duration::from_secs(6), all.next()).await;
    assert!(events.is_err(), "{events:?}");
}

#[tokio::test]
async fn a_write_gets_a_new_id_only_if_no_attempt_can_take_effect() {
    let misdated = Error::Misdated { is_expired: true, usable: flotilla_types::WallTime(7) };
    for (first, failure) in
        [(Error::NoQuorum, None), (Error::Interrupted, Some(Error::ExpiredRequestId))]
    {
        let cluster = Cluster::start();
        cluster.state().script.extend([Step::Fail(first), Step::Fail(misdated.clone())]);
        assert_eq!(append(&cluster.client(PATIENT).await).await.err(), failure);
    }
}

/// As when the way out has stalled, while heartbeats still arrive.
#[tokio::test]
async fn a_read_goes_round_a_leader_that_answers_only_pings() {
    let cluster = Cluster::start();
    cluster.state().script.extend((0..1000).map(|_| Step::Ignore));
    let client = cluster.client(Duration::from_secs(30)).await;
    client.read("room", "log", flotilla_client::LogRange::LATEST, 1).await.unwrap();
}

#[tokio::test]
async fn a_follower_that_has_seen_lost_writes_is_told_and_goes_on_from_where_they_began() {
    let cluster = Cluster::start();
    let client = cluster.client(PATIENT).await;
    append_many(&client, 3).await;
    let mut follower = client.follow("room", "log", 0);
    let mut next = async || match follower.next().await? {
        Followed::Record(record) => Ok(record.position),
        other => panic!("{other:?}"),
    };
    assert_eq!([next().await, next().await, next().await], [Ok(10), Ok(20), Ok(30)]);
    cluster.state().history_ends_before = Some(15);
    let told = Err(Error::ForeignPosition { resume_from: 15 });
    assert_eq!([next().await, next().await, next().await], [told, Ok(20), Ok(30)]);
}

#[tokio::test]
async fn a_write_whose_caller_has_left_is_never_sent() {
    let cluster = Cluster::start();
    let addrs = cluster.state().addrs.clone();
    let options = Options { timeout: PATIENT, ..Options::default() };
    let routes = flotilla_client::Routes::discover(&addrs, &options).await.unwrap();
    cluster.state().down = vec![1, 2, 3];
    let client = Client::new(routes, options);
    assert!(timeout(Duration::from_millis(100), append_many(&client, 20)).await.is_err());
    cluster.state().down.clear();
    assert_eq!((append(&client).await, append(&client).await), (Ok(10), Ok(20)));
}

#[tokio::test]
async fn many_writes_give_up_a_shard_that_has_timed_out_twice() {
    let cluster = Cluster::start();
    cluster.state().refusal = Some(Error::NoQuorum);
    let addrs = cluster.state().addrs.clone();
    // It has 8 in flight, so a timeout for each 8 would take 100.
    let options = Options { timeout: HASTY, max_pending_calls: 64, ..Options::default() };
    let routes = flotilla_client::Routes::discover(&addrs, &Options::default()).await.unwrap();
    let client = Client::new(routes, options);
    let write = |_| flotilla_client::Write {
        id: flotilla_client::RequestId::generate(),
        partition: "room".into(),
        guards: Vec::new(),
        mutations: [flotilla_client::Mutation::Delete { key: "key".into() }].into(),
    };
    let outcomes = timeout(PATIENT, client.write_many((0..800).map(write))).await.unwrap();
    assert!(
        outcomes[100..]
            .iter()
            .all(|it| it.as_ref().is_err_and(|it| !it.error.is_outcome_unknown()))
    );
}
