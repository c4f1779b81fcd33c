//! Turns events into lines, and bounds how many any caller can cause.
//!
//! Time passes in *windows*. An event's first occurrence in a window is a line at once, and its repeats are one more line,
//! with their count, at the end. Each caller has an allowance of bytes in a window, and so has each log. Events beyond
//! those are only counted.

use std::collections::HashMap;
use std::fmt::Write;
use std::net::IpAddr;
use std::time::{Duration, Instant, UNIX_EPOCH};

use flotilla_types::WallTime;
use serde_json::{Value, json};

use super::{Caller, Event, Log};

const WINDOW: Duration = Duration::from_secs(10);
/// By log, in a window: the bytes that one caller may cause, and that all may.
const ALLOWANCES: [(usize, usize); 3] =
    [(1 << 20, 2 << 20), (256 << 10, 2 << 20), (4 << 10, 64 << 10)];
/// So many repeats cost a caller as much as their line did, since each must be described to be recognised.
const REPEATS_PER_LINE: usize = 16;
/// Of one log. While so much waits for a disk that hangs, events are only counted.
const MOST_UNWRITTEN_BYTES: usize = 4 << 20;
/// Of `{"time":"2027-01-08T09:30:00.000Z"`, which begins every line, so that lines sort by time.
const TIME_BYTES: usize = 34;
/// The last millisecond that has a year of four digits.
const LATEST_MS: u64 = 253_402_300_799_999;

#[derive(Default)]
pub struct Tally {
    /// `None` until the first event of a window.
    window_ends: Option<Instant>,
    books: [Book; 3],
}

#[derive(Default)]
struct Book {
    unwritten: String,
    /// The rest is of this window. A line is known by all but its time and count.
    repeats: HashMap<String, u64>,
    accounts: HashMap<Payer, Account>,
    /// Of callers who came when the log's own allowance was spent.
    strangers_left_out: u64,
    bytes: usize,
}

/// A user has one allowance, wherever it calls from.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Payer {
    User(String),
    Address(Option<IpAddr>),
}

#[derive(Default)]
struct Account {
    bytes: usize,
    left_out: u64,
}

impl Tally {
    /// Returns false if the event is only counted.
    pub fn add(
        &mut self,
        log: Log,
        caller: Caller,
        event: impl FnOnce() -> Event,
        now: Instant,
        time: WallTime,
    ) -> bool {
        self.window_ends.get_or_insert(now + WINDOW);
        let (book, (of_one, of_all)) = (&mut self.books[log as usize], ALLOWANCES[log as usize]);
        let payer = caller.user.clone().map_or(Payer::Address(caller.from), Payer::User);
        let is_full = book.bytes >= of_all || book.unwritten.len() >= MOST_UNWRITTEN_BYTES;
        if is_full && !book.accounts.contains_key(&payer) {
            book.strangers_left_out += 1;
            return false;
        }
        let account = book.accounts.entry(payer).or_default();
        if is_full || account.bytes >= of_one {
            account.left_out += 1;
            return false;
        }
        let body = body_of(&caller, &event());
        if let Some(repeats) = book.repeats.get_mut(&body) {
            *repeats += 1;
            account.bytes += body.len().div_ceil(REPEATS_PER_LINE);
            return true;
        }
        let bytes = push_line(&mut book.unwritten, time, &body, 1);
        (account.bytes, book.bytes) = (account.bytes + bytes, book.bytes + bytes);
        book.repeats.insert(body, 0);
        true
    }

    /// When there will be lines to take. `None` if there will be none before the next event.
    pub fn due_at(&self, now: Instant) -> Option<Instant> {
        let has_lines = self.books.iter().any(|book| !book.unwritten.is_empty());
        has_lines.then_some(now).or(self.window_ends)
    }

    /// By log. They have the counts so far if the window is over, or `with_counts`.
    pub fn take_lines(&mut self, with_counts: bool, now: Instant, time: WallTime) -> [String; 3] {
        let is_over = self.window_ends.take_if(|end| *end <= now).is_some();
        self.books.each_mut().map(|book| {
            if is_over || with_counts {
                book.write_counts(time);
            }
            let lines = std::mem::take(&mut book.unwritten);
            if is_over {
                *book = Book::default();
            }
            lines
        })
    }
}

impl Book {
    fn write_counts(&mut self, time: WallTime) {
        for (body, repeats) in self.repeats.iter_mut().filter(|it| *it.1 > 0) {
            push_line(&mut self.unwritten, time, body, std::mem::take(repeats));
        }
        let known = self.accounts.iter_mut().map(|(payer, account)| match payer.clone() {
            Payer::User(user) => (Some(user), None, &mut account.left_out),
            Payer::Address(from) => (None, from, &mut account.left_out),
        });
        let all = known.chain([(None, None, &mut self.strangers_left_out)]);
        for (user, from, count) in all.filter(|it| *it.2 > 0) {
            let event =
                Event { action: "left-out".into(), what: json!({}), outcome: "unknown".into() };
            let body = body_of(&Caller { user, from }, &event);
            push_line(&mut self.unwritten, time, &body, std::mem::take(count));
        }
    }
}

