//! Shards whose stored state cannot be read, and the nodes that are refilled because of it.
//!
//! The damage lies unnoticed until a read, a fetch, a snapshot or a scrub meets it. The engine cannot
//! say where a spoiled shard's damage lies, so that ends only with the whole node's refill.

use flotilla_disk::{Disk, SimDisk};
use flotilla_multiraft::{Input, ReadFailure, StopReason};
use flotilla_shard::{Damage, EngineError};
use flotilla_types::{NodeId, ShardId};

use crate::coverage::Rare;
use crate::dice::{ms, secs};
use crate::engine;
use crate::sim::Sim;
use crate::trace::trace;

fn error_for(reason: StopReason) -> EngineError {
    match reason {
        StopReason::Damaged => Damage::everywhere("a block fails its checksum".into()).error(),
        _ => flotilla_types::codec::Malformed("a row of an unknown kind").into(),
    }
}

fn damage_text(disk: &SimDisk, folder: &str, texts: &[&[u8]], is_unreadable: bool) {
    let names = disk.list(folder).expect("it has run");
    for path in names.iter().map(|name| format!("{folder}/{name}")) {
        let file = disk.open(&path).expect("it is listed");
        let mut bytes = vec![0; file.metadata().expect("it is open").len as usize];
        file.read_at(0, &mut bytes).expect("it is whole");
        let is_found = |&at: &usize| texts.iter().any(|text| bytes[at..].starts_with(text));
        for at in (0..bytes.len()).filter(is_found).map(|at| at as u64) {
            match is_unreadable {
                true => disk.spoil_sector(&path, at),
                false => disk.flip_bit(&path, 8 * at),
            }
        }
    }
}

impl Sim {
    /// From now on, what `node` has checkpointed of `shard` cannot be read.
    pub fn spoil(&mut self, node: NodeId, shard: ShardId, reason: StopReason) {
        let Some(replica) = self.host(node).and_then(|host| host.shard_report(shard)) else {
            return;
        };
        trace!(self, Story, "FAULT n{node} s{shard} is spoiled: {reason:?}");
        self.machines[node].data.engine.spoil(replica.slot, error_for(reason));
    }

    /// Flips a bit in one of the engine's files, or cuts it short, while the node runs.
    pub fn damage_engine(&mut self, node: NodeId) {
        self.coverage.hit(Rare::EngineDamaged);
        let engine = &mut self.machines[node].data.engine;
        engine.is_damaged = true;
        let disk = engine.disk.clone();
        self.damage_a_file(node, &disk, &format!("{}/", engine::DIRECTORY));
    }

    /// Spoils the block of `node`'s engine that holds `text`, and any stale copy of it.
    pub fn damage_block(&mut self, node: NodeId, text: &[u8], is_unreadable: bool) {
        trace!(self, Story, "FAULT n{node} has a bad block");
        let engine = &mut self.machines[node].data.engine;
        engine.is_damaged = true;
        damage_text(&engine.disk, engine::DIRECTORY, &[text], is_unreadable);
    }

    /// The same for several blocks, by bad sectors.
    pub fn make_unreadable(&mut self, node: NodeId, texts: &[&[u8]]) {
        trace!(self, Story, "FAULT n{node} has bad sectors");
        let engine = &mut self.machines[node].data.engine;
        engine.is_damaged = true;
        damage_text(&engine.disk, engine::DIRECTORY, texts, true);
    }

    /// The sectors of `node`'s engine that could not be read come back.
    pub fn mend_sectors(&mut self, node: NodeId) {
        self.machines[node].data.engine.disk.mend_sectors();
    }

    /// Spoils each batch in the WAL of `node` that holds `text`. If a start would need one, it must be down.
    pub fn damage_batch(&mut self, node: NodeId, text: &[u8]) {
        trace!(self, Story, "FAULT n{node} has a bad batch");
        let data = &mut self.machines[node].data;
        data.tainted = true;
        damage_text(&data.disk, flotilla_wal::DIRECTORY, &[text], false);
    }

