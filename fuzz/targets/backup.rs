//! Reads a backup's manifest or receipt, or merges a shard's base and increments.
//!
//! The input is a byte that says which. A small file's contents follow, or chunks as blobs, with an empty
//! one between layers. Checksums are repaired.

#![no_main]

#[expect(dead_code)]
#[path = "../../crates/backup/src/digest.rs"]
mod digest;
#[expect(dead_code)]
#[path = "../../crates/backup/src/manifest.rs"]
mod manifest;

use bytes::Bytes;
use flotilla_fuzz::replica::{KINDS, Replica, START, queries, set_max_ages, write};
use flotilla_fuzz::sow;
use flotilla_shard::{ChunkHead, Command, ContentsReader, Merge, Merged, Removals, check_chunk};
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{LogRange, Query, ShardId, Token, TokenRange};
use futures::executor::block_on;

use self::digest::Digest;
use self::manifest::{Manifest, Receipt, ShardCopy};

/// As much of the backup crate's as `manifest` uses.
#[expect(dead_code)]
#[derive(Debug)]
enum Error {
    Damaged(String),
    Format(u8),
    Untiled(Token),
    NeedsKey(String),
    NotEncrypted(String),
    OtherKey(String),
    OtherKeys(String),
}

/// No folder here has a key, since a cipher would turn away every changed byte before a decoder saw it.
mod key {
    pub enum Key {}

    #[expect(dead_code)]
    pub enum Unopened {
        OtherKey,
        Damaged,
    }

    pub fn is_sealed(_: &[u8]) -> bool {
        false
    }

    impl Key {
        pub fn seal(&self, _: &[u8]) -> Result<Vec<u8>, super::Error> {
            match *self {}
        }

        pub fn is_all_of(&self, _: &[u8]) -> bool {
            match *self {}
        }

        pub fn open(&self, _: &[u8]) -> Result<Vec<u8>, Unopened> {
            match *self {}
        }
    }
}

mod place {
    /// Every file in it has these bytes.
    pub struct Folder(pub Vec<u8>);

    impl Folder {
        pub async fn read(&self, _: &str) -> Result<Option<Vec<u8>>, super::Error> {
            Ok(Some(self.0.clone()))
        }

        pub fn key(&self) -> Option<&super::key::Key> {
            None
        }

        pub fn name(&self, file: &str) -> String {
            file.into()
        }
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let (mut replica, mut layers, mut counter) = (Replica::default(), vec![1], 0);
    for layer in 0..3 {
        let serials = layer * (KINDS - 2)..(layer + 1) * (KINDS - 2);
        serials.for_each(|serial| _ = replica.apply(Command::write(&write(serial)), START));
        _ = replica.apply(set_max_ages(layer + 1), START);
        let chunks = replica.chunks_since(counter, 200);
        counter = ChunkHead::of(&chunks[0]).unwrap().counter;
        chunks.iter().for_each(|chunk| layers.blob(chunk));
        layers.blob(&[]);
    }
    layers.pop();
    let (summary, cluster) = Default::default();
    let (tokens, digest) = (TokenRange::ALL, Some(Digest::of(b"")));
    let copy = ShardCopy { tokens, summary, run: 1, counter, is_whole: true, digest };
    let manifest = Manifest { copies: vec![copy], ..Manifest::default() };
    let (max_ages, copies) = (vec![replica.shard.max_ages().clone()], vec![(ShardId(0), copy)]);
    let receipt = Receipt { cluster, began: START, parent: 1, max_ages, copies };
    let seed = |file: Vec<u8>| [&[0], flotilla_disk::checked_contents(&file).unwrap()].concat();
    vec![layers, seed(manifest.encode()), seed(receipt.encode())]
}

/// What is read means the same once it has been written again.
fn read_small_file(contents: &[u8]) {
    let manifest = |file| Some(block_on(Manifest::read(&place::Folder(file))).ok()??.encode());
    let receipt = |file| Some(block_on(Receipt::read(&place::Folder(file), "")).ok()??.encode());
    for rewrite in [manifest, receipt] {
        if let Some(file) = rewrite(flotilla_disk::with_checksum(contents)) {
            assert_eq!(rewrite(file.clone()), Some(file));
        }
    }
}

fn merge(mut input: Decoder) -> Result<(), Malformed> {
    let (mut layers, mut is_forged) = (vec![Vec::new()], false);
    while let Ok(chunk) = input.blob() {
        match chunk.split_last_chunk::<4>() {
            Some((content, checksum)) => {
                let chunk = [content, &crc32fast::hash(content).to_le_bytes()].concat();
                is_forged |= !chunk.ends_with(checksum);
                let layer = layers.last_mut().unwrap();
                // As the reader of a shard's file does.
                check_chunk(&chunk, layer.len() as u32)?;
                layer.push(Bytes::from(chunk));
            }
            None => layers.push(Vec::new()),
        }
    }
    let mut removals = Removals::default();
    layers[1..].iter().flatten().try_for_each(|chunk| removals.note(chunk))?;
    let (mut merge, mut replica) = (Merge::new(removals)?, Replica::default());
    let mut layers = Vec::from_iter(layers.iter().map(|layer| layer.iter()));
    let mut room = ContentsReader::new("room".into());
    loop {
        match merge.advance(300)? {
            Merged::Needs(layer) => merge.supply(layers[layer].next())?,
            Merged::Chunk(chunk) => {
                replica.install(std::slice::from_ref(&chunk))?;
                room.take(&chunk).expect("a shard took it");
            }
            Merged::Done => break,
        }
    }
    // Forged dates may fall, and a search among those depends on how the records are packed.
    let answer = |replica: &Replica, query| {
        let is_by_date = matches!(query, Query::Read { range: LogRange::Since(_), .. });
        Some(replica.read(query)).filter(|_| !(is_by_date && is_forged))
    };
    let answers = queries().map(|query| answer(&replica, query));
    replica.restart();
    assert_eq!(queries().map(|query| answer(&replica, query)), answers);
    Ok(())
}

libfuzzer_sys::fuzz_target!(init: sow("backup", seeds()), |input: &[u8]| {
    match input {
        [] => {}
        [0, contents @ ..] => read_small_file(contents),
        [_, chunks @ ..] => _ = merge(Decoder(chunks)),
    }
});