fn body_of(Caller { user, from }: &Caller, Event { action, what, outcome }: &Event) -> String {
    let [user, from, action, outcome] = [json!(user), json!(from), json!(action), json!(outcome)];
    in_ascii(&format!(
        r#","user":{user},"from":{from},"action":{action},"what":{what},"outcome":{outcome}"#
    ))
}

/// JSON's own escapes leave in much that can steer a terminal, or end a line for some readers.
fn in_ascii(json: &str) -> String {
    json.encode_utf16().fold(String::with_capacity(json.len()), |mut text, unit| {
        match u8::try_from(unit) {
            Ok(byte @ b' '..=b'~') => text.push(byte.into()),
            _ => _ = write!(text, "\\u{unit:04x}"),
        }
        text
    })
}

fn start_of_line(time: WallTime) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(time.0.min(LATEST_MS));
    format!(r#"{{"time":"{}""#, humantime::format_rfc3339_millis(time))
}

/// Returns its length.
fn push_line(lines: &mut String, time: WallTime, body: &str, count: u64) -> usize {
    let before = lines.len();
    _ = writeln!(lines, r#"{}{body},"count":{count}}}"#, start_of_line(time));
    lines.len() - before
}

/// Tells the lines from `since` on, and unless `user` is empty only that one's.
pub fn filter(since: WallTime, user: &str) -> impl Fn(&str) -> bool + use<> {
    let first = start_of_line(since);
    let user = if user.is_empty() {
        "".into()
    } else {
        in_ascii(&format!(r#","user":{},"#, Value::from(user)))
    };
    move |line| line >= &*first && line.get(TIME_BYTES..).is_some_and(|it| it.starts_with(&user))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIME: WallTime = WallTime(1_799_400_600_000);

    fn add(tally: &mut Tally, log: Log, user: Option<&str>, host: u32, name: &str, now: Instant) {
        let caller = Caller { user: user.map(Into::into), from: Some(host.to_be_bytes().into()) };
        let event =
            || Event { action: "drop".into(), what: json!({ "log": name }), outcome: "ok".into() };
        tally.add(log, caller, event, now, TIME);
    }

    fn parsed(lines: &str) -> Vec<Value> {
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[test]
    fn an_event_is_one_line_of_plain_text_at_once_and_its_repeats_are_one_more() {
        let (mut tally, now, name) =
            (Tally::default(), Instant::now(), "\"}\n\u{1b}[2J\u{202e}é😀");
        (0..5).for_each(|_| add(&mut tally, Log::Data, Some("ann"), 1, name, now));
        let [_, first, _] = tally.take_lines(false, now, TIME);
        assert!(first.trim_end().bytes().all(|byte| (b' '..=b'~').contains(&byte)), "{first}");
        let mut line = json!({
            "time": "2027-01-08T09:30:00.000Z", "user": "ann", "from": "0.0.0.1", "action": "drop",
            "what": { "log": name }, "outcome": "ok", "count": 1,
        });
        assert_eq!(parsed(&first), [line.clone()]);
        let wishes = [(0, ""), (0, "ann"), (0, "an"), (1, "")];
        let matches = wishes.map(|(later, user)| filter(WallTime(TIME.0 + later), user)(&first));
        assert_eq!(matches, [true, true, false, false]);

        assert_eq!(tally.due_at(now), Some(now + WINDOW));
        line["count"] = 4.into();
        assert_eq!(parsed(&tally.take_lines(false, now + WINDOW, TIME).concat()), [line]);
        assert_eq!(tally.due_at(now), None);
    }

    #[test]
    fn a_flood_is_counted_whole_in_few_bytes_and_leaves_room_for_others() {
        let (mut tally, now) = (Tally::default(), Instant::now());
        for number in 0..50_000 {
            add(&mut tally, Log::Data, Some("loud"), number, &number.to_string(), now);
            add(&mut tally, Log::Refused, None, number, "", now);
        }
        add(&mut tally, Log::Data, Some("quiet"), 1, "mine", now);
        let [_, data, refused] = tally.take_lines(false, now + WINDOW, TIME);
        assert!(data.len() < 300 << 10 && refused.len() < 100 << 10 && data.contains("mine"));
        let count =
            |lines| parsed(lines).iter().map(|it| it["count"].as_u64().unwrap()).sum::<u64>();
        assert_eq!([count(&data), count(&refused)], [50_001, 50_000]);
    }
}
