//! Members, workers and a group's partition, in simulated time and under seeded faults.
//!
//! The members are the node's own. Around them, workers are slow, fall silent, leave and die, and nodes are paused and
//! killed. Calls to the partition are slow or fail, and a write that has been given up may still take effect later.
//! Each reply is judged at the moment at which its member sends it.

use std::pin::Pin;
use std::sync::Arc;

use bytes::Buf;
use flotilla_types::feed::Kind as ChangeKind;
use flotilla_types::{ClusterId, Item, NodeId};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;
use tokio::time::Sleep;

use super::*;
use crate::groups::surroundings::Partitions;

const SHARDS: u32 = 12;
const SLICES: u32 = 5;
const WORKERS: usize = 4;
/// Each shard takes a record this often, while there are faults.
const RECORD_INTERVAL: Duration = Duration::from_millis(300);
/// The feed has one shard's records at a time.
const PAGE_TIME: Duration = Duration::from_millis(4);
const FAULTS_LAST: Duration = Duration::from_secs(90);
/// The longest fault, and then the 10 s within which a slice must be handed on.
const CATCHES_UP_WITHIN: Duration = Duration::from_secs(20);

struct World {
    dice: StdRng,
    began: Instant,
    /// How likely each kind of fault is, at each chance.
    store_faults: f64,
    node_faults: f64,
    /// Every write's reply takes this much longer.
    write_time: Duration,
    /// The group's partition, with each key's expiry.
    keys: BTreeMap<Bytes, (Item, Option<Instant>)>,
    counter: u64,
    /// By shard: the last record that a worker has said is done.
    done: [u64; SHARDS as usize],
    seen: Seen,
}

/// Shows that the faults reach what they are meant to.
#[derive(Default)]
struct Seen {
    late_writes: u32,
    lost_leases: u32,
    repeats: u32,
}

#[derive(Clone)]
struct Model(Arc<Mutex<World>>);

impl World {
    fn strikes(&mut self, chance: f64) -> bool {
        self.began.elapsed() < FAULTS_LAST && self.dice.random_bool(chance)
    }

    fn up_to(&mut self, ms: u64) -> Duration {
        Duration::from_millis(self.dice.random_range(1..=ms))
    }

    /// How many each shard has.
    fn records(&self) -> u64 {
        self.began.elapsed().min(FAULTS_LAST).div_duration_f64(RECORD_INTERVAL) as u64
    }

    fn items(&mut self, prefix: &[u8]) -> impl Iterator<Item = &Item> {
        self.keys.retain(|_, (_, expiry)| expiry.is_none_or(|it| Instant::now() <= it));
        self.keys.values().map(|it| &it.0).filter(move |it| it.key.starts_with(prefix))
    }

    fn slices_of(&mut self, member: &[u8]) -> Vec<u32> {
        let slices = |it: &Item| GroupMember::decode(it.value.clone()).unwrap().slices;
        self.items(member).flat_map(slices).collect()
    }

    fn apply(&mut self, guards: &[Guard], mutations: Vec<Mutation>) -> Result<u64, Error> {
        for (guard, Guard { key, condition }) in (0..).zip(guards) {
            let version = self.items(key).find(|it| it.key == key).map(|it| it.version);
            match *condition {
                Condition::Exists if version.is_some() => {}
                Condition::Version(wanted) if version == Some(wanted) => {}
                _ => return Err(Error::GuardFailed { guard, version }),
            }
        }
        let first = self.counter + 1;
        for mutation in mutations {
            self.counter += 1;
            let (key, value, expiry) = match mutation {
                Mutation::Put { key, value } => (key, value, None),
                Mutation::PutWithTtl { key, value, ttl } => {
                    (key, value, Some(Instant::now() + ttl + self.up_to(500)))
                }
                Mutation::Delete { key } => {
                    self.keys.remove(&key);
                    continue;
                }
                other => unreachable!("{other:?}"),
            };
            self.keys.insert(key.clone(), (Item::new(key, value, self.counter), expiry));
        }
        Ok(first)
    }

