//! Hosts in lockstep, with nothing left to chance, and a transcript of all that they say and log.
//!
//! Each step is a millisecond, in which every node takes a turn. A frame, a sync and a job all end
//! before the next step.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::SimDisk;
use flotilla_multiraft::{
    Config, Frame, Host, Identity, Input, OneCore, Operation, Output, Recovery, Release, Reply,
    Request, Ticket, describe_batch, describe_frame,
};
use flotilla_placement::{ClusterMap, Delta, NodeInfo, NodeState};
use flotilla_shard::{Command, Engine, MemEngine};
use flotilla_types::{
    ClusterId, Incarnation, Moment, Mutation, NodeId, Now, Query, RequestId, ShardId, WallTime,
    Write,
};
use flotilla_wal::Wal;

const STEP: Duration = Duration::from_millis(1);
const START: WallTime = WallTime(1_800_000_000_000);

struct Node {
    incarnation: Incarnation,
    disk: Arc<SimDisk>,
    engine: MemEngine,
    process: Option<(Host, Wal)>,
    inbox: Vec<Input>,
}

pub struct Cluster {
    config: Config,
    founding_map: Arc<ClusterMap>,
    map: Arc<ClusterMap>,
    nodes: BTreeMap<NodeId, Node>,
    /// The next frame from the first node to the second that has anything to say is lost.
    losing: Option<(NodeId, NodeId)>,
    now: Now,
    requests: u64,
    transcript: String,
    written_at: Option<Moment>,
}

fn seat(id: u32) -> NodeInfo {
    let (addr, incarnation) = (id.to_string(), Incarnation(id.into()));
    NodeInfo { id: NodeId(id), addr, rack: String::new(), incarnation, state: NodeState::Active }
}

impl Cluster {
    /// Three nodes at rest, with `shards` that all prefer node 1, then 2, then 3.
    pub fn new(shards: u32) -> Cluster {
        Cluster::with(shards, |_| {})
    }

    pub fn with(shards: u32, configure: impl FnOnce(&mut Config)) -> Cluster {
        let mut config = Config { scrub_interval: None, ..Config::default() };
        configure(&mut config);
        let seats = (1..=3).map(seat).collect();
        let map = Arc::new(
            flotilla_placement::found(ClusterId(1), seats, shards, 16)
                .unwrap()
                .with_format(flotilla_types::FormatVersion::newest()),
        );
        let mut cluster = Cluster {
            config,
            founding_map: map.clone(),
            map,
            nodes: BTreeMap::new(),
            losing: None,
            now: Now::unslewed(Moment(0), START),
            requests: 0,
            transcript: String::new(),
            written_at: None,
        };
        cluster.publish(Vec::new(), [1, 2, 3]);
        (1..=3).for_each(|node| cluster.start_empty(node, Incarnation(node.into())));
        cluster.run_for(5000);
        (cluster.transcript, cluster.written_at) = (String::new(), None);
        cluster
    }

    pub fn transcript(self) -> String {
        self.transcript
    }

    pub fn note(&mut self, text: &str) {
        writeln!(self.transcript, "\n# {text}").unwrap();
        self.written_at = Some(self.now.moment);
    }

    pub fn put(&mut self, node: u32, shard: u32, value: &'static str) {
        let id = RequestId::from_parts(self.now.wall, &[self.requests as u8; 10]);
        let mutations = [Mutation::Put { key: "key".into(), value: value.into() }].into();
        let write =
            Write { id, partition: self.partition_in(shard), guards: Vec::new(), mutations };
        self.request(node, shard, Operation::Write(Command::write(&write)), "put");
    }

    pub fn get(&mut self, node: u32, shard: u32) {
        let query = Query::Get { partition: self.partition_in(shard), key: "key".into() };
        self.request(node, shard, Operation::Read(query), "get");
    }

    fn partition_in(&self, shard: u32) -> Bytes {
        let mut rooms = (0..).map(|number| Bytes::from(format!("{number:04}")));
        rooms.find(|room| self.map.tokens().shard_of(room) == ShardId(shard)).unwrap()
    }

    fn request(&mut self, node: u32, shard: u32, operation: Operation, name: &str) {
        self.requests += 1;
        let ticket = Ticket { caller: 0, tag: self.requests };
        let (shard, deadline) = (ShardId(shard), self.now.moment + Duration::from_secs(10));
        self.record(format!("n{node} is asked to {name} in s{shard}: request {}", ticket.tag));
        let now = self.now.moment;
        let (host, _) = self.node(NodeId(node)).process.as_mut().expect("it is running");
        host.request(now, Request { ticket, shard, deadline, operation });
    }

    pub fn lose_next_frame(&mut self, from: u32, to: u32) {
        self.losing = Some((NodeId(from), NodeId(to)));
    }

    pub fn retire(&mut self, node: u32) {
        self.give(NodeId(node), Input::Retire);
    }

    pub fn kill(&mut self, node: u32) {
        let peer = NodeId(node);
        self.node(peer).process = None;
        self.running().into_iter().for_each(|other| self.give(other, Input::LinkDown { peer }));
    }

    pub fn start_empty(&mut self, node: u32, incarnation: Incarnation) {
        let (disk, engine) = (Arc::new(SimDisk::new(incarnation.0)), MemEngine::new());
        let machine = Node { incarnation, disk, engine, process: None, inbox: Vec::new() };
        self.nodes.insert(NodeId(node), machine);
        self.restart(node);
    }

