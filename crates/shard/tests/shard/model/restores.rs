//! Partitions that are backed up and restored, while anything else may happen to them.

use bytes::Bytes;
use flotilla_shard::CopiedLog;
use flotilla_types::*;

use super::World;
use super::steps::ELSEWHERE;

impl World<'_> {
    /// A backup must hold what readers are shown.
    pub(super) fn back_up(&mut self, partition: Bytes) {
        if partition == ELSEWHERE {
            return;
        }
        let (backup, data) = (self.subject.contents(partition.clone()), &self.reference.data);
        for (log, CopiedLog { records, trimmed_before, .. }) in &backup.logs {
            assert_eq!(*records, data.records(&partition, log));
            let (partition, log, range) = (partition.clone(), log.clone(), LogRange::From(0));
            let Answer::Log(page) = data.read(&Query::Read { partition, log, range, limit: 1 })
            else {
                panic!()
            };
            assert_eq!(page.trimmed_before, Some(*trimmed_before).filter(|&it| it > 1));
        }
        let Answer::Names(listed) =
            data.read(&Query::ListLogs { partition, after: None, limit: 0 })
        else {
            panic!()
        };
        assert!(listed.names.iter().all(|log| backup.logs.contains_key(log)));
        if !listed.names.is_empty() {
            self.backup = backup;
        }
    }

    pub(super) fn restore(&mut self, partition: Bytes, count: usize) {
        let (mut steps, mut records) = (Vec::new(), Vec::new());
        for (name, &CopiedLog { trimmed_before, max_age, records: ref all }) in &self.backup.logs {
            steps.push(Mutation::restore(
                name.clone(),
                Restoring::Begin {
                    trimmed_before,
                    max_age,
                    past_shards: self.backup.past_shards.clone(),
                },
            ));
            records.extend(all.iter().map(|it| (name.clone(), it.clone())));
        }
        records.sort_by_key(|it| it.1.position);
        steps.extend(
            records.into_iter().map(|(log, it)| Mutation::restore(log, Restoring::Record(it))),
        );
        self.restoring = (partition, steps);
        self.restore_more(count);
    }

    /// A batch that a race or a clock spoils is refused, and the others go on.
    pub(super) fn restore_more(&mut self, count: usize) {
        let (partition, left) = &mut self.restoring;
        let (partition, steps) =
            (partition.clone(), Vec::from_iter(left.drain(..count.min(left.len()))));
        for batch in steps.chunks(1 + count % 40) {
            self.send(partition.clone(), Vec::new(), batch.into(), 0);
        }
    }

    pub(super) fn aim_restored_records(
        &self,
        partition: &Bytes,
        mutations: &mut [Mutation],
        informed: bool,
    ) {
        let mut passed = 0;
        for mutation in mutations {
            if let Mutation::Restore { log, step } = mutation
                && let Restoring::Record(record) = &mut **step
            {
                passed += record.position;
                if informed {
                    record.position =
                        self.reference.data.restorable(partition, log).start() + passed - 1;
                }
                record.time = self.wall();
                if let RecordKind::Erasure(target) | RecordKind::Replacement(target) =
                    &mut record.kind
                {
                    *target = record.position - 1;
                }
            }
        }
    }
}