    fn judge(&mut self, member: &Bytes, (changes, reply): &Reply) {
        let mut owned = self.slices_of(b"roster/member/");
        owned.sort_unstable();
        assert!(owned.is_sorted_by(|a, b| a < b), "a slice has two owners: {owned:?}");
        let has_lease = self.items(member).next().is_some();
        assert!(has_lease || !reply.confirmed, "a member with no lease has confirmed");
        let (slices, mut given) = (self.slices_of(member), self.done);
        for Change { token, version, .. } in changes {
            assert!(slices.contains(&(token.0 % SLICES)), "a member has delivered another's slice");
            let last = &mut given[token.0 as usize];
            assert!(*version <= *last + 1, "a record has come before the one before it was done");
            self.seen.repeats += u32::from(*version <= *last);
            *last = (*last).max(*version);
        }
    }
}

impl Model {
    /// Runs `act` at some moment after the call, which may be after its failure.
    async fn call<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut World) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let [there, back] = [(); 2].map(|()| {
            let world = &mut *self.0.lock();
            let longest = if world.strikes(world.store_faults) { 8000 } else { 20 };
            world.up_to(longest)
        });
        let model = self.clone();
        let call = tokio::spawn(async move {
            sleep(there).await;
            let outcome = act(&mut model.0.lock());
            sleep(back).await;
            outcome
        });
        let Ok(outcome) = timeout(Duration::from_millis(3500), call).await else {
            self.0.lock().seen.late_writes += u32::from(there > Duration::from_millis(3500));
            return Err(Error::Interrupted);
        };
        outcome.unwrap()
    }

    /// One member's call, from the node's side.
    async fn serve(self, mut requests: UnboundedReceiver<Kind>, worker: UnboundedSender<Reply>) {
        let (replies, mut queue) = mpsc::channel(super::super::MOST_WAITING_REPLIES);
        let (store, dice) =
            (Store::new(self.clone(), "group"), StdRng::from_rng(&mut self.0.lock().dice));
        let definition = GroupDefinition { slices: SLICES, ..GroupDefinition::default() };
        let mut member =
            Member::new(self.clone(), &replies, store, definition, Default::default(), dice);
        let (key, mut paused) = (member.key.clone(), pin!(sleep(Duration::ZERO)));
        let mut serving = pin!(async {
            member.join().await?;
            member
                .serve(stream::poll_fn(|task| requests.poll_recv(task).map(|it| it.map(Ok))))
                .await
        });
        poll_fn(|task| {
            ready!(paused.poll_unpin(task));
            let mut world = self.0.lock();
            let chance = world.node_faults;
            if world.strikes(chance / 4.0) {
                return Poll::Ready(());
            } else if world.strikes(chance) {
                paused.as_mut().reset(Instant::now() + world.up_to(9000));
                return paused.poll_unpin(task);
            }
            drop(world);
            let outcome = serving.poll_unpin(task);
            let mut world = self.0.lock();
            while let Ok(reply) = queue.try_recv() {
                match reply {
                    Ok(reply) => {
                        world.judge(&key, &reply);
                        _ = worker.send(reply);
                    }
                    Err(_) => world.seen.lost_leases += 1,
                }
            }
            outcome.map(drop)
        })
        .await;
    }

    /// Until it leaves, or loses its member.
    async fn work(&self, requests: UnboundedSender<Kind>, mut replies: UnboundedReceiver<Reply>) {
        while let Some((changes, v1::ConsumeReply { batch, .. })) = replies.recv().await {
            if batch == 0 {
                continue;
            }
            loop {
                let (leaves, renews, takes) = {
                    let world = &mut *self.0.lock();
                    let longest = if world.strikes(0.02) { 9000 } else { 100 };
                    (world.strikes(0.01), world.strikes(0.1), world.up_to(longest))
                };
                if leaves {
                    return;
                }
                sleep(takes).await;
                if !renews {
                    break;
                }
                _ = requests.send(Kind::Renew(batch));
                if replies.recv().await.is_none() {
                    return;
                }
            }
            for Change { token, version, .. } in changes {
                let done = &mut self.0.lock().done[token.0 as usize];
                *done = version.max(*done);
            }
            _ = requests.send(Kind::Acknowledge(batch));
        }
    }

    /// A worker that joins again whenever it has left. Its last member may still be saving its cursors.
    async fn keep_working(self) {
        let mut members = JoinSet::new();
        loop {
            let ((requests, queue), (worker, replies)) =
                (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            members.spawn(self.clone().serve(queue, worker));
            self.work(requests, replies).await;
            let pause = self.0.lock().up_to(2000);
            sleep(pause).await;
            std::iter::from_fn(|| members.try_join_next()).for_each(Result::unwrap);
        }
    }
}

