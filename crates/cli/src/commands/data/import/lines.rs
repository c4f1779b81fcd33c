//! Turns JSON lines into writes, and groups them by log.

use std::borrow::Cow;
use std::collections::HashMap;
use std::io::{BufRead, Read};

use anyhow::{Context, anyhow};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use flotilla_types::{Copier, Mutation, WallTime, limits};
use serde::Deserialize;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::commands::data::times::{from_milliseconds, parse_saved};

/// The largest value, with every byte escaped, fits.
const LINE_BYTES: usize = 8 << 20;
/// So much is read at a time, so that rooms whose lines are far apart still get large batches.
pub const WINDOW_BYTES: usize = 64 << 20;
/// Roughly what an entry takes besides its name and value.
const ENTRY_BYTES: usize = size_of::<Entry>();

pub const LEDGER_PREFIX: &str = flotilla_types::IMPORT_PREFIX;

/// Whether a command keeps its progress in this key. An export may hold it, and it means nothing elsewhere.
fn is_bookkeeping(key: &[u8]) -> bool {
    key.starts_with(LEDGER_PREFIX.as_bytes()) || flotilla_types::RESTORE_KEY == key
}

pub struct Entry {
    /// Counted from 1.
    pub line: u64,
    pub mutation: Mutation,
    /// Of its name and value.
    pub bytes: usize,
    /// Of its name and value, however they were spelt. Progress keys store it, so it can never change.
    undated_hash: u64,
}

impl Entry {
    pub fn hash(&self) -> u64 {
        hash(self.undated_hash, &[&self.time_ms().to_le_bytes()])
    }

    pub fn log(&self) -> Option<&Bytes> {
        if let Mutation::AppendAt { log, .. } = &self.mutation { Some(log) } else { None }
    }

    /// It is 0 for a key.
    pub fn time_ms(&self) -> u64 {
        if let Mutation::AppendAt { time, .. } = self.mutation { time.0 } else { 0 }
    }
}

/// The hash of a partition and a log, or of the partition alone for its keys.
pub type TargetId = [u64; 2];

/// Each target's entries among some lines, in order.
pub type Window = HashMap<TargetId, Vec<Entry>>;

#[derive(Deserialize)]
#[serde(expecting = "an object on each line")]
struct Line<'a> {
    #[serde(borrow)]
    partition: Option<&'a RawValue>,
    log: Option<&'a RawValue>,
    key: Option<&'a RawValue>,
    partition_base64: Option<&'a RawValue>,
    log_base64: Option<&'a RawValue>,
    key_base64: Option<&'a RawValue>,
    value: Option<&'a RawValue>,
    value_base64: Option<&'a RawValue>,
    time: Option<&'a RawValue>,
    time_ms: Option<&'a RawValue>,
}

pub struct Lines {
    input: Box<dyn BufRead>,
    text: Vec<u8>,
    number: u64,
    copier: Copier,
    /// The time and line of each log's last record.
    last_records: HashMap<TargetId, (WallTime, u64)>,
    /// How many lines were left out as bookkeeping.
    pub ignored: u64,
}

impl Lines {
    pub fn new(input: Box<dyn BufRead>) -> Lines {
        Lines {
            input,
            text: Vec::new(),
            number: 0,
            copier: Copier::default(),
            last_records: HashMap::new(),
            ignored: 0,
        }
    }

    /// It is empty at the end.
    pub fn next_window(&mut self, most_bytes: usize) -> anyhow::Result<Window> {
        let (mut window, mut bytes) = (Window::new(), 0);
        loop {
            let has_more = self.next(|target, _, entry| {
                bytes += ENTRY_BYTES + entry.bytes;
                window.entry(target).or_insert_with(|| Vec::with_capacity(1)).push(entry);
            })?;
            if !has_more || bytes >= most_bytes {
                return Ok(window);
            }
        }
    }

