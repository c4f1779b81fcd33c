//! A stream ends only once it is really unused, and takes only its own records with it.

use std::time::Duration;

use flotilla_client::{Client, LogRange};
use flotilla_known_issue::known_issue;
use flotilla_types::{Error, WallTime};
use jiff::Timestamp;
use tempfile::NamedTempFile;
use tokio::time::{Instant, sleep};

use super::{Gateway, TEXT};
use crate::harness::{Cluster, eventually, faketime};

const USED: &str = "flotilla/stream/6:stream/used";
const ALIVE: &str = "flotilla/stream/6:stream/alive";

/// The version of the key that counts the lifetime down, which each renewal raises.
async fn renewal(client: &Client, room: &'static str) -> Option<u64> {
    client.get(room, ALIVE).await.unwrap().map(|item| item.version)
}

async fn text(client: &Client, room: &'static str) -> String {
    let page = client.read(room, "stream", LogRange::From(0), 0).await.unwrap();
    page.records.iter().map(|it| str::from_utf8(&it.value).unwrap()).collect()
}

async fn gateway_with_clock(cluster: &Cluster, clock: &NamedTempFile, seconds: i64) -> Gateway {
    faketime::set_offset(clock.path(), seconds);
    let mut command = Gateway::command(cluster, "");
    command.envs(faketime::environment(clock.path()));
    Gateway::spawn(cluster, command).await
}

fn expires_in(seconds: u64) -> String {
    format!("stream-expires-at: {}", Timestamp::now() + Duration::from_secs(seconds))
}

#[tokio::test]
async fn a_live_reader_renews_a_stream_however_busy_other_clients_keep_it() {
    let cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    gateway.send("PUT stream/room", &[TEXT, "stream-ttl: 20"], "a").await.is(201);
    let _reader = gateway.open("GET stream/room?offset=now&live=sse", &[], "").await;
    // The first record can still be read from the cluster, which renews the stream too.
    client.append("room", "stream", "b").await.unwrap();
    sleep(Duration::from_secs(2)).await;
    let first = renewal(&client, "room").await;
    eventually("it is renewed or gone", async || {
        client.append("room", "stream", "b").await.unwrap();
        renewal(&client, "room").await != first
    })
    .await;
    assert!(renewal(&client, "room").await > first);
}

#[tokio::test]
async fn other_clients_appends_keep_a_stream_whatever_became_of_its_record_of_use_and_go_with_it() {
    let cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    let story = async |room| {
        let head = async || gateway.send(&format!("HEAD stream/{room}"), &[], "").await;
        gateway.send(&format!("PUT stream/{room}"), &[TEXT, "stream-ttl: 10"], "").await.is(201);
        let (began, mut written) = (Instant::now(), String::from("a"));
        match room {
            "plain" | "aged" => client.append(room, "stream", "a").await.unwrap(),
            _ => client.append_at(room, "stream", "a", WallTime(1 << 40)).await.unwrap(),
        };
        if room.ends_with("aged") {
            cluster.run(&format!("drop {room} --log {USED}")).await.text();
        }
        eventually("the gateway's only renewal has run out", async || {
            client.append(room, "stream", "b").await.unwrap();
            written.push('b');
            began.elapsed() > Duration::from_secs(11)
        })
        .await;
        let last_use = Instant::now();
        client.append(room, "stream", "c").await.unwrap();
        assert_eq!(head().await.is(200).headers["stream-ttl"], "10", "{room}");
        assert_eq!(text(&client, room).await, written + "c");

        eventually("it has expired", async || head().await.status == 404).await;
        assert!(last_use.elapsed() > Duration::from_secs(9), "{room}");
        assert!(client.list_logs(room, None, 0).await.unwrap().names.is_empty(), "{room}");
        assert_eq!(client.scan_prefix(room, "flotilla/").await.unwrap(), []);
    };
    futures::future::join_all(["plain", "aged", "imported", "imported-and-aged"].map(story)).await;
}

