//! Keeps a node that may have been given up from serving callers with no name.
//!
//! Another node of this cluster is a *rival* if it has a name that this one has never had. One of the two histories
//! will be thrown away, and no node can know which, since a recovery may be a mistake. A caller with a name has
//! chosen, and is served as before. One with none has not, so it is refused while the node has any *doubt*:
//!
//! - It has met a rival.
//! - A node of its own history says that it has met one.
//! - `recover` has left a [mark](crate::lost_mark) on this machine. Any other node may then be a rival.
//!
//! Copies of the disks that were moved elsewhere still invite the old addresses of their dead and removed seats. They
//! have given up nobody, so they are no rivals unless this node's own map or seeds lead to them.
//!
//! Each doubt is tied to an address. It ends when the node there answers as one of this history that has met no rival,
//! when that node is removed, or when this one takes a new name. Silence ends none, and neither does a restart.
//!
//! ```text
//! file = name:blob (addr:blob is_rival:u8)...      this node's name. Absent until there has been a doubt
//! ```

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use flotilla_disk::{Disk, read_checked, write_atomic};
use flotilla_placement::{ClusterMap, DiskNames};
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{HistoryName, NodeId, ShardId};
use futures::future::join_all;
use rand::seq::IteratorRandom;

use crate::control::Shared;
use crate::dial::FAN_OUT;
use crate::survey::present;
use crate::{LocalNode, Membership, blocking, lost_mark, names, spread, upkeep, wire};

pub const DOUBTS_FILE: &str = "doubts";
const ASK_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Doubts {
    /// The node's, when they arose.
    name: Option<HistoryName>,
    /// Whether the node at each address is itself known to be a rival.
    addrs: BTreeMap<String, bool>,
}

impl Doubts {
    pub fn is_empty(&self) -> bool {
        self.addrs.is_empty()
    }

    /// Only this is passed on. Hearsay would go round in a circle, and never end.
    pub(crate) fn has_met_rival(&self) -> bool {
        self.addrs.values().any(|&is_rival| is_rival)
    }

    /// Drops those that `map` has settled.
    fn follow(&mut self, map: &ClusterMap) {
        let is_renamed = std::mem::replace(&mut self.name, map.name()) != map.name();
        self.addrs.retain(|addr, _| !is_renamed && !map.has_removed(addr));
    }

    fn doubt_all(&mut self, map: &ClusterMap, me: NodeId) {
        self.follow(map);
        for seat in present(map).filter(|seat| seat.id != me) {
            self.addrs.entry(seat.addr.clone()).or_default();
        }
    }

    /// Takes in the answer of the node at `addr`. Returns whether that node is of this history.
    fn hear(
        &mut self,
        map: &ClusterMap,
        ours: &DiskNames,
        addr: &str,
        answer: &wire::MapUpdate,
    ) -> bool {
        self.follow(map);
        let theirs = names::from_wire(&answer.names).held;
        let is_kin = !answer.is_stranger && ours.goes_by(theirs);
        if is_kin && !answer.has_met_rival {
            self.addrs.remove(addr);
        } else if is_kin || !(ours.goes_by(theirs) || map.lineage().has_had(theirs)) {
            self.addrs.insert(addr.into(), !is_kin);
            self.follow(map);
        }
        is_kin
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        HistoryName::encode(self.name, &mut bytes);
        for (addr, &is_rival) in &self.addrs {
            bytes.blob(addr.as_bytes());
            bytes.push(is_rival.into());
        }
        bytes
    }

    fn decode(mut input: Decoder) -> Result<Doubts, Malformed> {
        let mut doubts = Doubts { name: HistoryName::decode(&mut input)?, addrs: BTreeMap::new() };
        while !input.is_empty() {
            let addr = String::from_utf8_lossy(input.blob()?).into_owned();
            doubts.addrs.insert(addr, input.byte()? != 0);
        }
        Ok(doubts)
    }

    /// If the file is damaged, it may have named any node.
    pub(crate) fn load(
        disk: &dyn Disk,
        Membership { node, map }: &Membership,
    ) -> io::Result<Doubts> {
        let stored = match read_checked(disk, DOUBTS_FILE) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => None,
            file => file?.map_or(Some(Doubts::default()), |it| Doubts::decode(Decoder(&it)).ok()),
        };
        let is_unknown = stored.is_none() || lost_mark::exists(map, *node);
        let mut doubts = stored.unwrap_or_default();
        doubts.follow(map);
        if is_unknown {
            doubts.doubt_all(map, *node);
        }
        Ok(doubts)
    }
}

