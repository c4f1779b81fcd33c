//! Disks that come back old, moved or damaged, and what a node does about them.
//!
//! The witness's own code judges each directory. As a real node does, a simulated one condemns a
//! directory that it cannot trust, and salvages it at the next start.

use std::error::Error;
use std::fmt::Display;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::{Disk, SimDisk};
use flotilla_multiraft::{SalvageError, Suspicion, salvage};
use flotilla_shard::EngineError;
use flotilla_types::{BatchNo, NodeId};
use flotilla_witness::{Custody, Safeguards, StampFiles, set_aside};

use crate::check::Pledges;
use crate::coverage::Rare;
use crate::engine::State;
use crate::machine::{DataDirectory, Ending, Machine};
use crate::shape::Shape;
use crate::sim::Sim;
use crate::trace::trace;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restore {
    /// The data directory alone, on a machine that keeps running, and keeps its tmpfs.
    Files,
    /// An image of the whole machine is booted, which leaves no mark.
    Blocks,
}

/// What stands in place of a node's engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EngineLoss {
    Deleted,
    /// The one in the copy that [`Sim::back_up`] took.
    Restored,
    /// A copy of another node's.
    MixedUp(NodeId),
}

/// What a snapshot of the volume would hold.
pub(crate) fn snapshot(disk: &SimDisk) -> Arc<SimDisk> {
    let image = disk.image();
    image.power_loss();
    Arc::new(image)
}

impl Sim {
    /// Takes the copy that [`Fault::Restore`](crate::Fault::Restore) puts back.
    pub fn back_up(&mut self, node: NodeId) {
        trace!(self, Story, "n{node} is backed up");
        let machine = &mut self.machines[node];
        let data = &machine.data;
        machine.backup = Some(DataDirectory {
            disk: snapshot(&data.disk),
            papers: snapshot(&data.papers),
            engine: data.engine.copy(),
            map: data.map.clone(),
            pledges: data.pledges.clone(),
            wal_model: data.wal_model.clone(),
            orders_to_keep: data.orders_to_keep.clone(),
            ..*data
        });
    }

    pub(crate) fn restore(&mut self, node: NodeId) {
        let machine = &mut self.machines[node];
        machine.data = machine.backup.take().expect("the node was backed up");
        machine.data.tainted = true;
        machine.rebuilding = true;
        self.disarm(node);
        self.send_map(node, self.shape.map_delay);
    }

    pub(crate) fn lose_engine(&mut self, node: NodeId, how: EngineLoss) {
        let backup = self.machines[node].backup.as_ref();
        let engine = match how {
            EngineLoss::Deleted => State::empty(self.machines[node].data.engine.disk.salt()),
            EngineLoss::Restored => backup.expect("the node was backed up").engine.copy(),
            EngineLoss::MixedUp(other) => self.machines[other].data.engine.copy(),
        };
        let data = &mut self.machines[node].data;
        data.engine = engine;
        data.tainted = true;
    }

    /// Flips a bit in one of the node's files, or cuts it short.
    pub(crate) fn damage(&mut self, node: NodeId) {
        let data = &mut self.machines[node].data;
        data.tainted = true;
        let (disk, folder) = match self.dice.chance(0.85) {
            true => (data.disk.clone(), "wal/"),
            false => (data.papers.clone(), ""),
        };
        self.damage_a_file(node, &disk, folder);
    }

    pub(crate) fn damage_a_file(&mut self, node: NodeId, disk: &SimDisk, folder: &str) {
        // A node that has only just joined may never have run.
        let names = disk.list(folder.trim_end_matches('/')).unwrap_or_default();
        if names.is_empty() {
            return;
        }
        let path = format!("{folder}{}", self.dice.pick(&names));
        let len = disk.open(&path).and_then(|file| file.metadata()).expect("it is listed").len;
        let Some(last) = len.checked_sub(1) else { return };
        // Most of a segment is padding, so aim near the start of a page.
        let byte = (self.dice.within(0..=last) / 4096 * 4096 + self.dice.within(0..=80)).min(last);
        if self.dice.chance(0.7) {
            disk.flip_bit(&path, byte * 8 + self.dice.within(0..=7));
        } else {
            disk.truncate(&path, byte);
        }
        trace!(self, Story, "n{node} is damaged at byte {byte} of {path}");
    }

    /// From now on `node` misreads `text` in what it receives, as if its memory were bad.
    pub fn garble(&mut self, node: NodeId, text: &'static str) {
        self.machines[node].garbled = Some(text.as_bytes());
        self.map.clone().shards().for_each(|shard| self.allow_divergence(shard));
    }

    /// Likewise, and the command that held `text` passes its checksums, as if the processor erred.
    pub fn forge(&mut self, node: NodeId, text: &'static str) {
        self.garble(node, text);
        self.machines[node].forges = true;
    }