#[tokio::test]
async fn later_records_stay_though_the_earlier_or_the_record_of_use_were_dropped_and_an_erasure_revives_nothing()
 {
    let cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    let story = async |room| {
        gateway.send(&format!("PUT stream/{room}"), &[TEXT, "stream-ttl: 1"], "old").await.is(201);
        eventually("it has expired", async || renewal(&client, room).await.is_none()).await;
        let batch = async |steps: &str| cluster.run(&format!("batch {room} {steps}")).await.text();
        match room {
            "trimmed" => _ = batch("drop-log stream append stream new").await,
            "dropped" => _ = (batch("drop-log stream").await, batch("append stream new").await),
            "aged" => {
                _ = (batch(&format!("drop-log {USED}")).await, batch("append stream new").await)
            }
            _ => {
                batch(&format!("append stream new drop-log {USED}")).await;
                client.append_at(room, USED, "", WallTime(1 << 40)).await.unwrap();
            }
        }
        for _ in 0..2 {
            sleep(Duration::from_millis(1500)).await;
            assert_eq!(gateway.get(&format!("stream/{room}")).await.is(200).body, "new", "{room}");
        }
    };
    futures::future::join_all(["trimmed", "dropped", "aged", "renumbered"].map(story)).await;

    gateway.send("PUT stream/erased", &[TEXT, "stream-ttl: 1"], "old").await.is(201);
    // The first record takes the last of the versions that its stream's making does.
    let position = client.put("erased", "next", "").await.unwrap() - 1;
    eventually("it has expired", async || renewal(&client, "erased").await.is_none()).await;
    assert_eq!(client.erase("erased", "stream", position).await, Err(Error::NoSuchRecord));
    gateway.get("stream/erased").await.is(404);
}

#[tokio::test]
async fn records_that_came_after_a_stream_had_expired_do_not_go_with_it() {
    let cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    let (ttl, date) = ("stream-ttl: 1", &*expires_in(1));
    for (room, lifetime) in [("dated", date), ("idle", ttl), ("imported", ttl)] {
        let body = if room == "imported" { "" } else { "old" };
        let put = gateway.send(&format!("PUT stream/{room}"), &[TEXT, lifetime], body).await;
        let offset = put.is(201).offset();
        eventually("it has expired", async || renewal(&client, room).await.is_none()).await;
        sleep(Duration::from_secs(1)).await;
        match room {
            "imported" => client.append_at(room, "stream", "new", WallTime(1 << 40)).await,
            _ => client.append(room, "stream", "new").await,
        }
        .unwrap();
        assert_eq!(gateway.get(&format!("stream/{room}")).await.is(200).body, "new");
        gateway.get(&format!("stream/{room}?offset={offset}")).await.is(410);
        assert_eq!(text(&client, room).await, "new");
    }
}

#[tokio::test]
async fn a_stream_is_renewed_and_can_be_deleted_on_nearly_full_disks() {
    let mut cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    gateway.send("PUT stream/room", &[TEXT, "stream-ttl: 600"], "a").await.is(201);
    gateway.send("PUT stream/other", &[TEXT, "stream-ttl: 600"], "a").await.is(201);
    client.append("bare", "stream", "a").await.unwrap();
    cluster.kill(cluster.nodes());
    cluster.configure("disk_reserve = '1 PiB'");
    cluster.restart_all();
    let are_full = async || cluster.status().await.nodes.iter().all(|node| node.disk_full);
    eventually("the disks count as full", are_full).await;

    for (room, method, status) in [("room", "GET", 200), ("other", "POST", 507)] {
        let mut renewals = vec![renewal(&client, room).await];
        for _ in 0..2 {
            gateway.send(&format!("{method} stream/{room}"), &[TEXT], "b").await.is(status);
            renewals.push(renewal(&client, room).await);
        }
        assert!(renewals[0] < renewals[1] && renewals[1] == renewals[2], "{renewals:?}");
    }
    for room in ["room", "bare"] {
        gateway.send(&format!("DELETE stream/{room}"), &[], "").await.is(204);
    }
}

#[tokio::test]
async fn a_stream_outlasts_full_disks_that_refuse_its_writer_and_expires_afterwards() {
    let mut cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    gateway.send("PUT stream/room", &[TEXT, "stream-ttl: 10"], "a").await.is(201);
    let mut restart_with = |config| {
        cluster.kill(cluster.nodes());
        cluster.configure(config);
        cluster.restart_all();
    };
    restart_with("disk_reserve = '1 PiB'");
    for _ in 0..24 {
        sleep(Duration::from_millis(500)).await;
        client.append("room", "stream", "b").await.ok();
        // These commit, and so would count time.
        client.delete("room", "key").await.unwrap();
    }
    assert_eq!(client.append("room", "stream", "b").await.unwrap_err(), Error::DiskFull);
    assert!(text(&client, "room").await.starts_with('a'));
    restart_with("");
    eventually("it has expired", async || text(&client, "room").await.is_empty()).await;
}

