//! The line of `flotilla status` that says which nodes have each safeguard.

use flotilla_proto::v1::{ClusterStatus, Safeguards};

/// Nodes that are down, or run release 0.3, are left out.
pub fn summary(status: &ClusterStatus) -> String {
    let nodes = Vec::from_iter(status.nodes.iter().filter_map(|it| Some((it.id, it.safeguards?))));
    if nodes.is_empty() {
        return String::new();
    }
    let which = |has: fn(&Safeguards) -> bool| {
        let (with, without): (Vec<_>, Vec<_>) = nodes.iter().partition(|(_, it)| has(it));
        let ids = |nodes: Vec<&(u32, _)>| Vec::from_iter(nodes.into_iter().map(|it| it.0));
        match (with.len(), without.len()) {
            (0, _) => "none".into(),
            (_, 0) => "all".into(),
            (with_it, without_it) if with_it <= without_it => format!("only {:?}", ids(with)),
            _ => format!("all but {:?}", ids(without)),
        }
    };
    format!(
        "\nsafeguards of {} nodes: a stamp in memory on {}; stamp_dir on {}; VMClock on {}\n\
         after a reboot beside an absent peer, nodes that would wait for it or for a person: {}; \
         nodes that would go by disk_never_restored: {}",
        nodes.len(),
        which(|it| it.memory_stamp),
        which(|it| it.stamp_dir),
        which(|it| it.vmclock),
        which(|it| it.waits_after_reboot),
        which(|it| it.disk_never_restored)
    )
}
