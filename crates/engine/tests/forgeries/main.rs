//! Inputs that the `blocks` fuzzer has found. The engine may refuse them, but must not panic.

mod forge;
#[allow(dead_code)]
#[path = "../engine/rig.rs"]
mod rig;

use flotilla_known_issue::known_issue;

fn survives(input: &[u8]) {
    _ = forge::live(forge::forge(&forge::sample(), input[0], &input[1..]));
}

#[test]
#[known_issue("forged-blocks", fails_with = "self.keys.start <= run.keys.start")]
fn a_compaction_does_not_panic_at_a_key_from_outside_its_partition() {
    survives(include_bytes!("key-outside-its-partition"));
}

#[test]
#[known_issue("forged-blocks", fails_with = "index out of bounds")]
fn a_purge_does_not_panic_at_a_key_beyond_its_run() {
    survives(include_bytes!("key-beyond-its-run"));
}