#[tokio::test]
async fn a_deleted_stream_does_not_stop_time_on_full_disks() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    gateway.send("PUT stream/room", &[TEXT, "stream-ttl: 86400"], "a").await.is(201);
    gateway.send("DELETE stream/room", &[], "").await.is(204);
    cluster.run("put lobby lease held --ttl 10s").await.text();
    cluster.kill([0]);
    cluster.configure("disk_reserve = '1 PiB'");
    cluster.restart(0);
    let is_full = async || client.append("lobby", "stream", "b").await == Err(Error::DiskFull);
    eventually("the disk counts as full", is_full).await;
    sleep(Duration::from_secs(12)).await;
    assert!(client.get("lobby", "lease").await.unwrap().is_none(), "the lease has not expired");
}

#[tokio::test]
async fn a_gateway_whose_clock_is_far_from_the_nodes_sets_no_date() {
    let (cluster, clock) = (Cluster::start().await, NamedTempFile::new().unwrap());
    for (seconds, complaint) in [(-300, "behind the nodes'"), (300, "ahead of the nodes'")] {
        let gateway = gateway_with_clock(&cluster, &clock, seconds).await;
        gateway.send("PUT stream/room", &[TEXT, &expires_in(600)], "a").await.fails(503, complaint);
        gateway.get("stream/room").await.is(404);
        gateway
            .send(&format!("PUT stream/{seconds}"), &[TEXT, "stream-ttl: 60"], "a")
            .await
            .is(201);
    }
    assert_eq!(cluster.client().await.scan_prefix("room", "").await.unwrap(), []);
}

#[tokio::test]
async fn a_gateway_whose_clock_is_a_little_off_makes_a_stream_that_ends_and_not_before_its_date() {
    let (cluster, clocks) =
        (Cluster::start().await, [(); 2].map(|()| NamedTempFile::new().unwrap()));
    let client = cluster.client().await;
    let story = async |room, clock, seconds| {
        let gateway = gateway_with_clock(&cluster, clock, seconds).await;
        let (began, date) = (Instant::now(), expires_in(4));
        gateway.send(&format!("PUT stream/{room}"), &[TEXT, &date], "a").await.is(201);
        eventually("it has expired", async || text(&client, room).await.is_empty()).await;
        assert!(began.elapsed() >= Duration::from_secs(4), "{room} ended before its date");
        // Its date, the 5 s by which a gateway's clock may differ, and 3 s for the shard to notice.
        assert!(began.elapsed() < Duration::from_secs(4 + 5 + 3), "{room} outlived its date");
    };
    tokio::join!(story("behind", &clocks[0], -2), story("ahead", &clocks[1], 2));
}

#[tokio::test]
async fn a_stream_that_is_over_as_it_is_made_leaves_nothing() {
    let cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    for lifetime in ["stream-ttl: 0", "stream-expires-at: 2020-01-01T00:00:00Z"] {
        gateway.send("PUT stream/room", &[TEXT, lifetime], "a").await.is(201);
        assert_eq!(text(&client, "room").await, "");
        assert_eq!(client.scan_prefix("room", "").await.unwrap(), []);
        gateway.get("stream/room").await.is(404);
    }
}

#[tokio::test]
async fn a_gateway_whose_clock_is_past_a_streams_date_neither_hides_it_nor_shortens_its_life() {
    let (cluster, clock) = (Cluster::start().await, NamedTempFile::new().unwrap());
    let right = Gateway::start(&cluster, "").await;
    let ahead = gateway_with_clock(&cluster, &clock, 50).await;
    right.send("PUT stream/room", &[TEXT, &expires_in(45)], "a").await.is(201);
    ahead.get("stream/room").await.is(200);
    ahead.send("POST stream/room", &[TEXT], "b").await.is(204);
    ahead.send("PUT stream/room", &[TEXT], "c").await.fails(409, "exists");
    assert_eq!(right.get("stream/room").await.is(200).body, "ab");
}

