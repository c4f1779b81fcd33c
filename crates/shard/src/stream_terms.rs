//! What a shard reads in a stream's `config` (format 6).
//!
//! ```text
//! ...,"ttl_s":SECONDS or null,"expires_at":"DATE" or null,"closed":true or false,...
//! ```
//!
//! Only the very text that a gateway writes counts, since all builds must agree on any value.

use std::time::Duration;

use flotilla_types::WallTime;
use jiff::Timestamp;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    pub lifetime: Lifetime,
    pub is_closed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lifetime {
    #[default]
    Unlimited,
    Idle(Duration),
    Until(WallTime),
}

impl Terms {
    pub fn parse(config: &[u8]) -> Option<Terms> {
        let (_, rest) = str::from_utf8(config).ok()?.split_once(r#","ttl_s":"#)?;
        let (seconds, rest) = rest.split_once(r#","expires_at":"#)?;
        let (date, rest) = rest.split_once(r#","closed":"#)?;
        let lifetime = match (seconds, date.trim_matches('"')) {
            ("null", "null") => Lifetime::Unlimited,
            ("null", text) => {
                let date = text.parse::<Timestamp>().ok().filter(|it| it.to_string() == text)?;
                Lifetime::Until(WallTime(date.as_millisecond().try_into().ok()?))
            }
            _ => Lifetime::Idle(Duration::from_secs(seconds.parse().ok()?)),
        };
        Some(Terms { lifetime, is_closed: rest.starts_with("true") })
    }
}
