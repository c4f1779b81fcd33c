//! Brings each message to every member's index, as `examples/inbox` does: see benchmarks/groups.
//!
//! ```text
//! fan_out ADDR,... join                  makes the rooms
//! fan_out ADDR,... work                  prints when each message was posted, came in a batch and had reached everyone, in µs
//! fan_out ADDR,... post COUNT PER_S      posts to the rooms, of which a few are far busier than the rest
//! fan_out ADDR,... check                 compares every index with the rooms, and prints how many deliveries they hold
//! ```

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use flotilla_client::feed::Kind;
use flotilla_client::{
    Client, Condition, Error, GroupOptions, Guard, LogRange, Mutation, Options, Record, RequestId,
    Write,
};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{interval, sleep, timeout};

type Failure = Box<dyn std::error::Error>;

const ROOMS: usize = 200;
const MEMBERS: usize = 500;
const USERS: usize = 20_000;

fn room_name(room: usize) -> Bytes {
    format!("chat/{room}").into()
}

fn members_of(room: usize) -> impl Iterator<Item = usize> {
    (0..MEMBERS).map(move |at| (room * 7919 + at * 37) % USERS)
}

fn now_us() -> u128 {
    SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970").as_micros()
}

fn batch(partition: Bytes, guards: Vec<Guard>, mutations: Vec<Mutation>) -> Write {
    Write { id: RequestId::generate(), partition, guards, mutations: mutations.into() }
}

#[tokio::main(flavor = "multi_thread", worker_threads = 2)]
async fn main() -> Result<(), Failure> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
    let client = Client::connect(&[words.first().ok_or("see the usage")?], options).await?;
    match words[1..] {
        ["join"] => join(&client).await,
        ["work"] => work(&client).await,
        ["post", count, rate] => post(&client, count.parse()?, rate.parse()?).await,
        ["check"] => check(&client).await,
        _ => Err("see the usage".into()),
    }
}

async fn join(client: &Client) -> Result<(), Failure> {
    let put = |user| Mutation::Put { key: format!("user/{user}").into(), value: Bytes::new() };
    for room in 0..ROOMS {
        client
            .write(batch(room_name(room), Vec::new(), members_of(room).map(put).collect()))
            .await?;
    }
    Ok(())
}

async fn post(client: &Client, count: usize, per_s: u32) -> Result<(), Failure> {
    let (mut ticks, mut posts) = (interval(Duration::from_secs(1) / per_s), Vec::new());
    for _ in 0..count {
        ticks.tick().await;
        let (client, room) =
            (client.clone(), (rand::random::<f64>().powi(3) * ROOMS as f64) as usize);
        posts.push(tokio::spawn(async move {
            client.append(room_name(room), "messages", now_us().to_string()).await
        }));
    }
    try_join_all(posts).await?.into_iter().try_for_each(|posted| Ok(posted.map(drop)?))
}

async fn work(client: &Client) -> Result<(), Failure> {
    let (prefix, log) = ("chat/".into(), Some("messages".into()));
    let mut member = client
        .group("inbox", GroupOptions { prefix, log, batch_bytes: 4096, ..Default::default() });
    'batches: loop {
        let mut queues = BTreeMap::<_, Vec<_>>::new();
        for change in
            member.next().await?.into_iter().filter(|it| matches!(it.kind, Kind::Record(_)))
        {
            queues.entry(change.partition).or_default().push((change.version, change.value));
        }
        let mut deliveries =
            join_all(queues.into_iter().map(|(room, queue)| deliver(client, room, queue)));
        let delivered = loop {
            match timeout(Duration::from_secs(2), &mut deliveries).await {
                Ok(delivered) => break delivered,
                Err(_) if member.renew().await => {}
                Err(_) => continue 'batches,
            }
        };
        if delivered.iter().all(Result::is_ok) {
            member.acknowledge().await;
        }
    }
}

