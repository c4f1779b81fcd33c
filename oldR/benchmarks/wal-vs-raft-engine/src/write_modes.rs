//! Ways to make a few pages durable.

use std::fs::OpenOptions;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;

use crate::measure::{self, Round};

const FILE_BYTES: usize = 16 << 20;
const PAGE: usize = 4096;
const SYNCS: usize = 1000;

struct Mode {
    name: &'static str,
    flags: OFlags,
    overwrites: bool,
}

const MODES: [Mode; 4] = [
    Mode { name: "append, fdatasync", flags: OFlags::empty(), overwrites: false },
    Mode { name: "overwrite, fdatasync", flags: OFlags::empty(), overwrites: true },
    Mode { name: "overwrite, O_DIRECT, fdatasync", flags: OFlags::DIRECT, overwrites: true },
    Mode {
        name: "overwrite, O_DIRECT, O_DSYNC",
        flags: OFlags::DIRECT.union(OFlags::DSYNC),
        overwrites: true,
    },
];

pub fn compare(dir: &Path, rounds: usize) -> anyhow::Result<()> {
    println!(
        "| KiB a sync | Mode | p50 ms | p99 ms | Worst ms | CPU µs a sync |\n|---|---|---|---|---|---|"
    );
    for kib in [4, 32, 200] {
        let mut results = MODES.map(|_| Vec::new());
        for _ in 0..rounds {
            for (mode, results) in MODES.iter().zip(&mut results) {
                results.push(run(dir, mode, kib << 10)?);
            }
        }
        for (mode, results) in MODES.iter().zip(&results) {
            measure::print_row(&format!("{kib} | {}", mode.name), results);
        }
    }
    Ok(())
}

fn run(dir: &Path, mode: &Mode, bytes: usize) -> anyhow::Result<Round> {
    let scratch = tempfile::NamedTempFile::new_in(dir)?;
    let file = OpenOptions::new()
        .write(true)
        .custom_flags(mode.flags.bits() as i32)
        .open(scratch.path())?;
    let mut buffer = vec![0u8; (256 << 10) + PAGE];
    rand::fill(&mut buffer[..]);
    let aligned = &buffer[buffer.as_ptr().align_offset(PAGE)..][..256 << 10];
    if mode.overwrites {
        for offset in (0..FILE_BYTES).step_by(aligned.len()) {
            file.write_all_at(aligned, offset as u64)?;
        }
        file.sync_all()?;
    }
    let mut offset = 0;
    measure::round(SYNCS, 1, || {
        if mode.overwrites && offset + bytes > FILE_BYTES {
            offset = 0;
        }
        file.write_all_at(&aligned[..bytes], offset as u64)?;
        offset += bytes;
        if !mode.flags.contains(OFlags::DSYNC) {
            file.sync_data()?;
        }
        Ok(())
    })
}
