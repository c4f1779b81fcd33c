//! Runs each node's purger, and searches the nodes' files.

use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::{Disk, SimDisk};
use flotilla_multiraft::{Files, Input, PurgeOrder, PurgeStatus};
use flotilla_types::{Answer, LogRange, Mutation, NodeId, Query, Record, ShardId};
use flotilla_witness::set_aside;

use crate::clients::Ask;
use crate::dice::{ms, secs};
use crate::sim::Sim;
use crate::workload::LOGS;

/// From this seed on, the nodes of every fourth purge every few seconds.
pub const FIRST_PURGING_SEED: u64 = 4_000_005_000_000;

const SECRET_KEY: &str = "secret";
pub(crate) const SECRET_ROOM: Bytes = Bytes::from_static(b"secrets");
const SECRET_LOG: Bytes = Bytes::from_static(LOGS[0].as_bytes());
/// Compression leaves its first copy in a block as it is.
const SECRET: &[u8] = b"q7Zr!k2V#xW9m@Lp4^Tc8&Hs1*Ny6(Bd";

impl Sim {
    /// Call last of all in an event, since it may end the process.
    pub(crate) fn step_purger(&mut self, node: NodeId) {
        if self.shape.erase_within.is_none() {
            return;
        }
        let (now, machine) = (self.host_clocks(node), &mut self.machines[node]);
        let has_set_aside = set_aside::exists(&*machine.data.disk).unwrap_or(true);
        let process = machine.running();
        let has_replicas = process.purger.wants_replicas(now.moment);
        let report = if has_replicas { process.host.report() } else { process.host.begin_report() };
        let files = Files { engine: &process.engine, log: &process.log.purger(), has_set_aside };
        for input in process.purger.step(now, &report, has_replicas, &files) {
            self.give(node, input);
        }
        self.tend_logs_purge(node);
    }

    /// As `flotilla purge --wait` does. Returns whether all of `nodes` have finished in time.
    pub fn purge(&mut self, nodes: &[NodeId], limit: Duration) -> bool {
        let mut tickets = vec![0; nodes.len()];
        let mut ask_all = |sim: &mut Sim, seal: bool| {
            let mut are_done = true;
            for (&node, ticket) in nodes.iter().zip(&mut tickets) {
                if seal {
                    sim.give(node, Input::Purge(PurgeOrder::Seal));
                }
                let process = sim.machines[node].process.as_mut();
                let answer = process.map(|it| it.purger.ask(*ticket, &it.host.condition().purge));
                let (next, is_done) = answer.unwrap_or_default();
                (*ticket, are_done) = (next, are_done && is_done);
            }
            are_done
        };
        self.run_until(ms(250), limit, |sim| ask_all(sim, false) && ask_all(sim, true))
    }

    pub(crate) fn start_putting_secret(&mut self) {
        let shard = ShardId(self.dice.index(self.map.shard_count() as usize) as u32);
        let value = Bytes::from([SECRET, &self.clients.next_serial().to_le_bytes()].concat());
        let put = Mutation::Put { key: SECRET_KEY.into(), value: value.clone() };
        let append = Mutation::Append { log: SECRET_LOG, record: value };
        for (partition, mutation) in [(self.partition_in(shard), put), (SECRET_ROOM, append)] {
            let (shard, write) =
                (self.shard_of(&partition), self.new_write(partition, Vec::new(), vec![mutation]));
            self.start_call(shard, Ask::Write(write), secs(1));
        }
    }

    /// Wherever the faults have left copies of the secret, a purge must reach them. Then purges end, so
    /// that the cluster can fall quiet.
    pub(crate) fn expect_secret_purged(&mut self) {
        if self.shape.erase_within.is_none() {
            return;
        }
        for shard in (0..self.map.shard_count()).map(ShardId) {
            let delete = Mutation::Delete { key: SECRET_KEY.into() };
            let write = self.new_write(self.partition_in(shard), Vec::new(), vec![delete]);
            self.call(write).expect("the secret is deleted");
        }
        self.erase_secret_records(SECRET_ROOM);
        let mut nodes = self.nodes();
        nodes.retain(|&node| !self.machines[node].removed);
        let is_done = self.purge(&nodes, secs(60));
        let statuses = Vec::from_iter(nodes.iter().map(|&it| (it, self.purge_status(it))));
        assert!(is_done, "a purge never ended: {statuses:?}");
        for node in nodes {
            assert!(!self.files_hold(node, SECRET), "node {node} has purged, and kept the secret");
        }
        self.shape.erase_within = None;
    }

    /// One by one, so that the chunks which hold them stay.
    fn erase_secret_records(&mut self, partition: Bytes) {
        let range = LogRange::LATEST;
        let query = Query::Read { partition: partition.clone(), log: SECRET_LOG, range, limit: 8 };
        while let Answer::Log(page) = self.read(query.clone()).expect("the secret can be read")
            && !page.records.is_empty()
        {
            let erase = |it: &Record| Mutation::Erase { log: SECRET_LOG, position: it.position };
            let write = self.new_write(
                partition.clone(),
                Vec::new(),
                page.records.iter().map(erase).collect(),
            );
            self.call(write).expect("the secret is erased");
        }
    }

    /// `None` while it is down.
    pub fn purge_status(&self, node: NodeId) -> Option<PurgeStatus> {
        let process = self.machines[node].process.as_ref()?;
        let now = self.clocks(node, process.started).wall;
        Some(process.purger.status(now, &process.host.condition().purge))
    }

    /// `text` must be random, or compression could hide it.
    pub fn files_hold(&self, node: NodeId, text: &[u8]) -> bool {
        let data = &self.machines[node].data;
        [&data.disk, &data.engine.disk].iter().any(|disk| holds(&disk.image(), "", text))
    }
}

fn holds(disk: &SimDisk, path: &str, text: &[u8]) -> bool {
    let Ok(file) = disk.open(path) else {
        let mut inside = disk.list(path).expect("it is a directory").into_iter();
        return inside
            .any(|name| holds(disk, format!("{path}/{name}").trim_start_matches('/'), text));
    };
    let mut bytes = vec![0; file.metadata().expect("it is open").len as usize];
    file.read_at(0, &mut bytes).expect("no sector is bad");
    bytes.windows(text.len()).any(|it| it[0] == text[0] && it == text)
}