/// A step of every clock is to a shard what an outage is: the date moves on, and its own time does not.
#[tokio::test]
async fn a_name_is_free_once_its_date_has_passed_but_no_read_drops_records_on_the_word_of_clocks() {
    let (mut cluster, clock) = (Cluster::stopped(1, ""), NamedTempFile::new().unwrap());
    cluster.fake_clocks();
    cluster.found(1, 1).await;
    let (gateway, client) = (gateway_with_clock(&cluster, &clock, 0).await, cluster.client().await);
    for room in ["room", "other"] {
        gateway.send(&format!("PUT stream/{room}"), &[TEXT, &expires_in(200)], "old").await.is(201);
    }
    cluster.set_clock(0, 300).await;
    let slow = Gateway::start(&cluster, "").await;
    let later = gateway_with_clock(&cluster, &clock, 300).await;
    eventually("it has expired", async || later.get("stream/room").await.status == 404).await;
    assert_eq!(client.append("room", "stream", "late").await, Err(Error::closed_stream()));
    slow.send("POST stream/room", &[TEXT], "late").await.is(404);
    assert_eq!(text(&client, "room").await, "old");
    later.send("PUT stream/room", &[TEXT], "new").await.is(201);
    assert_eq!(text(&client, "room").await, "new");
    later.send("DELETE stream/other", &[], "").await.is(404);
    assert_eq!(text(&client, "other").await, "");
}

/// Its date is 305 s away, and the clocks are 300 s ahead as it is made.
#[tokio::test]
async fn a_stream_that_is_made_while_every_clock_is_ahead_lasts_until_its_date() {
    let (mut cluster, clock) = (Cluster::stopped(1, ""), NamedTempFile::new().unwrap());
    cluster.fake_clocks();
    cluster.found(1, 1).await;
    let gateway = gateway_with_clock(&cluster, &clock, 300).await;
    cluster.set_clock(0, 300).await;
    gateway.send("PUT stream/room", &[TEXT, &expires_in(305)], "a").await.is(201);
    faketime::set_offset(clock.path(), 0);
    cluster.set_clock(0, 0).await;
    sleep(Duration::from_secs(7)).await;
    assert_eq!(text(&cluster.client().await, "room").await, "a", "it ended before its date");
}

#[tokio::test]
#[known_issue("date-is-set-by-wrong-clocks", fails_with = "it ended before its date")]
async fn a_stream_lasts_until_its_date_though_every_clock_stays_ahead() {
    let (mut cluster, clock) = (Cluster::stopped(1, ""), NamedTempFile::new().unwrap());
    cluster.fake_clocks();
    cluster.found(1, 1).await;
    let (gateway, client) =
        (gateway_with_clock(&cluster, &clock, 300).await, cluster.client().await);
    cluster.set_clock(0, 300).await;
    gateway.send("PUT stream/room", &[TEXT, &expires_in(305)], "a").await.is(201);
    eventually("its time has run out", async || renewal(&client, "room").await.is_none()).await;
    assert_eq!(text(&client, "room").await, "a", "it ended before its date");
}

#[tokio::test]
async fn a_stream_that_only_other_clients_use_outlasts_a_leap_of_the_date() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.fake_clocks();
    cluster.found(1, 1).await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    gateway.send("PUT stream/room", &[TEXT, "stream-ttl: 15"], "a").await.is(201);
    let renewed = Instant::now();
    cluster.set_clock(0, 300).await;
    eventually("the gateway's last renewal has run out", async || {
        client.append("room", "stream", "b").await.unwrap();
        renewed.elapsed() > Duration::from_secs(18)
    })
    .await;
    assert!(
        gateway.get("stream/room").await.is(200).body.starts_with('a'),
        "a stream in use lost records"
    );
}

#[tokio::test]
async fn an_expired_streams_records_go_though_no_gateway_is_asked() {
    let cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    gateway.send("PUT stream/room", &[TEXT, "stream-ttl: 1"], "a").await.is(201);
    eventually("it has expired", async || renewal(&client, "room").await.is_none()).await;
    assert_eq!(text(&client, "room").await, "", "its records can still be read");
}

#[tokio::test]
async fn a_stream_with_no_record_of_its_last_use_is_gone_once_it_has_expired() {
    let cluster = Cluster::start().await;
    let (gateway, client) = (Gateway::start(&cluster, "").await, cluster.client().await);
    gateway.send("PUT stream/room", &[TEXT, "stream-ttl: 1"], "a").await.is(201);
    cluster.run(&format!("drop room --log {USED}")).await.text();
    eventually("it has expired", async || renewal(&client, "room").await.is_none()).await;
    assert_eq!(gateway.get("stream/room").await.status, 404, "it is still served");
}
