//! `flotilla read --many`.

use std::io::BufRead;
use std::path::Path;
use std::sync::Arc;

use anyhow::bail;
use bytes::Bytes;
use flotilla_client::ManyCalls;
use flotilla_types::{Error, LogPage, LogRange, Token, limits};
use futures::StreamExt;
use serde_json::json;

use super::input;
use super::reads::read_pages;
use super::show::{page_json, print_record_after, set_bytes};
use crate::ClientOptions;
use crate::exit::Failure;
use crate::terminal::escaped;

/// Each trip to the thread that prints waits twice for a core.
const PRINTED_TOGETHER: usize = 64;

/// Prints the logs in the order of the file. One that fails does not stop the others.
pub async fn run(
    file: &Path,
    range: LogRange,
    limit: Option<usize>,
    edits: bool,
    options: &ClientOptions,
) -> anyhow::Result<()> {
    let (logs, client) = (parse(input::open(file)?)?, options.connect().await?);
    let many = ManyCalls::new(&client);
    let read = async |name: (Bytes, Bytes)| {
        let pages = || read_pages(&client, &name.0, &name.1, range, limit, edits);
        (many.read(Token::of(&name.0), pages).await, name)
    };
    let pages = futures::stream::iter(logs).map(read).buffered(limits::MANY_READS);
    let (mut batches, mut failures) = (pages.ready_chunks(PRINTED_TOGETHER), 0);
    let options = Arc::new(options.clone());
    let mut printed = Ok(());
    while printed.is_ok()
        && let Some(batch) = batches.next().await
    {
        let failed = batch.iter().filter(|(page, _)| page.is_err()).count();
        let (was_any_read, options) = (failed < batch.len(), options.clone());
        let print_all = move || {
            batch.into_iter().try_for_each(|(page, name)| print(page, name, edits, &options))
        };
        // A pipe that blocked this thread would time out the reads in flight.
        printed = tokio::task::spawn_blocking(print_all).await?;
        failures += failed;
        if was_any_read {
            many.note_progress();
        }
    }
    if failures > 0 {
        bail!("{failures} of the logs could not be read");
    }
    printed
}

fn print(
    page: Result<LogPage, Error>,
    (partition, log): (Bytes, Bytes),
    edits: bool,
    options: &ClientOptions,
) -> anyhow::Result<()> {
    if let Err(error) = &page {
        say!("error: {} of {}: {error}", escaped(&log), escaped(&partition));
    }
    if options.json {
        let mut object = page.map_or_else(
            |error| json!({ "error": error.to_string() }),
            |page| page_json(&page, edits),
        );
        set_bytes(&mut object, "partition", &partition);
        set_bytes(&mut object, "log", &log);
        options.print(&object, "")?;
    } else {
        if let Ok(LogPage { trimmed_before: Some(mark), .. }) = page {
            let (log, partition) = (escaped(&log), escaped(&partition));
            say!("note: {log} of {partition}: the records before position {mark} were trimmed");
        }
        let mut records = page.iter().flat_map(|page| &page.records);
        records.try_for_each(|record| print_record_after(&[&partition, &log], record, edits))?;
    }
    Ok(())
}

fn parse(input: impl BufRead) -> anyhow::Result<Vec<(Bytes, Bytes)>> {
    let mut logs = Vec::new();
    for (number, line) in (1..).zip(input.lines()) {
        let line = line.map_err(|error| Failure::Usage(format!("line {number}: {error}")))?;
        match Vec::from_iter(line.split('\t'))[..] {
            [""] => {}
            [partition, log] => logs.push((partition.to_owned().into(), log.to_owned().into())),
            _ => {
                bail!(Failure::Usage(format!("line {number} is not a partition, a tab and a log")))
            }
        }
    }
    Ok(logs)
}