    /// Hands over the next line's entry, unless the line is blank or bookkeeping. Returns false at the end.
    pub fn next(&mut self, take: impl FnOnce(TargetId, &[u8], Entry)) -> anyhow::Result<bool> {
        self.text.clear();
        self.number += 1;
        let line = self.number;
        let read = (&mut self.input).take(LINE_BYTES as u64 + 1).read_until(b'\n', &mut self.text);
        if read.with_context(|| format!("line {line}"))? == 0 {
            return Ok(false);
        } else if self.text.len() > LINE_BYTES {
            anyhow::bail!("line {line}: it is longer than {LINE_BYTES} bytes");
        }
        // Files that were joined with `cat` each keep their byte order mark.
        let text = self.text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&self.text);
        if text.trim_ascii().is_empty() {
            return Ok(true);
        }
        let (partition, entry) =
            parse(text, line, &mut self.copier).map_err(|why| anyhow!("line {line}: {why}"))?;
        if let Mutation::Put { key, .. } = &entry.mutation
            && is_bookkeeping(key)
        {
            self.ignored += 1;
            return Ok(true);
        }
        let target = [0, 1].map(|seed| match entry.log() {
            Some(log) => hash(seed, &[&partition, log]),
            None => hash(seed, &[&partition]),
        });
        if let Mutation::AppendAt { time, .. } = &entry.mutation {
            let last = self.last_records.insert(target, (*time, line));
            if let Some((_, other)) = last.filter(|(last, _)| time < last) {
                anyhow::bail!(
                    "line {line}: its time is before that of line {other}, in the same log; sort the lines by time"
                );
            }
        }
        take(target, &partition, entry);
        Ok(true)
    }
}

fn parse<'a>(
    text: &'a [u8],
    line: u64,
    copier: &mut Copier,
) -> Result<(Cow<'a, [u8]>, Entry), String> {
    if text.trim_ascii_start().starts_with(b"[") {
        return Err("it begins an array; put one object on each line, as `jq -c '.[]'` does".into());
    }
    let text = str::from_utf8(text).map_err(|error| {
        format!("it is not UTF-8, at byte {}; save the file as UTF-8", error.valid_up_to() + 1)
    })?;
    let fields: Line =
        serde_json::from_str(text.trim_ascii_end()).map_err(|error| why_not_json(text, &error))?;
    let partition = name(fields.partition, fields.partition_base64, "partition")?;
    let partition = partition.ok_or("it has no \"partition\"")?;
    let value = field(fields.value, fields.value_base64, "value")?.ok_or("it has no \"value\"")?;
    if value.len() > limits::VALUE_BYTES {
        return Err(format!("its value is longer than {} bytes", limits::VALUE_BYTES));
    }
    let log = name(fields.log, fields.log_base64, "log")?;
    let (name, time) = match (log, name(fields.key, fields.key_base64, "key")?) {
        (Some(log), None) => (log, Some(time(&fields)?)),
        (None, Some(key)) => (key, None),
        _ => return Err("it needs either a \"log\" or a \"key\"".into()),
    };
    let (bytes, undated_hash) = (name.len() + value.len(), hash(0, &[&name, &value]));
    let (name, value) = (copier.copy(&name), copier.copy(&value));
    let mutation = match time {
        Some(time) => Mutation::AppendAt { log: name, record: value, time },
        None => Mutation::Put { key: name, value },
    };
    Ok((partition, Entry { line, mutation, bytes, undated_hash }))
}

fn why_not_json(text: &str, error: &serde_json::Error) -> String {
    if !text.trim_ascii_start().starts_with('{') {
        "it does not begin with {; remove any line that is not a JSON object".into()
    } else if error.is_eof() {
        "it ends too soon; each object must be whole, on one line".into()
    } else if text.trim_ascii().contains("}\r") {
        "it ends in a carriage return alone; save the file with Unix or Windows line ends".into()
    } else {
        error.to_string().replace("at line 1 column", "at column")
    }
}

