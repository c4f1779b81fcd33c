//! Users' text stays text on a terminal: it cannot move the cursor, begin a line or a column, or turn
//! what follows it round. A pipe or a file gets the bytes as they are.

use std::borrow::Cow;
use std::fmt::Write;
use std::io::{self, IsTerminal};
use std::sync::LazyLock;

/// One name or value, for standard output.
pub fn for_stdout(bytes: &[u8]) -> Cow<'_, [u8]> {
    static IS_TERMINAL: LazyLock<bool> = LazyLock::new(|| io::stdout().is_terminal());
    if *IS_TERMINAL { escaped(bytes).into_bytes().into() } else { bytes.into() }
}

/// One name or value, on one line. Different bytes never look the same for want of an escape.
pub fn escaped(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character == '\\' || is_command(character) {
                true => text.extend(character.escape_default()),
                false => text.push(character),
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}

/// Text of our own, which may quote users', and keeps its lines and columns. The escapes are JSON's,
/// so JSON means the same afterwards.
pub fn disarmed(text: String, stream: &impl IsTerminal) -> String {
    if stream.is_terminal() { always_disarmed(&text) } else { text }
}

pub fn always_disarmed(text: &str) -> String {
    text.chars().fold(String::new(), |mut safe, character| {
        match is_command(character) && !matches!(character, '\n' | '\t') {
            true => _ = write!(safe, "\\u{:04x}", u32::from(character)),
            false => safe.push(character),
        }
        safe
    })
}

/// Control characters, Unicode's line and paragraph separators, and its overrides of direction.
fn is_command(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}