async fn deliver(client: &Client, room: Bytes, queue: Vec<(u64, Bytes)>) -> Result<(), Failure> {
    let received = now_us();
    let members = client.scan_prefix(room.clone(), "user/").await?;
    let [at, active, unread] =
        ["/at", "/active", "/unread"].map(|it| Bytes::from([&room, it.as_bytes()].concat()));
    for (position, posted) in queue {
        let reference = Bytes::from([&room, format!(" {position}").as_bytes()].concat());
        let guard = Guard { key: at.clone(), condition: Condition::Below(position.try_into()?) };
        let mutations = vec![
            Mutation::Put { key: at.clone(), value: position.to_string().into() },
            Mutation::Put { key: active.clone(), value: posted.clone() },
            Mutation::Increment { key: unread.clone(), delta: 1 },
            Mutation::Append { log: "inbox".into(), record: reference },
        ];
        let mut users = Vec::from_iter(members.iter().map(|it| it.key.clone()));
        while !users.is_empty() {
            let writes = users
                .iter()
                .map(|user| batch(user.clone(), vec![guard.clone()], mutations.clone()));
            let mut outcomes = client
                .write_many(Vec::from_iter(writes))
                .await
                .into_iter()
                .map(|it| it.map_err(|it| it.error));
            users.retain(|_| {
                !matches!(outcomes.next(), Some(Ok(_) | Err(Error::GuardFailed { .. })))
            });
            if !users.is_empty() {
                sleep(Duration::from_millis(20)).await;
            }
        }
        println!("{} {received} {}", str::from_utf8(&posted)?, now_us());
    }
    Ok(())
}

async fn read_all(
    client: &Client,
    partition: Bytes,
    log: &'static str,
) -> Result<Vec<Record>, Error> {
    let mut records = Vec::<Record>::new();
    loop {
        let from = LogRange::From(records.last().map_or(0, |it| it.position + 1));
        let page = client.read(partition.clone(), log, from, 0).await?;
        records.extend(page.records);
        if !page.more {
            return Ok(records);
        }
    }
}

async fn check(client: &Client) -> Result<(), Failure> {
    let (mut logs, mut rooms_of) = (Vec::new(), vec![Vec::new(); USERS]);
    for room in 0..ROOMS {
        logs.push(read_all(client, room_name(room), "messages").await?);
        members_of(room).for_each(|user| rooms_of[user].push(room));
    }
    let check_user = async |(user, rooms): (usize, &Vec<usize>)| {
        let home = Bytes::from(format!("user/{user}"));
        let keys =
            client.scan_prefix(home.clone(), "").await?.into_iter().map(|it| (it.key, it.value));
        let (inbox, mut wanted_keys, mut count) =
            (read_all(client, home, "inbox").await?, BTreeMap::new(), 0);
        for (room, log) in rooms.iter().map(|&room| (format!("chat/{room}"), &logs[room])) {
            let Some(last) = log.last() else { continue };
            let own = inbox.iter().filter(|it| it.value.starts_with(format!("{room} ").as_bytes()));
            let wanted = log.iter().map(|it| Bytes::from(format!("{room} {}", it.position)));
            assert!(
                own.map(|it| it.value.clone()).eq(wanted),
                "the inbox of user {user} is wrong for {room}"
            );
            let values = [
                last.position.to_string().into(),
                last.value.clone(),
                log.len().to_string().into(),
            ];
            wanted_keys.extend(
                ["at", "active", "unread"]
                    .map(|it| Bytes::from(format!("{room}/{it}")))
                    .into_iter()
                    .zip(values),
            );
            count += log.len();
        }
        assert!(
            keys.eq(wanted_keys) && count == inbox.len(),
            "the list or a badge of user {user} is wrong"
        );
        Ok::<_, Error>(count)
    };
    let counts: Vec<usize> = stream::iter(rooms_of.iter().enumerate())
        .map(check_user)
        .buffer_unordered(64)
        .try_collect()
        .await?;
    println!("{}", counts.iter().sum::<usize>());
    Ok(())
}
