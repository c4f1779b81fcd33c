//! Opens an engine in which one block has been forged, under a good checksum.
//!
//! The first byte chooses the block: a root, a record of the manifest, an index, a page of a filter or
//! entries. The rest replaces its start. The engine may refuse, or answer anything, but must not panic
//! as it reads, commits, compacts everything and restarts.

#![no_main]

#[path = "../../crates/engine/tests/forgeries/forge.rs"]
mod forge;
#[allow(dead_code)]
#[path = "../../crates/engine/tests/engine/rig.rs"]
mod rig;

use std::ops::Range;

use flotilla_fuzz::sow;

use self::forge::{Sample, forge, live, sample};

thread_local!(static SAMPLE: Sample = sample());

fn seeds(sample: &Sample) -> Vec<Vec<u8>> {
    let seed = |(which, copies): (u8, &Vec<(usize, Range<usize>)>)| {
        let (file, place) = copies[0].clone();
        [&[which], &sample.files[file].1[place]].concat()
    };
    (0..).zip(sample.blocks.values()).map(seed).collect()
}

libfuzzer_sys::fuzz_target!(init: sow("blocks", SAMPLE.with(seeds)), |input: &[u8]| {
    let [which, forgery @ ..] = input else { return };
    _ = live(SAMPLE.with(|sample| forge(sample, *which, forgery)));
});
