//! Judges what each subscription to an [edited](crate::edits) room was given against that room's mutations.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use flotilla_types::{Item, Mutation, RecordKind, Subscription, Target};

use super::deliveries::check_watch;
use super::history::{Followed, Stream};

pub(super) fn check(mutations: &[(u64, Mutation)], Stream { wanted, steps }: &Stream) {
    if let Target::Log { edits } = wanted.target {
        return Log::of(mutations, &wanted.name).check(wanted, edits, steps);
    }
    let changes = key_changes(mutations);
    check_watch(changes.iter().map(|(key, item)| (key, item.as_ref())), wanted, steps);
}

/// But for the key with a TTL, which nobody watches.
fn key_changes(mutations: &[(u64, Mutation)]) -> Vec<(Bytes, Option<Item>)> {
    let (mut keys, mut changes) = (BTreeSet::new(), Vec::new());
    for (version, mutation) in mutations.iter().cloned() {
        let dropped = match mutation {
            Mutation::Put { key, value } => {
                keys.insert(key.clone());
                changes.push((key.clone(), Some(Item::new(key, value, version))));
                continue;
            }
            Mutation::DropKeys { prefix } => prefix,
            Mutation::DropPartition => Bytes::new(),
            _ => continue,
        };
        changes.extend(keys.extract_if(.., |key| key.starts_with(&dropped)).map(|key| (key, None)));
    }
    changes
}

#[derive(Default)]
struct Log {
    /// All that each position has held, in order.
    forms: BTreeMap<u64, Vec<(RecordKind, Bytes)>>,
    drops: BTreeSet<u64>,
}

impl Log {
    fn of(mutations: &[(u64, Mutation)], name: &Bytes) -> Log {
        let Log { mut forms, mut drops } = Log::default();
        let mut set =
            |position, kind, value| forms.entry(position).or_default().push((kind, value));
        for (version, mutation) in mutations.iter().cloned() {
            match mutation {
                Mutation::Append { log, record } if log == name => {
                    set(version, RecordKind::Data, record)
                }
                Mutation::Erase { log, position } if log == name => {
                    set(position, RecordKind::Erased, Bytes::new());
                    set(version, RecordKind::Erasure(position), Bytes::new());
                }
                Mutation::Replace { log, position, record } if log == name => {
                    set(position, RecordKind::Data, record);
                    set(version, RecordKind::Replacement(position), Bytes::new());
                }
                Mutation::DropLog { log } if log == name => _ = drops.insert(version),
                Mutation::DropPartition => _ = drops.insert(version),
                _ => {}
            }
        }
        Log { forms, drops }
    }

    fn check(&self, wanted: &Subscription, edits: bool, steps: &[Followed]) {
        let is_shown = |kind| edits || kind == RecordKind::Data;
        let first_owed = |from: u64| {
            let mut later = self.forms.range(from..);
            later.find(|(_, forms)| forms.iter().all(|it| is_shown(it.0))).map(|it| *it.0)
        };
        let mut next = 0;
        for step in steps {
            let (passed, is_true, after) = match *step {
                Followed::TrimmedBefore(mark) => (0, self.drops.contains(&mark), mark),
                Followed::Record(ref it) => {
                    let form = (it.kind, it.value.clone());
                    let was_held =
                        self.forms.get(&it.position).is_some_and(|all| all.contains(&form));
                    let is_true = was_held && is_shown(it.kind) && it.position >= next;
                    (it.position, is_true, it.position + 1)
                }
                Followed::Through(through) => (through + 1, true, through + 1),
                Followed::Key(..) => (0, false, 0),
            };
            assert!(is_true, "following {wanted:?} repeated or made up {step:?}");
            let skipped = first_owed(next).filter(|&it| it < passed);
            assert_eq!(skipped, None, "following {wanted:?} gave a gap before {step:?}");
            next = next.max(after);
        }
        assert_eq!(first_owed(next), None, "following {wanted:?} stopped short of the end");
    }
}