    pub(crate) fn as_received(&mut self, node: NodeId, payload: Bytes) -> Bytes {
        let find = |text: &[u8]| payload.windows(text.len()).position(|window| window == text);
        let Some(at) = self.machines[node].garbled.and_then(find) else { return payload };
        let mut garbled = payload.to_vec();
        garbled[at] ^= 1;
        self.machines[node].misread_frames += 1;
        if let Some(command) = command_around(at, &payload).filter(|_| self.machines[node].forges) {
            flotilla_shard::reseal(&mut garbled[command]);
        }
        garbled.into()
    }

    pub(crate) fn take_custody(
        &mut self,
        node: NodeId,
    ) -> Result<(Custody, StampFiles), Box<dyn Error>> {
        let Machine { data, safeguards, .. } = &mut self.machines[node];
        match data.condemned {
            true => data.reincarnate(safeguards, &self.shape),
            false => Ok(Custody::open(data.papers.clone(), &[], safeguards)?),
        }
    }

    /// An honest disk is in doubt exactly when it has lost its proof, and is never called restored.
    pub(crate) fn check_suspicion(&mut self, node: NodeId, suspicion: Option<Suspicion>) {
        let Machine { data, safeguards, .. } = &mut self.machines[node];
        let is_due = std::mem::replace(&mut data.suspected, suspicion.is_some())
            | std::mem::take(&mut data.has_unsaved_vouch);
        // Under `strict_rejoin`, only the start that begins an incarnation is trusted.
        let is_free = data.tainted || safeguards.strict_rejoin && !is_due;
        let expected = is_due.then_some(Suspicion::Unproved);
        assert!(is_free || suspicion == expected, "node {node} judges its disk {suspicion:?}");
    }

    pub(crate) fn on_doubted(&mut self, node: NodeId) {
        let machine = &mut self.machines[node];
        assert!(machine.data.tainted, "node {node} doubts a disk that has lost nothing");
        machine.data.suspected = true;
        machine.running().log.stamps.doubt().expect("no trap is set here");
        trace!(self, Story, "n{node} doubts its disk");
    }

    pub(crate) fn on_confirmed(&mut self, node: NodeId) {
        let machine = &mut self.machines[node];
        (machine.data.suspected, machine.data.has_unsaved_vouch) = (false, false);
        let process = machine.running();
        process.log.stamps.confirm().and(process.custody.rejoined()).expect("no trap is set here");
        self.coverage.hit(Rare::RejoinedStrictly);
        trace!(self, Story, "n{node} has rejoined");
    }

    pub(crate) fn begin_new_incarnation(&mut self, node: NodeId, why: impl Display) {
        trace!(self, Story, "n{node} begins a new incarnation: {why}");
        assert!(self.machines[node].data.tainted, "node {node} gave up an honest disk: {why}");
        self.end(node, Ending::Exit);
        self.condemn(node);
    }

    pub(crate) fn condemn(&mut self, node: NodeId) {
        let machine = &mut self.machines[node];
        flotilla_witness::condemn(&*machine.data.papers).expect("no trap is set here");
        machine.data.condemned = true;
        machine.rebuilding = true;
    }
}

impl DataDirectory {
    /// Fails only if a disk is full, or a trap makes it fail.
    fn reincarnate(
        &mut self,
        safeguards: &Safeguards,
        shape: &Shape,
    ) -> Result<(Custody, StampFiles), Box<dyn Error>> {
        let salvage = |incarnation| loop {
            let engine = self.engine.open(shape).map_err(SalvageError::Engine);
            match engine.and_then(|engine| salvage(&*self.disk, &engine, None, incarnation)) {
                Err(SalvageError::Engine(EngineError::Damaged(_))) if self.engine.is_damaged => {
                    self.engine.clear();
                }
                Err(SalvageError::Engine(error)) if !matches!(error, EngineError::Io(_)) => {
                    panic!("an undamaged checkpoint loads: {error}")
                }
                salvaged => break salvaged.map(drop).map_err(Box::<dyn Error>::from),
            }
        };
        let (custody, stamps) = Custody::reincarnate(self.papers.clone(), safeguards, salvage)?;
        // Nothing here reads them again, and they would count toward the WAL's cap.
        set_aside::clear(&*self.disk)?;
        self.disk.sync_dir("")?;
        self.incarnation = custody.incarnation();
        self.wal_model.begin_new_incarnation();
        (self.pledges, self.last_handed_out) = (Pledges::default(), BatchNo(0));
        (self.condemned, self.tainted, self.suspected) = (false, false, false);
        self.has_unsaved_vouch = false;
        Ok((custody, stamps))
    }
}

/// Where the sealed write that includes the byte `at` lies in a frame.
fn command_around(at: usize, frame: &[u8]) -> Option<std::ops::Range<usize>> {
    (0..at).rev().find_map(|start| {
        let mut rest = flotilla_types::codec::Decoder(&frame[start..]);
        let (command, end) = (rest.blob().ok()?, frame.len() - rest.0.len());
        let is_sealed = matches!(command, [0xe5 | 0xe7 | 0xe8 | 0xf0, ..])
            && flotilla_shard::is_intact(command);
        (is_sealed && at < end).then(|| end - command.len()..end)
    })
}
