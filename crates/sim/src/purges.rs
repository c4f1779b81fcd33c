//! Runs each node's purger, and searches the nodes' files.

use flotilla_disk::{Disk, SimDisk};
use flotilla_multiraft::{Files, PurgeStatus};
use flotilla_types::NodeId;
use flotilla_witness::set_aside;

use crate::sim::Sim;

/// From this seed on, the nodes of every fourth purge every few seconds.
pub const FIRST_PURGING_SEED: u64 = 4_000_005_000_000;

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

    /// See [`Purger::ask`](flotilla_multiraft::Purger::ask).
    pub fn ask_to_purge(&mut self, node: NodeId, ticket: u64) -> (u64, bool) {
        let process = self.machines[node].running();
        process.purger.ask(ticket, &process.host.condition().purge)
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
