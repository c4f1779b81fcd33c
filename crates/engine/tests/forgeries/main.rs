//! Inputs that the `blocks` fuzzer has found. The engine may refuse them, but must not panic.

mod forge;
#[allow(dead_code)]
#[path = "../engine/rig.rs"]
mod rig;

use flotilla_types::codec::{Decoder, Encode};

fn survives(input: &[u8]) {
    _ = forge::live(forge::forge(&forge::sample(), input[0], &input[1..]));
}

#[test]
fn a_compaction_does_not_panic_at_a_key_from_outside_its_partition() {
    survives(include_bytes!("key-outside-its-partition"));
}

#[test]
fn a_purge_does_not_panic_at_a_key_beyond_its_run() {
    survives(include_bytes!("key-beyond-its-run"));
}

#[test]
fn a_record_that_is_longer_than_its_file_is_damage_and_is_not_read() {
    // A generation, one record and its id. Then its length, and one copy, at the first page.
    let mut root = [&[9, 1][..], &[7; 8]].concat();
    root.varint(64 << 20);
    root.extend([1, 0]);
    let disk = forge::forge(&forge::sample(), 0, &root);
    assert!(matches!(forge::live(disk.clone()), Err(flotilla_engine::Error::Damaged(_))));
    assert!(disk.read_bytes() < 1 << 20);
}

#[test]
fn a_manifest_that_is_older_than_its_runs_is_refused() {
    let sample = forge::sample();
    // Each block is taken for a record, whose checkpoint follows its runs.
    let errors = (0..).zip(sample.blocks.values()).filter_map(|(which, copies)| {
        let block = &sample.files[copies[0].0].1[copies[0].1.clone()];
        let mut rest = Decoder(block);
        (0..rest.varint().ok()?).try_for_each(|_| rest.blob().map(drop)).ok()?;
        let forgery = [&block[..block.len() - rest.0.len()], &[0]].concat();
        Some(forge::live(forge::forge(&sample, which, &forgery)).err()?.to_string())
    });
    assert_eq!(errors.filter(|it| it.contains("a checkpoint's number is too high")).count(), 1);
}

#[test]
fn a_root_of_the_last_generation_takes_no_commit() {
    let root = [&[0xff; 9][..], &[1, 0]].concat();
    let error = forge::live(forge::forge(&forge::sample(), 0, &root)).unwrap_err();
    assert!(error.to_string().contains("a root's generation is too high"), "{error}");
}

#[test]
fn no_forged_byte_of_a_pointer_a_hold_or_a_chunk_makes_it_panic() {
    let (sample, mut errors) = (forge::sealed_sample(), String::new());
    for (which, copies) in (0..).zip(sample.blocks.values()) {
        let block = &sample.files[copies[0].0].1[copies[0].1.clone()];
        for (at, byte) in (0..block.len()).flat_map(|at| [0, 2, 0x7f, 0xff].map(|it| (at, it))) {
            let outcome =
                forge::live(forge::forge(&sample, which, &[&block[..at], &[byte]].concat()));
            errors.extend(outcome.err().map(|it| it.to_string()));
        }
    }
    assert!(
        ["a chunk is not held", "a hold is outside its volume"]
            .iter()
            .all(|it| errors.contains(it))
    );
}