/// A string's own bytes, or any other JSON as it was written.
fn bytes_of(json: &RawValue) -> Result<Cow<'_, [u8]>, String> {
    #[derive(Deserialize)]
    struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

    if !json.get().starts_with('"') {
        return Ok(json.get().as_bytes().into());
    }
    let text = serde_json::from_str(json.get());
    Ok(match text.or(Err("a string has half of a surrogate pair, which is no character"))? {
        Text(Cow::Borrowed(text)) => text.as_bytes().into(),
        Text(Cow::Owned(text)) => text.into_bytes().into(),
    })
}

/// Bytes that are not UTF-8 are exported in base64, beside text that has lost some of them.
fn field<'a>(
    plain: Option<&'a RawValue>,
    base64: Option<&'a RawValue>,
    field: &str,
) -> Result<Option<Cow<'a, [u8]>>, String> {
    let Some(encoded) = base64 else { return plain.map(bytes_of).transpose() };
    match BASE64_STANDARD.decode(bytes_of(encoded)?) {
        Ok(bytes) => Ok(Some(bytes.into())),
        Err(error) => Err(format!("its \"{field}_base64\" is not base64: {error}")),
    }
}

fn name<'a>(
    plain: Option<&'a RawValue>,
    base64: Option<&'a RawValue>,
    what: &str,
) -> Result<Option<Cow<'a, [u8]>>, String> {
    let name = field(plain, base64, what)?;
    if plain.is_some_and(|it| it.get().starts_with(['{', '['])) {
        return Err(format!("its \"{what}\" is neither a string nor a number"));
    } else if name.as_ref().is_some_and(|it| it.len() > limits::NAME_BYTES) {
        return Err(format!("its \"{what}\" is longer than {} bytes", limits::NAME_BYTES));
    }
    Ok(name)
}

fn time(fields: &Line) -> Result<WallTime, String> {
    let text = |json| bytes_of(json).map(|it| String::from_utf8_lossy(&it).into_owned());
    let time = match (fields.time_ms, fields.time) {
        // Some tools quote large numbers, and some give them a fraction.
        (Some(ms), _) => match text(ms)?.parse::<f64>() {
            Ok(ms) if ms >= 0.0 => from_milliseconds(ms as u64)?,
            _ => return Err("its \"time_ms\" is not a number of milliseconds since 1970".into()),
        },
        (None, Some(time)) => parse_saved(&text(time)?)?,
        (None, None) => return Err("a record needs a \"time\" or a \"time_ms\"".into()),
    };
    if time > WallTime::now() + limits::REQUEST_ID_LEAD {
        return Err("its time is in the future".into());
    }
    Ok(time)
}

