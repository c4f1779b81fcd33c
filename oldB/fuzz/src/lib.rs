//! What the fuzzers share. See `README.md`.

pub mod cluster;
pub mod lies;
pub mod replica;

use std::fs;
use std::path::Path;

/// Adds inputs that the current code has made to a target's corpus, so that they never go stale.
pub fn sow(target: &str, seeds: impl IntoIterator<Item = Vec<u8>>) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&corpus).unwrap();
    for (number, seed) in seeds.into_iter().enumerate() {
        fs::write(corpus.join(format!("seed-{number}")), seed).unwrap();
    }
}
