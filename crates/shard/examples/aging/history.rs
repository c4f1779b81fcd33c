//! What an old store's history costs to read, to copy and to purge.

use std::io::Write;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use flotilla_shard::{Engine, Read};
use flotilla_types::{Answer, LogRange, Mutation, Query, Record};
use rand::prelude::*;
use rand_distr::LogNormal;

use super::{Args, Cost, LOG, Node, cpu_s, look_up};

/// The first byte of their keys.
const RECORDS: u8 = 6;
const PAGE: u32 = 50;
/// Few enough that their reads pay for no merge.
const SAMPLES: usize = 200;

impl Node {
    /// A chat message of about 200 bytes. It ends as `flotilla bench`'s do, in 16 that cannot be compressed.
    pub fn message(&mut self, room: u64) -> Bytes {
        let lengths = LogNormal::<f64>::new(4.0, 0.9).expect("a valid spread");
        let size = (lengths.sample(&mut self.random) as usize).clamp(2, 2000);
        let text = &self.text[self.random.random_range(0..self.text.len() - size)..][..size];
        let id = self.now_ms << 22 | 1 << 60 | self.random.random_range(0..1 << 22);
        let author =
            (room << 4 | self.random.random_range(0..16)).wrapping_mul(2_654_435_761) % 60_000_000;
        let client = ["ios", "android", "web", "desktop"][author as usize % 4];
        let mut body = Vec::with_capacity(size + 140);
        _ = write!(
            body,
            r#"{{"id":"{id}","author":"u{author}","type":"text","client":"{client}","#
        );
        _ = write!(body, r#""mentions":[],"text":"{text}"}}"#);
        body.extend(self.random.random::<[u8; 16]>());
        self.costs.value_bytes += body.len() as u64;
        body.into()
    }

    /// Every read bypasses the row cache.
    pub fn measure_history(&mut self, args: &Args, erasures: usize) -> Result<()> {
        self.checkpoint()?;
        self.finish_jobs()?;
        self.describe();
        let (began, read_before) = (cpu_s(), io_counter("rchar")?);
        let (view, mut copied) = (self.engine.view(), 0);
        for (shard, _) in self.shards.iter_mut().step_by(10) {
            let mut reader = shard.snapshot(&view);
            while let Some(chunk) = reader.next_chunk(256 << 10)? {
                copied += chunk.len();
            }
        }
        drop(view);
        let read = io_counter("rchar")? - read_before;
        println!(
            "a tenth of the shards: {} MB copied, {} MB read, {:.1} s",
            copied >> 20,
            read >> 20,
            cpu_s() - began
        );
        for round in ["at first", "once each room has been read, and has paid for merges"] {
            println!("pages of {PAGE}, {round}:");
            self.measure_pages(args)?;
            for _ in 0..args.rooms.div_ceil(SAMPLES as u64) {
                let rooms =
                    Vec::from_iter((0..SAMPLES).map(|_| self.random.random_range(0..args.rooms)));
                self.read_pages(rooms.into_iter().map(|room| (room, LogRange::LATEST)))?;
                self.finish_jobs()?;
            }
        }
        for count in [0, erasures] {
            for _ in 0..count {
                let room = self.skewed_room(args);
                if let Some(Record { position, .. }) = self.any_record(room)? {
                    self.write(room, Mutation::Erase { log: LOG, position })?;
                }
            }
            self.checkpoint()?;
            let (began, before) = (cpu_s(), [io_counter("rchar")?, io_counter("wchar")?]);
            self.engine.purge(Duration::ZERO);
            while self.engine.is_purging() {
                self.finish_jobs()?;
            }
            let [read, written] =
                [io_counter("rchar")? - before[0], io_counter("wchar")? - before[1]];
            println!(
                "a purge after {count} erasures: {} MB read, {} MB written, {:.1} s",
                read >> 20,
                written >> 20,
                cpu_s() - began
            );
            self.describe();
        }
        Ok(())
    }

    fn measure_pages(&mut self, args: &Args) -> Result<()> {
        let mut samples = Vec::new();
        for _ in 0..SAMPLES {
            let room = self.random.random_range(0..args.rooms);
            samples.extend(self.any_record(room)?.map(|it| (room, it)));
        }
        type Choice = fn(&Record) -> LogRange;
        let ranges: [(_, Choice); 3] = [
            ("the latest", |_| LogRange::LATEST),
            ("an old page", |it| LogRange::Before(it.position)),
            ("by date", |it| LogRange::Since(it.time)),
        ];
        for (name, range) in ranges {
            let Cost { count, reads, cpu_s, .. } =
                self.read_pages(samples.iter().map(|(room, it)| (*room, range(it))))?;
            let count = count as f64;
            println!("  {name}: {:.2} reads, {:.0} us", reads as f64 / count, cpu_s * 1e6 / count);
        }
        Ok(())
    }

    fn read_pages(&mut self, pages: impl Iterator<Item = (u64, LogRange)>) -> Result<Cost> {
        let (view, mut cost) = (self.engine.view(), Cost::default());
        for (room, range) in pages {
            let (shard, partition) = self.place(room);
            let query = Query::Read { partition, log: LOG, range, limit: PAGE };
            // One at a time, so that no two share a read.
            if let Read::Deferred(lookup) = self.shards[shard].0.read(query, &view)? {
                look_up(&mut self.batcher, vec![((), lookup)], &mut cost);
            }
        }
        Ok(cost)
    }

    /// The first from a position that is drawn evenly from the shard's. Reading forward pays for no merge.
    fn any_record(&mut self, room: u64) -> Result<Option<Record>> {
        let ((shard, partition), view) = (self.place(room), self.engine.view());
        let range = LogRange::From(self.random.random_range(0..self.last_versions[shard]));
        let answer = match self.shards[shard]
            .0
            .read(Query::Read { partition, log: LOG, range, limit: 1 }, &view)?
        {
            Read::Ready(answer) => answer,
            Read::Deferred(lookup) => lookup.run()?,
        };
        let Answer::Log(mut page) = answer else { bail!("a log's answer is a page") };
        ensure!(page.records.len() <= 1, "a page is over its limit");
        Ok(page.records.pop())
    }

    fn finish_jobs(&mut self) -> Result<()> {
        self.now_ms += 500;
        self.run_jobs()
    }

    fn describe(&self) {
        let stats = self.engine.store().stats();
        let [used, sealed] = [stats.used_bytes, stats.sealed_bytes].map(|it| it >> 20);
        let records =
            self.engine.store().snapshot().approximate_bytes(&[RECORDS]..&[RECORDS + 1]) >> 20;
        println!("{used} MB in use, {records} MB of records, {sealed} MB sealed");
    }
}

/// Of this process, since it began.
pub fn io_counter(name: &str) -> Result<u64> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let counter = counters.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    Ok(counter.unwrap_or("0").parse()?)
}
