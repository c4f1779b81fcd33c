//! How `stamp-places` names a machine, in one word.
//!
//! ```text
//! format 6   the machine's id, or "-" if it has none
//! format 7   a keyed hash of that, "@", and its host name if that is known
//! ```
//!
//! machine-id(5) asks programs to keep the id to themselves. It is stored only while release 0.3, which compares it,
//! may still come back, and no message has it. The host name tells apart machines that were made from one image.

use std::fs::read_to_string;

use ring::hmac;

const NO_ID: &str = "-";
/// With the machine's id as the key, as in sd_id128_get_machine_app_specific(3).
const PURPOSE: &[u8] = b"flotilla stamp-places";
const HASH_BYTES: usize = 16;

pub struct ThisMachine {
    id: String,
    host: String,
}

impl ThisMachine {
    pub fn read() -> ThisMachine {
        let read = |path| read_to_string(path).unwrap_or_default();
        ThisMachine::new(&read("/etc/machine-id"), &read("/proc/sys/kernel/hostname"))
    }

    pub fn new(id: &str, host: &str) -> ThisMachine {
        ThisMachine {
            id: id.split_whitespace().next().unwrap_or(NO_ID).into(),
            host: host.chars().filter(char::is_ascii_graphic).collect(),
        }
    }

    pub fn name(&self, is_hashed: bool) -> String {
        if is_hashed { self.hashed(&self.id) } else { self.id.clone() }
    }

    /// Turns a name of either format into one of format 7.
    pub fn hashed(&self, name: &str) -> String {
        if name.contains('@') {
            return name.into();
        }
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, name.as_bytes()), PURPOSE);
        let hash =
            String::from_iter(tag.as_ref()[..HASH_BYTES].iter().map(|it| format!("{it:02x}")));
        format!("{hash}@{}", if name == self.id { &self.host } else { "" })
    }
}

/// For a message about a machine that is not this one.
pub fn describe_other(name: &str) -> String {
    match name.split_once('@') {
        Some((_, host)) if !host.is_empty() => {
            format!("a machine called {host:?}, whose id or name is not this one's")
        }
        _ => "a machine whose id is not this one's".into(),
    }
}