fn change<L>(node: &Shared<L>, change: impl FnOnce(&mut Doubts)) {
    node.doubts.send_if_modified(|doubts| {
        let before = doubts.clone();
        change(doubts);
        doubts.addrs != before.addrs
    });
}

/// For every answer to a question about the map.
pub(crate) fn hear<L>(node: &Shared<L>, addr: &str, answer: &wire::MapUpdate) {
    let is_known = || {
        node.member().map.node_at(addr).is_some() || node.settings.join.iter().any(|it| it == addr)
    };
    if answer.is_moved_copy && !is_known() {
        return;
    }
    // In this order, a name that is taken meanwhile is in one or the other.
    let (ours, mut is_kin) = (node.seat.names(), false);
    change(node, |doubts| is_kin = doubts.hear(&node.member().map, &ours, addr, answer));
    if is_kin && answer.has_asked {
        node.has_asked.send_if_modified(|it| !std::mem::replace(it, true));
    }
}

pub(crate) async fn run<L: LocalNode>(node: &Shared<L>) {
    tokio::join!(follow_the_map(node), store(node), ask(node));
}

async fn follow_the_map<L>(node: &Shared<L>) {
    let mut membership = node.seat.subscribe();
    loop {
        change(node, |doubts| doubts.follow(&node.member().map));
        if membership.changed().await.is_err() {
            return;
        }
    }
}

async fn store<L>(node: &Shared<L>) {
    let (mut current, disk) = (node.doubts.subscribe(), node.seat.disk());
    let mut had_doubts = false;
    loop {
        let (doubts, Membership { node: me, map }) =
            (current.borrow_and_update().clone(), node.member());
        match (std::mem::replace(&mut had_doubts, !doubts.is_empty()), doubts.addrs.keys().next()) {
            (_, Some(addr)) => tracing::warn!(
                "a recovery may have given this node up, so it refuses callers with no name until {addr} and {} other \
                 nodes have answered as nodes of its own history. See `A disk of another history` in \
                 docs/operating/names.md",
                doubts.addrs.len() - 1
            ),
            (true, None) => tracing::info!("callers with no name are served again"),
            (false, None) => {}
        }
        let disk = disk.clone();
        let saved = blocking(move || {
            if !doubts.is_empty() || !matches!(read_checked(&*disk, DOUBTS_FILE), Ok(None)) {
                write_atomic(&*disk, DOUBTS_FILE, &doubts.encode())?;
            }
            if had_doubts {
                lost_mark::remove(&map, me);
            }
            io::Result::Ok(())
        });
        if let Err(error) = saved.await {
            tracing::warn!(%error, "cannot write the file `{DOUBTS_FILE}`");
            node.rest(ASK_EVERY * 15).await;
        } else if current.changed().await.is_err() {
            return;
        }
    }
}

/// Silent neighbours are asked in any case. A dead node is nobody's neighbour, and may have been recovered alone.
async fn ask<L: LocalNode>(node: &Shared<L>) {
    loop {
        node.rest(ASK_EVERY).await;
        let (Membership { node: me, map }, doubts) = (node.member(), node.doubts.borrow().clone());
        let minds_the_dead = map.replicas(ShardId::DIRECTORY).contains(&me);
        let dead = spread::dead_seats(&map, me).filter(|_| minds_the_dead).choose(&mut rand::rng());
        let mut addrs = doubts.addrs.keys().sample(&mut rand::rng(), FAN_OUT);
        addrs.extend(dead.map(|seat| &seat.addr));
        join_all(Vec::from_iter(addrs.into_iter().map(|addr| spread::compare_names(node, addr))))
            .await;
        if node.doubts.borrow().has_met_rival() {
            // They ask whoever invites them, and may not reach the rival themselves.
            let peers = node.local.peers();
            let seats = peers.iter().filter(|it| it.up).filter_map(|it| map.node(it.node));
            join_all(Vec::from_iter(seats.map(|seat| upkeep::invite(node, seat)))).await;
        }
    }
}
