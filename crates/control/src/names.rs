//! What a node keeps and tells of [names](flotilla_placement::Lineage): those that it has promised to take.
//!
//! A command that gives a history a new name first has every node promise it. Only a disk with that promise takes
//! the map, so one that the command never found stays in its own history, whatever any node tells it.
//!
//! ```text
//! file = name:blob...      oldest first. Absent if there is none
//! ```

use std::io;

use flotilla_disk::{Disk, read_checked, write_atomic};
use flotilla_placement::{ClusterMap, DiskNames, NodeInfo, NodeState};
use flotilla_proto::metadata::{addressed, named, pinned};
use flotilla_types::codec::Decoder;
use flotilla_types::{HistoryName, NodeId};
use tonic::{Request, Status};

use crate::survey::Survey;
use crate::wire;

pub const PROMISED_FILE: &str = "promised";
/// Each is from a run that died. The oldest beyond these is forgotten.
pub(crate) const MOST_PROMISES: usize = 64;

pub(crate) fn draw() -> HistoryName {
    HistoryName::drawn(rand::random())
}

/// A damaged file has forgotten, which can only keep the node out of a new history.
pub(crate) fn load_promises(disk: &dyn Disk) -> io::Result<Vec<HistoryName>> {
    let bytes = match read_checked(disk, PROMISED_FILE) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => None,
        file => file?,
    };
    let mut input = Decoder(bytes.as_deref().unwrap_or_default());
    Ok(std::iter::from_fn(|| HistoryName::decode(&mut input).ok()?).collect())
}

pub(crate) fn save_promises(disk: &dyn Disk, names: &[HistoryName]) -> io::Result<()> {
    let mut bytes = Vec::new();
    names.iter().for_each(|&name| HistoryName::encode(Some(name), &mut bytes));
    write_atomic(disk, PROMISED_FILE, &bytes)
}

pub(crate) fn to_wire(DiskNames { held, promised }: DiskNames) -> Option<wire::DiskNames> {
    let promised = promised.iter().map(HistoryName::to_string).collect();
    Some(wire::DiskNames { held: HistoryName::to_field(held), promised })
}

/// Release 0.3 sends none.
pub(crate) fn from_wire(names: &Option<wire::DiskNames>) -> DiskNames {
    let Some(wire::DiskNames { held, promised }) = names else { return DiskNames::default() };
    let promised = promised.iter().take(MOST_PROMISES).flat_map(|name| name.parse());
    DiskNames { held: held.parse().ok(), promised: promised.collect() }
}

/// For a message: "the name `x`", or "no name".
pub(crate) fn in_words(name: Option<HistoryName>) -> String {
    name.map_or("no name".into(), |name| format!("the name `{name}`"))
}

/// Makes a call that only nodes of `map`'s history will accept.
pub(crate) fn within<T>(message: T, map: &ClusterMap) -> Request<T> {
    named(pinned(message, map.cluster()), map.name())
}

/// Makes a call that only `node` of `map`'s history will accept.
pub(crate) fn to_node<T>(message: T, map: &ClusterMap, node: NodeId) -> Request<T> {
    named(addressed(message, map.cluster(), node), map.name())
}

/// The name that every one of `seats` has promised last. Any that had not would be left behind by it.
pub(crate) fn agreed<'a>(
    seats: impl Iterator<Item = &'a NodeInfo>,
    survey: &Survey,
) -> Result<HistoryName, Status> {
    let mut agreed = None;
    for seat in seats.filter(|seat| seat.state != NodeState::Removed) {
        let report = survey.reports.get(&seat.id);
        let latest = report.and_then(|report| from_wire(&report.names).promised.pop());
        if latest.is_none() || *agreed.get_or_insert(latest) != latest {
            let problem = format!("node {} does not answer, or has not promised the name", seat.id);
            return Err(Status::aborted(problem));
        }
    }
    agreed.flatten().ok_or_else(|| Status::failed_precondition("no node would be left"))
}