    pub fn restart(&mut self, node: u32) {
        let (id, now, config) = (NodeId(node), self.now, self.config.clone());
        let (peers, maps) = (self.running(), [self.founding_map.clone(), self.map.clone()]);
        let node = self.node(id);
        let (incarnation, boot) = (node.incarnation, node.incarnation.0 + now.moment.0);
        let me = Identity { node: id, incarnation };
        let mut recovery = Recovery::begin(config, me, boot, node.engine.view()).unwrap();
        let (from, must_reach) = (recovery.replay_from(), recovery.must_reach());
        let options = flotilla_wal::Options { segment_bytes: 64 << 10, cap_bytes: 8 << 20 };
        let replay = |number, batch| recovery.replay(number, batch, &OneCore);
        let wal = Wal::open(node.disk.clone(), options, from, must_reach, replay).unwrap();
        node.process = Some((recovery.finish(wal.last(), now, &OneCore).unwrap(), wal));
        node.inbox = maps.map(Input::Map).into();
        for peer in peers {
            let theirs = self.node(peer).incarnation;
            self.give(id, Input::LinkUp { peer, incarnation: theirs });
            self.give(peer, Input::LinkUp { peer: id, incarnation });
        }
    }

    /// Adds `newcomer`, and has the map ask for every shard on `target`.
    pub fn move_to(&mut self, newcomer: u32, target: [u32; 3]) {
        self.publish(vec![seat(newcomer)], target);
        self.start_empty(newcomer, Incarnation(newcomer.into()));
    }

    fn publish(&mut self, nodes: Vec<NodeInfo>, target: [u32; 3]) {
        let shards = (0..self.map.shard_count()).map(ShardId);
        let targets = shards.map(|shard| (shard, target.map(NodeId).into_iter().collect()));
        let delta = Delta { nodes, targets: targets.collect(), ..self.map.next_delta() };
        Arc::make_mut(&mut self.map).apply(&delta).unwrap();
        self.running().into_iter().for_each(|it| self.give(it, Input::Map(self.map.clone())));
    }

    pub fn run_for(&mut self, steps: u32) {
        for _ in 0..steps {
            self.now = Now::unslewed(self.now.moment + STEP, self.now.wall + STEP);
            let turns = self.running().into_iter().map(|node| (node, self.turn(node)));
            for (node, frames) in turns.collect::<Vec<_>>() {
                frames.into_iter().for_each(|frame| self.deliver(node, frame));
            }
        }
    }

    fn turn(&mut self, id: NodeId) -> Vec<Frame> {
        let (now, mut out, mut lines) = (self.now, Output::default(), Vec::new());
        let Node { process, inbox, engine, .. } = self.node(id);
        let (host, wal) = process.as_mut().expect("it is running");
        inbox.drain(..).for_each(|input| host.handle(now, input));
        host.turn(now, &mut out);
        if let Some(Release { needed, wanted, .. }) = out.release {
            wal.release(needed, wanted);
        }
        if let Some((number, parts)) = out.batch {
            let records = describe_batch(&parts.concat().into()).unwrap();
            lines.extend(records.iter().map(|record| format!("n{id} logs {record}")));
            wal.append(number, &parts);
            inbox.push(Input::Synced(wal.sync().unwrap()));
        }
        let done = out.jobs.into_iter().map(|job| job.run(engine, &wal.reader()).unwrap());
        inbox.extend(done.map(Input::Done));
        let looked_up = out.lookups.into_iter();
        let answers = looked_up.map(|(ticket, _, it)| (ticket, Reply::Answer(it.run().unwrap())));
        for (ticket, reply) in out.replies.into_iter().chain(answers) {
            lines.push(format!("n{id} answers request {}: {}", ticket.tag, describe(&reply)));
        }
        lines.into_iter().for_each(|line| self.record(line));
        out.frames
    }

    fn deliver(&mut self, from: NodeId, Frame { peer: to, channel, parts, .. }: Frame) {
        let payload = Bytes::from(parts.concat());
        let mut lines = describe_frame(channel, &payload).unwrap();
        lines.retain(|line| is_of_interest(line));
        let is_lost = !lines.is_empty() && self.losing.take_if(|it| *it == (from, to)).is_some();
        let arrow = if is_lost { "-x" } else { "->" };
        lines.into_iter().for_each(|line| self.record(format!("n{from} {arrow} n{to} {line}")));
        if !is_lost {
            self.give(to, Input::Frame { peer: from, channel, payload });
        }
    }

    fn record(&mut self, line: String) {
        if !is_of_interest(&line) {
            return;
        }
        let now = self.now.moment;
        let pause = self.written_at.replace(now).map_or(Duration::ZERO, |then| now - then);
        if pause >= 100 * STEP {
            writeln!(self.transcript, "... {:.1} s later", pause.as_secs_f64()).unwrap();
        }
        writeln!(self.transcript, "{line}").unwrap();
    }

    fn give(&mut self, node: NodeId, input: Input) {
        if let Some(node) = self.nodes.get_mut(&node).filter(|it| it.process.is_some()) {
            node.inbox.push(input);
        }
    }

    fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("it has been started")
    }

    fn running(&self) -> Vec<NodeId> {
        self.nodes.iter().filter(|(_, node)| node.process.is_some()).map(|(&id, _)| id).collect()
    }
}

/// Leaves out the directory's group, snapshots' chunks, and what nodes say about themselves.
fn is_of_interest(line: &str) -> bool {
    let about_nodes = ["greets you", "does not hear", "Health", "Want", "Grant", "bulk frame"];
    !line.contains(&ShardId::DIRECTORY.to_string())
        && !line.ends_with("of the snapshot")
        && !about_nodes.iter().any(|start| line.starts_with(start))
}

fn describe(reply: &Reply) -> String {
    match reply {
        Reply::Written(written) => format!("written in term {}", written.term),
        Reply::Answer(answer) => format!("{answer:?}"),
        Reply::Page(page) => format!("{:?}", flotilla_types::Answer::Log(page.clone().decode())),
        other => format!("{other:?}"),
    }
}