    /// From now on no read on `node` may fail, and it need not be refilled.
    pub fn expect_engine_mended(&mut self, node: NodeId) {
        self.machines[node].data.engine.is_damaged = false;
    }

    /// As if a read of the shard's state had just failed on `node`.
    pub fn stop_replica(&mut self, node: NodeId, shard: ShardId, reason: StopReason) {
        self.fail_read(node, Some(shard), error_for(reason));
        // A worker's turn takes time too, and one may be under way.
        self.run_for(self.shape.turn_time * if self.shape.workers.is_empty() { 1 } else { 4 });
    }

    /// As if a compaction had just met the damage on `node`.
    pub(crate) fn find_damage(&mut self, node: NodeId) {
        if self.host(node).is_some() && !self.machines[node].paused {
            self.fail_read(node, None, error_for(StopReason::Damaged));
        }
    }

    pub(crate) fn fail_read(&mut self, node: NodeId, shard: Option<ShardId>, error: EngineError) {
        let failure = ReadFailure::new(shard, error).expect("a simulated engine has no I/O errors");
        self.note_failed_read(node, &failure);
        self.give(node, Input::ReadFailed(failure));
    }

    pub(crate) fn note_failed_read(&mut self, node: NodeId, failure: &ReadFailure) {
        trace!(self, Story, "n{node} fails to read: {failure:?}");
        // Every checkpoint reports the engine's damage again. That must not restart the 5 s for ever.
        let has_reported = &mut self.machines[node].running().has_reported_damage;
        if failure.shard.is_some() || !std::mem::replace(has_reported, true) {
            self.disturbed_at = self.now();
        }
        self.coverage.hit_if(failure.shard.is_some(), Rare::ReadFailed);
        let is_refilling = self.machines.iter().any(|it| it.rebuilding && it.id != node);
        self.coverage.hit_if(failure.shard.is_some() && is_refilling, Rare::ReadFailedDuringRefill);
    }

    /// The nodes whose engine has damage, noticed or not.
    pub(crate) fn spoiled_nodes(&self) -> Vec<NodeId> {
        let is_spoiled = |node: &NodeId| self.machines[*node].data.engine.is_spoiled();
        self.nodes().into_iter().filter(is_spoiled).collect()
    }

    pub(crate) fn on_refill_due(&mut self, node: NodeId) {
        for shard in self.map.shards().filter(|&it| self.replicas(it).any(|(n, _)| n == node)) {
            let may_hold = |&other: &NodeId| match (self.host(other), &self.machines[other].data) {
                (Some(host), _) => {
                    host.shard_report(shard).is_some_and(|it| !it.quarantined && !it.fenced)
                }
                (None, data) => !data.condemned && data.wal_model.has_replica(shard),
            };
            let copies = self.nodes().into_iter().filter(|&it| it != node).filter(may_hold).count();
            assert!(copies >= 2, "node {node} gave up its data, which shard {shard} still needs");
        }
        self.coverage.hit(Rare::RefilledForDamage);
        self.machines[node].data.tainted = true;
        self.begin_new_incarnation(node, "its engine is damaged");
        self.machines[node].data.engine.clear();
    }

    /// Has all damage found at once. Every node that has any must then be refilled, one by one.
    pub(crate) fn refill_spoiled_nodes(&mut self) {
        if self.spoiled_nodes().is_empty() {
            return;
        }
        // Nobody counts on a drained node.
        self.resume_drained_nodes();
        self.spoiled_nodes().into_iter().for_each(|node| self.find_damage(node));
        let are_gone = self.run_until(ms(100), secs(120), |sim| sim.spoiled_nodes().is_empty());
        assert!(are_gone, "damaged nodes {:?} were never refilled", self.spoiled_nodes());
        self.wait_until_settled();
    }
}
