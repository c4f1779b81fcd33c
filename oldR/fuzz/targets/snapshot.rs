//! Gives a shard chunks, as a snapshot or as a restore, and then uses whatever it has accepted.
//!
//! The input is a byte of flags, and then the chunks as blobs.

#![no_main]

use std::time::Duration;

use bytes::Bytes;
use flotilla_fuzz::replica::{KINDS, Replica, START, queries, set_max_ages, write};
use flotilla_fuzz::sow;
use flotilla_shard::{Command, RestoreStep};
use flotilla_types::Epoch;
use flotilla_types::codec::{Decoder, Encode};

const KEEP_CHECKSUMS: u8 = 1;
const AS_RESTORE: u8 = 2;

fn seeds() -> Vec<Vec<u8>> {
    let mut replica = Replica::default();
    (0..2 * KINDS - 3).for_each(|serial| _ = replica.apply(Command::write(&write(serial)), START));
    (1..3).for_each(|it| _ = replica.apply(set_max_ages(it), START + Duration::from_millis(1100)));
    let seed = |(flags, chunk_bytes)| {
        let mut seed = vec![flags];
        replica.chunks(chunk_bytes).iter().for_each(|chunk| seed.blob(chunk));
        seed
    };
    (0..4).flat_map(|flags| [(flags, 100), (flags, 9999)]).map(seed).collect()
}

fn restore(replica: &mut Replica, step: RestoreStep) -> bool {
    step.check().is_ok() && replica.apply(Command::restore(1, step), START).is_ok()
}

/// A restart and a snapshot must both keep the state as it is.
fn exercise(mut replica: Replica) {
    for round in 0..2 {
        let (digest, answers) = (replica.digest(), queries().map(|query| replica.read(query)));
        let mut copy = Replica::default();
        replica.chunks(200).iter().for_each(|chunk| copy.shard.install(chunk).unwrap());
        replica.restart();
        for replica in [&mut copy, &mut replica] {
            assert_eq!(queries().map(|query| replica.read(query)), answers);
            // A forged snapshot may list a request id twice, which counts twice until a checkpoint.
            assert!(round == 0 || replica.digest() == digest);
        }
        let now = START + Duration::from_secs(5 * round);
        (40..40 + KINDS).for_each(|serial| _ = replica.apply(Command::write(&write(serial)), now));
        _ = replica.apply(set_max_ages(3 + round as u8), now);
    }
}

libfuzzer_sys::fuzz_target!(init: sow("snapshot", seeds()), |input: &[u8]| {
    let [flags, chunks @ ..] = input else { return };
    let (mut replica, mut chunks, mut taken) = (Replica::default(), Decoder(chunks), 0);
    let is_restore = flags & AS_RESTORE != 0 && restore(&mut replica, RestoreStep::Claim(Epoch(1)));
    while let Ok(chunk) = chunks.blob() {
        let mut chunk = chunk.to_vec();
        if let Some((content, sum)) = chunk.split_last_chunk_mut()
            && flags & KEEP_CHECKSUMS == 0
        {
            *sum = crc32fast::hash(content).to_le_bytes();
        }
        if is_restore {
            // Even a refused step delivers its stamp, which may differ from the last chunk's clock.
            replica.apply(Command::tick(), START).unwrap();
        }
        let (chunk, before) = (Bytes::from(chunk), replica.digest());
        let is_taken = match is_restore {
            true => restore(&mut replica, RestoreStep::Chunk(&chunk)),
            false => replica.shard.install(&chunk).is_ok(),
        };
        taken += u32::from(is_taken);
        assert!(is_taken || replica.digest() == before, "a refused chunk changed the shard");
    }
    if is_restore {
        restore(&mut replica, RestoreStep::Finish { chunks: taken });
    }
    exercise(replica);
});
