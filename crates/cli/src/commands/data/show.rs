//! How keys and records are printed.
//!
//! As text, bytes are printed as they are, except on a [terminal](crate::terminal). In JSON they are
//! strings; one that is not UTF-8 is also given exactly, in a field whose name ends in `_base64`.

use std::io::{self, IsTerminal, Write};

pub use flotilla_node::write_json::set_bytes;
use flotilla_types::{Item, LogPage, Record, RecordKind};
use serde_json::{Value, json};

use crate::{output, terminal};

pub fn item_json(item: &Item) -> Value {
    let mut object = json!({ "version": item.version });
    set_bytes(&mut object, "key", &item.key);
    set_bytes(&mut object, "value", &item.value);
    object
}

/// With `edits` it has a `kind`. Only data has a `value`, and only a marker a `target`.
pub fn record_json(record: &Record, edits: bool) -> Value {
    let mut object = json!({ "position": record.position, "time_ms": record.time.0 });
    if edits {
        object["kind"] = kind_name(record.kind).into();
    }
    if record.kind == RecordKind::Data {
        set_bytes(&mut object, "value", &record.value);
    } else if let Some(target) = record.kind.target() {
        object["target"] = target.into();
    }
    object
}

pub fn page_json(page: &LogPage, edits: bool) -> Value {
    let LogPage { records, trimmed_before, more, end } = page;
    let records = Value::from_iter(records.iter().map(|record| record_json(record, edits)));
    json!({ "records": records, "trimmed_before": trimmed_before, "more": more, "end": end })
}

pub fn print_record(record: &Record, edits: bool) -> anyhow::Result<()> {
    print_record_after(&[], record, edits)
}

/// With `edits` its kind is a column too, so that no value can pass for a marker.
pub fn print_record_after(columns: &[&[u8]], record: &Record, edits: bool) -> anyhow::Result<()> {
    let (position, target) =
        (record.position.to_string(), record.kind.target().map(|it| it.to_string()));
    let kind = edits.then_some(kind_name(record.kind).as_bytes());
    let last = target.as_ref().map_or(&record.value[..], String::as_bytes);
    print_line(&[columns, &[position.as_bytes()], kind.as_slice(), &[last]].concat())
}

/// A pipe or a file gets nothing but the value, so that it can be stored again as it is.
pub fn print_value(value: &[u8]) -> anyhow::Result<()> {
    let mut stdout = io::stdout();
    if stdout.is_terminal() {
        return print_line(&[value]);
    }
    Ok(stdout.write_all(value).and_then(|()| stdout.flush())?)
}

pub fn print_line(columns: &[&[u8]]) -> anyhow::Result<()> {
    Ok(output::print(&line_of(columns))?)
}

pub fn line_of(columns: &[&[u8]]) -> Vec<u8> {
    let mut line = Vec::from_iter(columns.iter().map(|it| terminal::for_stdout(it))).join(&b'\t');
    line.push(b'\n');
    line
}

pub fn note_trim(mark: u64) {
    say!("note: the records before position {mark} were trimmed");
}

fn kind_name(kind: RecordKind) -> &'static str {
    match kind {
        RecordKind::Data => "data",
        RecordKind::Erased => "erased",
        RecordKind::Erasure(_) => "erasure",
        RecordKind::Replacement(_) => "replacement",
    }
}