pub fn hash(seed: u64, parts: &[&[u8]]) -> u64 {
    parts.iter().fold(seed, |seed, part| xxh3_64_with_seed(part, seed))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::data::input;

    const PLAIN: &str = r#"{"partition":"42","log":"m","value":"é","time_ms":1700000000000}"#;

    fn read(file: impl Into<Vec<u8>>) -> Result<Vec<(Bytes, Mutation, u64)>, String> {
        let (mut lines, mut all) =
            (Lines::new(input::text(std::io::Cursor::new(file.into()))), vec![]);
        let mut take = |_, room: &[u8], it: Entry| {
            all.push((Bytes::copy_from_slice(room), it.mutation.clone(), it.hash()))
        };
        while lines.next(&mut take).map_err(|error| error.to_string())? {}
        Ok(all)
    }

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        let plain = read(format!("{PLAIN}\n")).unwrap();
        let append = Mutation::AppendAt {
            log: "m".into(),
            record: "é".into(),
            time: WallTime(1_700_000_000_000),
        };
        assert!(matches!(&plain[..], [(room, mutation, _)] if room == "42" && *mutation == append));
        let windows = format!("\u{feff}\r\n{PLAIN} \r\n\r\n");
        for file in [
            PLAIN.into(),
            windows.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            windows.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            format!("\u{feff}\r\n{windows}\u{feff}").into(),
            format!("\n\u{feff}{PLAIN}").into(),
            windows.into_bytes(),
            br#"{"id": 7, "time": "2023-11-14 23:13:20+01", "value": "\u00e9", "log": "m", "key": null, "partition": 42}"#.into(),
            br#"{"partition":"42","log":"m","value":"?","value_base64":"w6k=","time_ms":"1700000000000"}"#.into(),
            PLAIN.replace("1700000000000", "1.7e12").into(),
        ] {
            assert_eq!(read(Vec::clone(&file)), Ok(plain.clone()), "{}", file.escape_ascii());
        }
        let object = read(r#"{"partition":"42","key":"k","value":{"a": [1]}}"#).unwrap();
        assert_eq!(object[0].1, Mutation::Put { key: "k".into(), value: r#"{"a": [1]}"#.into() });
    }

    #[test]
    fn names_that_are_not_utf_8_keep_their_bytes() {
        let room = r#""partition":"?","partition_base64":"/w==","value":"v""#;
        let key = format!(r#"{{{room},"key":"?","key_base64":"/g=="}}"#);
        let record = format!(r#"{{{room},"log_base64":"/Q==","time_ms":1700000000000}}"#);
        let lines = read(format!("{key}\n{record}")).unwrap();
        let names = lines.iter().map(|it| (&it.0[..], it.1.name_and_value().0));
        assert!(names.eq([(&[255][..], &[254][..]), (&[255], &[253])]), "{lines:?}");
    }

    #[test]
    fn half_of_a_character_in_utf_16_is_refused_at_its_line() {
        let (start, end) = PLAIN.split_once('é').unwrap();
        for order in [u16::to_le_bytes, u16::to_be_bytes] {
            let with = |units: &[u16]| {
                let start = Vec::from_iter(format!("\u{feff}{PLAIN}\n{start}").encode_utf16());
                let all = start.into_iter().chain(units.iter().copied()).chain(end.encode_utf16());
                read(Vec::from_iter(all.flat_map(order)))
            };
            let whole = with(&[0xd83d, 0xde00, 0xfffd]).unwrap();
            assert_eq!(whole[1].1.name_and_value().1, "\u{1f600}\u{fffd}".as_bytes());
            for half in [&[0xd83d][..], &[0xde00], &[0xd83d, 0xd83d, 0xde00]] {
                assert_eq!(with(half), Err("line 2".into()));
            }
        }
    }

    #[test]
    fn a_line_that_cannot_be_taken_is_named_with_the_cause() {
        let with = |old: &str, new: &str| PLAIN.replace(old, new).into_bytes();
        let latin_1 = PLAIN.chars().map(|it| it as u8).collect();
        for (line, cause) in [
            (latin_1, "not UTF-8"),
            (format!("[{PLAIN}]").into(), "begins an array"),
            (b"{".into(), "on one line"),
            (with("}", "},"), "at column"),
            (format!("{PLAIN}\r{PLAIN}").into(), "carriage return"),
            (b"// Exported on Monday".into(), "does not begin with {"),
            (b"```json".into(), "does not begin with {"),
            (with("partition", "room"), "no \"partition\""),
            (with("\"42\"", "{}"), "neither a string"),
            (with("log", "channel"), "either a"),
            (with("value", "text"), "no \"value\""),
            (with("é", "\\ud83d"), "surrogate"),
            (with("é", &"x".repeat(limits::VALUE_BYTES + 1)), "value is longer"),
            (with("é", &"x".repeat(LINE_BYTES)), "it is longer"),
            (with("time_ms", "timestamp"), "needs a \"time\""),
            (with("1700000000000", "1700000000"), "looks like seconds"),
            (with("1700000000000", "1700000000000000"), "in the future"),
            (with("1700000000000", "1600000000000"), "before that of line 1"),
            (with("time_ms\":1700000000000", "time\":\"2024-01-01 10:00\""), "no offset"),
        ] {
            let error = read([PLAIN.as_bytes(), b"\n\n", &line, b"\n"].concat()).unwrap_err();
            assert!(error.starts_with("line 3: ") && error.contains(cause), "{error}, not {cause}");
        }
    }
}
