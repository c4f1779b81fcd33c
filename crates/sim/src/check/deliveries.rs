//! Judges what each subscription was given against what its partition went through.

use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_types::{Item, Subscription, Target};

use super::history::{Followed, Stream};
use super::model::{Model, undated};

pub(super) fn check(model: &Model, Stream { wanted, steps }: &Stream) {
    match wanted.target {
        Target::Log { .. } => check_log(model, wanted, steps),
        Target::Key | Target::Prefix => check_watch(model.key_changes(), wanted, steps),
    }
}

fn check_log(model: &Model, wanted: &Subscription, steps: &[Followed]) {
    let mut records = model.records(&wanted.name).iter().map(|(_, record)| record).peekable();
    let name = (&wanted.partition, &wanted.name);
    for step in steps {
        match step {
            Followed::TrimmedBefore(mark) => {
                while records.next_if(|record| record.position < *mark).is_some() {}
            }
            Followed::Record(record) => assert_eq!(
                Some(&undated(record)),
                records.next(),
                "following {name:?} gave a gap or a repeat"
            ),
            Followed::Through(through) => assert_eq!(
                records.peek().filter(|record| record.position <= *through),
                None,
                "following {name:?} gave a gap below the cursor {through}"
            ),
            Followed::Key(..) => panic!("following {name:?} gave {step:?}"),
        }
    }
    assert_eq!(records.next(), None, "following {name:?} stopped short of the end");
}

/// Every state of one key, and how far through them a watch must be.
struct Watched<'a> {
    states: Vec<Option<&'a Item>>,
    at: usize,
    shown: Option<&'a Item>,
}

impl Watched<'_> {
    /// Moves to the first state from `least` on that is the one shown.
    fn reaches(&mut self, least: usize) -> bool {
        let found =
            (least.max(self.at)..self.states.len()).find(|&at| self.states[at] == self.shown);
        found.inspect(|&at| self.at = at).is_some()
    }
}

pub(super) fn check_watch<'a>(
    changes: impl Iterator<Item = (&'a Bytes, Option<&'a Item>)>,
    wanted: &Subscription,
    steps: &'a [Followed],
) {
    let covers = |key: &Bytes| {
        *key == wanted.name || (wanted.target == Target::Prefix && key.starts_with(&wanted.name))
    };
    let unwritten = || Watched { states: vec![None], at: 0, shown: None };
    let mut keys = BTreeMap::new();
    for (key, state) in changes.filter(|(key, _)| covers(key)) {
        keys.entry(key).or_insert_with(unwritten).states.push(state);
    }
    let name = (&wanted.partition, &wanted.name);
    for step in steps {
        match step {
            Followed::Key(key, item) => {
                let watched = keys.entry(key).or_insert_with(unwritten);
                watched.shown = item.as_ref();
                assert!(
                    covers(key) && watched.reaches(0),
                    "watching {name:?} went back, or made up {step:?}"
                );
            }
            Followed::Through(through) => {
                for (key, watched) in &mut keys {
                    let covered = watched
                        .states
                        .iter()
                        .rposition(|it| it.is_some_and(|it| it.version <= *through));
                    assert!(
                        watched.reaches(covered.unwrap_or(0)),
                        "watching {name:?} missed a change of {key:?} below the cursor {through}"
                    );
                }
            }
            _ => panic!("watching {name:?} gave {step:?}"),
        }
    }
    for (key, Watched { states, shown, .. }) in keys {
        assert_eq!(
            states.last(),
            Some(&shown),
            "watching {name:?} stopped short of the last {key:?}"
        );
    }
}
