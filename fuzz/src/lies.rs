//! The line between bytes that must be survived and lies that may stop a node.
//!
//! Raft trusts its peers. A message that decodes, and says something that no correct replica could
//! say, may break an invariant, and stopping is then the safe thing to do. The modules named here
//! hold those invariants and see only decoded messages. A panic anywhere else is a bug, and so is
//! one there that complains of malformed bytes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Mutex, Once};

const RAFT: [&str; 4] = [
    "/raft-0.7.0/src/",
    "/multiraft/src/consensus/",
    "/multiraft/src/entries.rs",
    "/multiraft/src/replica/",
];

thread_local!(static LIED_TO: Cell<bool> = const { Cell::new(false) });

pub(crate) fn has_been_told() -> bool {
    LIED_TO.get()
}

/// Runs hosts that may have been lied to. Each place at which one stops is printed once.
pub fn tolerate(run: impl FnOnce()) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let (crash, seen) = (panic::take_hook(), Mutex::new(BTreeSet::new()));
        panic::set_hook(Box::new(move |panic| {
            let place = panic.location().expect("a panic has a place").to_string();
            let message = panic.payload_as_str().unwrap_or_default();
            let is_invariant =
                RAFT.iter().any(|module| place.contains(module)) && !message.contains("Malformed");
            if !LIED_TO.get() || !is_invariant {
                crash(panic);
            } else if seen.lock().unwrap().insert(place.clone()) {
                eprintln!("stopped by a lie at {place}: {message}");
            }
        }));
    });
    LIED_TO.set(true);
    _ = panic::catch_unwind(AssertUnwindSafe(run));
    LIED_TO.set(false);
}
