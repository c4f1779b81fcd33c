//! Applies any commands, as another node could send them, to two replicas that must agree although
//! only one of them checkpoints, compacts and is replaced by its own snapshot.
//!
//! The input is pairs of a byte, which says what happens to that replica first, and a command blob.

#![no_main]

use std::time::Duration;

use flotilla_fuzz::replica::{KINDS, Replica, START, queries, set_max_ages, write};
use flotilla_fuzz::sow;
use flotilla_shard::Command;
use flotilla_types::codec::{Decoder, Encode};

const RESTART: u8 = 1;
const SNAPSHOT: u8 = 2;
/// The first byte of a command. The `snapshot` target tries those, whose chunks may be forged.
const RESTORE: u8 = 4;

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    (0..4).map(|events| {
        let writes = (0..2 * KINDS).map(|serial| Command::write(&write(serial)));
        let mut seed = Vec::new();
        for command in [set_max_ages(1)].into_iter().chain(writes).chain([set_max_ages(2)]) {
            seed.push(events);
            seed.blob(&Replica::default().stamp(command, START + Duration::from_millis(200)));
        }
        seed
    })
}

libfuzzer_sys::fuzz_target!(init: sow("commands", seeds()), |input: &[u8]| {
    let (mut steady, mut disturbed) = (Replica::default(), Replica::default());
    let mut input = Decoder(input);
    while let (Ok(events), Ok(command)) = (input.byte(), input.blob()) {
        if command.first() == Some(&RESTORE) {
            continue;
        }
        if events & SNAPSHOT != 0 {
            let chunks = std::mem::take(&mut disturbed).chunks(100);
            chunks.iter().for_each(|chunk| disturbed.shard.install(chunk).unwrap());
        }
        if events & RESTART != 0 {
            disturbed.restart();
        }
        assert_eq!(disturbed.apply_stamped(command), steady.apply_stamped(command));
        assert_eq!(queries().map(|it| disturbed.read(it)), queries().map(|it| steady.read(it)));
    }
    assert_eq!(disturbed.digest(), steady.digest());
});
