//! Gives `flotilla import` a file, which also stands for the progress that it reads back from a cluster.

#![no_main]

// By path, since the command is no library.
#[allow(dead_code, reason = "the rest of the command uses it")]
#[path = "../../crates/cli/src/commands"]
mod commands {
    pub mod data {
        pub mod input;
        pub mod times;

        pub mod import {
            pub mod ledger;
            pub mod lines;
            pub mod old_ledger;
            pub mod placing;
            pub mod store;
            pub mod survey;
        }
    }
}
#[allow(dead_code, reason = "the other commands use it")]
#[path = "../../crates/cli/src/terminal.rs"]
mod terminal;

use std::io::Cursor;

use bytes::Bytes;
use flotilla_fuzz::replica::write;
use flotilla_fuzz::sow;
use flotilla_proto::{Request, v1};
use flotilla_types::{Error, Item, Record, Write, settings as options};
use futures::executor::block_on;

use self::commands::data::import::ledger::Ledger;
use self::commands::data::import::lines::Lines;
use self::commands::data::import::placing::place;
use self::commands::data::import::store::Store;
use self::commands::data::import::survey::Survey;
use self::commands::data::input::text;

const SEEDS: [&str; 6] = [
    "{\"partition\":42,\"log\":\"m\",\"value\":\"é\\ud83d\\ude00\",\"time_ms\":1700000000000}\r\n\n",
    "\u{feff}{\"partition\":\"a\",\"log\":\"m\",\"value\":{\"a\":[1]},\"time\":\"2020-01-08T09:30:00+01:00\"}\n",
    "{\"partition\":\"a\",\"key\":\"k\",\"value_base64\":\"/w==\"}\n",
    "0 1 a2 3 ff\n7 1 a2 3 ff\n",
    "run 1 a2 3 ff 9 5\nclaim 7 9 0\ntail 5 0 a2\n",
    r#"{"name":"1","taken":{"entries":1,"hash":2},"whole":{"entries":1,"hash":2},"last_ms":3,"last":4,"file":5,"latest_ms":3}"#,
];

/// Every progress key holds these bytes, and no other key is there.
struct Holding(Bytes);

impl Store for Holding {
    async fn write(&self, _: impl Fn() -> Write) -> Result<u64, Error> {
        unreachable!("placing a file writes nothing")
    }

    async fn get(&self, _: &Bytes, key: &Bytes) -> Result<Option<Item>, Error> {
        let is_progress = key.iter().filter(|&&it| it == b'/').count() == 2;
        Ok(is_progress.then(|| Item::new(key.clone(), self.0.clone(), 1)))
    }

    async fn latest(&self, _: &Bytes, _: &Bytes) -> Result<Vec<Record>, Error> {
        Ok(Vec::new())
    }
}

fn place_a_file_after(store: &Holding, part: Option<&str>) {
    let lines = Lines::new(text(Cursor::new([SEEDS[0], SEEDS[2]].concat())));
    let Survey { file, shares, .. } = Survey::of(lines, part.map(Into::into), Vec::new()).unwrap();
    for share in shares.values() {
        let Ok(ledger) = block_on(Ledger::read(store, &file, share)) else { continue };
        assert!(place(&file, share, &ledger).ok().is_none_or(|it| it.entries <= share.all.entries));
    }
}

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    let utf16 = SEEDS[1].encode_utf16().flat_map(u16::to_le_bytes).collect();
    SEEDS.into_iter().map(Vec::from).chain([utf16])
}

libfuzzer_sys::fuzz_target!(init: sow("import", seeds()), |input: &[u8]| {
    for part in [None, Some("2")] {
        place_a_file_after(&Holding(Bytes::copy_from_slice(input)), part);
    }
    let lines = || Lines::new(text(Cursor::new(input.to_vec())));
    let shares = match Survey::of(lines(), None, Vec::new()) {
        Ok(survey) => survey.shares,
        Err(error) => return assert!(error.to_string().starts_with("line "), "{error}"),
    };
    let mut unseen: u64 = shares.values().map(|share| share.all.entries).sum();
    for (target, entries) in lines().next_window(usize::MAX).unwrap() {
        let partition = &shares[&target].partition;
        assert!(entries.is_sorted_by_key(|it| it.line));
        assert!(entries.is_sorted_by_key(|it| it.time_ms()));
        unseen -= entries.len() as u64;
        for entry in entries {
            let (partition, mutations) = (partition.clone(), [entry.mutation].into());
            let write = Write { partition, mutations, ..write(1) };
            let sent = v1::call::Request::Batch(write.clone().into());
            assert_eq!(Request::try_from(sent), Ok(Request::Write(write)));
        }
    }
    assert_eq!(unseen, 0);
});