impl Partitions for Model {
    fn cluster(&self) -> ClusterId {
        ClusterId(1)
    }

    fn shard_count(&self) -> u32 {
        SHARDS
    }

    async fn get(&self, _: Bytes, key: Bytes) -> Result<Option<Item>, Error> {
        self.call(move |world| Ok(world.items(&key).find(|it| it.key == key).cloned())).await
    }

    async fn scan(&self, _: Bytes, prefix: &'static str) -> Result<Vec<Item>, Error> {
        self.call(move |world| Ok(world.items(prefix.as_bytes()).cloned().collect())).await
    }

    async fn write(
        &self,
        _: Bytes,
        guards: Vec<Guard>,
        mutations: Vec<Mutation>,
    ) -> Result<u64, Error> {
        let outcome = self.call(move |world| world.apply(&guards, mutations)).await;
        let write_time = self.0.lock().write_time;
        if !write_time.is_zero() {
            sleep(write_time).await;
        }
        outcome
    }
}

impl Node for Model {
    type Partitions = Model;
    type Feed = Counting;

    fn id(&self) -> NodeId {
        NodeId(1)
    }

    fn check_rights(&self, _: &[u8]) -> Result<(), Error> {
        Ok(())
    }

    fn check_room(&self, _: &[Change]) -> Result<(), Error> {
        Ok(())
    }

    fn feed(
        &self,
        _: &Store<Model>,
        _: &GroupDefinition,
        is_own: impl Fn(u32) -> bool,
        positions: Positions,
        _: u32,
    ) -> Counting {
        let position = |shard| positions.get(&shard).map_or(0, |it| it.clone().get_u64());
        let shards = (0..SHARDS).filter(|it| is_own(it % SLICES)).map(|it| (it, position(it)));
        Counting { model: self.clone(), shards: shards.collect(), reading: None }
    }
}

/// A feed whose records are numbered from 1 in each shard. A record's token is its shard.
struct Counting {
    model: Model,
    shards: BTreeMap<u32, u64>,
    reading: Option<Pin<Box<Sleep>>>,
}

impl Feed for Counting {
    fn poll_next(&mut self, task: &mut task::Context) -> Poll<Result<ChangeBatch, Error>> {
        loop {
            ready!(self.reading.get_or_insert_with(|| Box::pin(sleep(PAGE_TIME))).poll_unpin(task));
            self.reading = None;
            let records = self.model.0.lock().records();
            let behind = self.shards.iter_mut().filter(|it| *it.1 < records);
            if let Some((&shard, given)) = behind.min_by_key(|it| *it.1) {
                let record = |version| Change {
                    token: flotilla_types::Token(shard),
                    version,
                    ..ChangeKind::Record(WallTime(0)).into()
                };
                let changes = Vec::from_iter((*given + 1..=records).take(100).map(record));
                *given += changes.len() as u64;
                let moved = [(shard, given.to_be_bytes().to_vec().into())].into();
                return Poll::Ready(Ok(ChangeBatch { changes, moved, shards_behind: 0 }));
            }
            self.reading = Some(Box::pin(sleep(RECORD_INTERVAL / 2)));
        }
    }

    fn drained_at(&self) -> Option<Instant> {
        None
    }

    fn is_reading_again(&self) -> bool {
        false
    }
}

fn new_model(dice: StdRng, store_faults: f64, node_faults: f64) -> Model {
    let (began, (keys, done, seen, write_time)) = (Instant::now(), Default::default());
    let mut world =
        World { dice, began, store_faults, node_faults, write_time, keys, counter: 0, done, seen };
    let definition = GroupDefinition { slices: SLICES, ..GroupDefinition::default() };
    world.apply(&[], vec![Roster { definition, ..Roster::default() }.turn()]).unwrap();
    Model(Arc::new(Mutex::new(world)))
}

async fn run(seed: u64) -> Seen {
    let mut dice = StdRng::seed_from_u64(seed);
    let [store_faults, node_faults] =
        [(); 2].map(|()| *[0.0, 0.003, 0.02].choose(&mut dice).unwrap());
    let model = new_model(dice, store_faults, node_faults / 4.0);
    let mut workers = JoinSet::from_iter((0..WORKERS).map(|_| model.clone().keep_working()));
    if let Ok(failure) = timeout(FAULTS_LAST + CATCHES_UP_WITHIN, workers.join_next()).await {
        panic!("seed {seed}: {failure:?}");
    }
    let world = &mut *model.0.lock();
    assert_eq!(world.done, [world.records(); SHARDS as usize], "seed {seed}: the group is behind");
    std::mem::take(&mut world.seen)
}

