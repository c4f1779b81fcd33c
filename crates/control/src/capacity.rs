//! How many replicas each node's disk can hold, from what the nodes report. Pure.
//!
//! It takes all replicas to be of the typical size. [Rebalancing](crate::rebalance) mends what that gets wrong.

use flotilla_placement::{Capacities, ClusterMap, FILL, NodeState};

use crate::survey::Survey;
use crate::wire::{DiskUsage, NodeReport};

/// What replicas could take before the disk reached its reserve, whatever else is on it.
pub(crate) fn disk_bytes(disk: DiskUsage) -> u64 {
    disk.data_bytes.saturating_add(disk.free_bytes).saturating_sub(disk.short_bytes)
}

pub(crate) fn is_filling(disk: DiskUsage) -> bool {
    disk.data_bytes as f64 > FILL * disk_bytes(disk) as f64
}

/// The size of a replica on disk.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaSize(f64);

impl ReplicaSize {
    /// The median over the nodes, since one that is being filled or emptied says little.
    pub fn estimate(survey: &Survey) -> ReplicaSize {
        let holders = survey.reports.values().filter(|report| report.replicas > 0);
        let mut sizes: Vec<_> = holders
            .filter_map(|it| {
                Some(
                    it.disk?.data_bytes
                        / (u64::from(it.replicas) + u64::from(it.departed_replicas)),
                )
            })
            .collect();
        sizes.sort_unstable();
        ReplicaSize(sizes.get(sizes.len() / 2).map_or(1, |&bytes| bytes.max(1)) as f64)
    }

    pub fn times(self, replicas: usize) -> u64 {
        (self.0 * replicas as f64) as u64
    }

    pub fn capacity(self, disk: DiskUsage) -> u32 {
        (disk_bytes(disk) as f64 * FILL / self.0) as u32
    }

    /// A node whose replicas are larger than most is given no more than still fit beside them.
    fn capacity_beside_own(self, report: &NodeReport) -> Option<u32> {
        let (disk, all) = (report.disk?, report.replicas.saturating_add(report.departed_replicas));
        let own_bytes = disk.data_bytes as f64 * f64::from(report.replicas) / f64::from(all.max(1));
        let more = ((disk_bytes(disk) as f64 * FILL - own_bytes) / self.0) as u32;
        Some(self.capacity(disk).min(report.replicas.saturating_add(more)))
    }
}

/// A node that did not report keeps what it has, and is taken to have the smallest disk of any.
pub(crate) fn capacities(map: &ClusterMap, survey: &Survey) -> Capacities {
    let size = ReplicaSize::estimate(survey);
    let mut capacities: Capacities = (survey.reports.iter())
        .filter_map(|(&node, report)| Some((node, size.capacity_beside_own(report)?)))
        .collect();
    if let Some(&smallest) = capacities.values().min() {
        let seats = map.nodes().iter().zip(map.survey());
        for (seat, planned) in seats.filter(|(seat, _)| seat.state != NodeState::Removed) {
            capacities.entry(seat.id).or_insert(planned.replicas.max(smallest));
        }
    }
    capacities
}

#[cfg(test)]
mod tests {
    use flotilla_types::NodeId;

    use super::*;
    use crate::fixtures::map;

    #[test]
    fn a_disk_is_planned_up_to_three_quarters_full_of_typical_replicas() {
        let report = |id, data_bytes, free_bytes| {
            let disk = Some(DiskUsage { data_bytes, free_bytes, short_bytes: 0 });
            (NodeId(id), NodeReport { replicas: 45, disk, ..NodeReport::default() })
        };
        // Node 3 has only begun to be filled, and node 4 does not answer.
        let reports = [report(1, 4500, 5500), report(2, 4500, 3500), report(3, 100, 19_900)];
        let found = capacities(&map(1, 4), &Survey { reports: reports.into() });
        assert_eq!(found.into_values().collect::<Vec<_>>(), [75, 60, 150, 60]);
    }

    #[test]
    fn a_disk_that_is_below_its_reserve_or_has_large_replicas_has_room_for_fewer() {
        let report = |id, data_bytes, free_bytes, short_bytes| {
            let disk = Some(DiskUsage { data_bytes, free_bytes, short_bytes });
            (NodeId(id), NodeReport { replicas: 45, disk, ..NodeReport::default() })
        };
        let reports =
            [report(1, 4500, 0, 2500), report(2, 4500, 0, 9000), report(3, 9000, 3400, 0)];
        let found = capacities(&map(1, 3), &Survey { reports: reports.into() });
        assert_eq!(found.into_values().collect::<Vec<_>>(), [15, 0, 48]);
    }

    #[test]
    fn copies_that_moves_have_left_behind_make_no_replica_seem_larger() {
        let disk = Some(DiskUsage { data_bytes: 4000, free_bytes: 4000, short_bytes: 0 });
        let report = NodeReport { replicas: 24, departed_replicas: 16, disk, ..Default::default() };
        let survey = Survey { reports: [(NodeId(1), report)].into() };
        assert_eq!(ReplicaSize::estimate(&survey).times(1), 100);
    }
}
