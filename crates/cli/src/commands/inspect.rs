//! `flotilla inspect`: verifies and prints a stopped node's shared log, and changes nothing.

use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::Context;
use bytesize::ByteSize;
use flotilla_disk::RealDisk;
use flotilla_types::BatchNo;
use flotilla_wal::Inspection;
use serde_json::json;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("directory").required(true))]
pub struct Args {
    /// The node's data directory
    #[arg(group = "directory")]
    dir: Option<PathBuf>,

    /// The same, spelt as for `flotilla node`
    #[arg(long, group = "directory", value_name = "DIR")]
    data_dir: Option<PathBuf>,

    /// Print every record, not only a summary
    #[arg(long)]
    records: bool,

    /// Print the records from this batch on
    #[arg(long, value_name = "BATCH")]
    from: Option<u64>,

    /// Print JSON: a line for each batch that is asked for, and then the summary
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = args.dir.as_ref().or(args.data_dir.as_ref()).expect("clap requires one");
    anyhow::ensure!(
        dir.join(flotilla_wal::DIRECTORY).is_dir(),
        "{} holds no shared log",
        dir.display()
    );

    let mut out = BufWriter::new(std::io::stdout().lock());
    // The exit status is the verdict, so the check goes on even if nobody reads the records.
    let (mut count, mut printed) = (Ok(0), Ok(()));
    let inspection = flotilla_wal::inspect(&RealDisk::for_reading(dir), |no, batch| {
        let Ok(so_far) = count else { return };
        let records = flotilla_multiraft::describe_batch(&batch);
        if let (Ok(records), Ok(())) = (&records, &printed) {
            printed = print_batch(&args, no, batch.len(), records, &mut out);
        }
        count = records.map(|it| so_far + it.len()).with_context(|| format!("batch {no}"));
    });
    let count = count?;
    let inspection = inspection.context("the log fails verification (is the node stopped?)")?;
    printed?;
    print_summary(&args, &inspection, count, &mut out)?;
    Ok(out.flush()?)
}

/// Only if it is asked for.
fn print_batch(
    args: &Args,
    no: BatchNo,
    bytes: usize,
    records: &[String],
    out: &mut impl Write,
) -> std::io::Result<()> {
    match args.from.map_or(args.records, |from| no.0 >= from) {
        false => Ok(()),
        true if args.json => {
            writeln!(out, "{}", json!({"batch": no, "bytes": bytes, "records": records}))
        }
        true => {
            writeln!(out, "batch {no}, {bytes} bytes")?;
            records.iter().try_for_each(|record| writeln!(out, "  {record}"))
        }
    }
}

fn print_summary(
    args: &Args,
    log: &Inspection,
    records: usize,
    out: &mut impl Write,
) -> std::io::Result<()> {
    let Inspection { segments, first, last, torn_tail } = log;
    if args.json {
        let segments = segments.iter();
        let segments: Vec<_> = segments
            .map(|s| json!({"path": s.path, "bytes": s.bytes, "first_batch": s.first}))
            .collect();
        let summary = json!({
            "first_batch": first, "last_batch": last, "records": records, "torn_tail": torn_tail,
            "segments": segments,
        });
        return writeln!(out, "{summary}");
    }
    for segment in segments {
        let role = segment.first.map_or("spare".into(), |first| format!("from batch {first}"));
        writeln!(out, "{}  {:>10}  {role}", segment.path, ByteSize(segment.bytes).to_string())?;
    }
    if *torn_tail {
        writeln!(out, "The last write is incomplete, as after a crash. A restart will drop it.")?;
    }
    if last < first {
        return writeln!(out, "The log is intact and empty.");
    }
    writeln!(out, "The log is intact: {records} records in batches {first} to {last}.")
}