#[test]
fn no_record_is_skipped_and_no_member_acts_without_its_lease_whatever_fails() {
    let count = std::env::var("SEEDS").map_or(100, |it| it.parse().unwrap());
    let seen = Vec::from_iter((0..count).map(|seed| {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(run(seed))
    }));
    assert!(seen.iter().any(|it| it.late_writes > 0 && it.lost_leases > 0 && it.repeats > 0));
}

#[tokio::test(start_paused = true)]
async fn a_slow_workers_batch_has_every_shard_that_is_being_read_for_it() {
    let model = new_model(StdRng::seed_from_u64(0), 0.0, 0.0);
    let ((requests, queue), (worker, mut replies)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    tokio::spawn(model.clone().serve(queue, worker));
    let mut shards_given = Vec::new();
    while shards_given.len() < 11 {
        let (changes, v1::ConsumeReply { batch, .. }) = replies.recv().await.unwrap();
        if batch > 0 {
            sleep(Duration::from_millis(700)).await;
            let shards =
                BTreeMap::from_iter(changes.iter().map(|it| (it.token.0 as usize, it.version)));
            shards_given.extend((!shards.is_empty()).then_some(shards.len()));
            shards.into_iter().for_each(|(shard, last)| model.0.lock().done[shard] = last);
            requests.send(Kind::Acknowledge(batch)).unwrap();
        }
    }
    // The first is sent before the worker has been slow.
    assert_eq!(shards_given[1..], [SHARDS as usize; 10]);
}

fn start_member(model: &Model) -> (UnboundedSender<Kind>, UnboundedReceiver<Reply>) {
    let ((requests, queue), (worker, replies)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    tokio::spawn(model.clone().serve(queue, worker));
    (requests, replies)
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_fails_every_batch_and_joins_again_at_once_holds_up_no_slice() {
    let model = new_model(StdRng::seed_from_u64(0), 0.0, 0.0);
    let sound = async {
        let (requests, mut replies) = start_member(&model);
        while let Some((changes, v1::ConsumeReply { batch, .. })) = replies.recv().await {
            changes.iter().for_each(|it| model.0.lock().done[it.token.0 as usize] = it.version);
            (batch > 0).then(|| requests.send(Kind::Acknowledge(batch)));
        }
    };
    let failing = async {
        loop {
            let (requests, mut replies) = start_member(&model);
            while let Some((changes, v1::ConsumeReply { batch, .. })) = replies.recv().await
                && changes.is_empty()
            {
                (batch > 0).then(|| requests.send(Kind::Acknowledge(batch)));
            }
            sleep(2 * ROUND).await;
            drop(requests);
            while replies.recv().await.is_some() {}
        }
    };
    let judge = async {
        for _ in 0..8 {
            let records = model.0.lock().records();
            sleep(PATIENCE + LEASE).await;
            assert!(model.0.lock().done.iter().all(|&it| it >= records), "a slice is held up");
        }
    };
    tokio::select! { biased; () = judge => {}, never = failing => never, () = sound => panic!("it has ended") }
}

#[tokio::test(start_paused = true)]
async fn a_full_group_takes_a_member_in_place_of_one_whose_node_has_died_and_otherwise_refuses_it()
{
    for are_alive in [false, true] {
        let model = new_model(StdRng::seed_from_u64(0), 0.0, 0.0);
        let others = (0..MOST_MEMBERS as u64).map(store::member_key).map(|key| match are_alive {
            true => Mutation::Put { key, value: Bytes::new() },
            false => store::lease(&key, &GroupMember::default()),
        });
        model.0.lock().apply(&[], others.collect()).unwrap();
        let (_requests, mut replies) = start_member(&model);
        assert_eq!(replies.recv().await.is_none(), are_alive);
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_whose_writes_are_slow_still_notices_that_its_worker_has_gone() {
    let model = new_model(StdRng::seed_from_u64(0), 0.0, 0.0);
    let (requests, mut replies) = start_member(&model);
    replies.recv().await.unwrap();
    model.0.lock().write_time = LEASE * 5 / 8;
    sleep(2 * ROUND).await;
    drop(requests);
    sleep(PATIENCE + LEASE).await;
    assert_eq!(model.0.lock().slices_of(b"roster/member/"), [0; 0]);
}
