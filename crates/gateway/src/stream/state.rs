//! A stream's `config` key, and reading it together with the log.

use axum::http::{HeaderValue, StatusCode};
use bytes::Bytes;
use flotilla_types::{Condition, Error, Guard, Item, LogPage, LogRange, Mutation, RESTORE_KEY};
use mime::Mime;
use serde::{Deserialize, Serialize};

use super::content::Format;
use super::expiry::{Life, doubtful};
use super::offset::Offset;
use super::requests::{Lifetime, Producer};
use super::{ATTEMPTS, Stream, contended};
use crate::budget::Charge;
use crate::failure::Failure;

/// Of a `config` that a gateway could have written.
const CONFIG_BYTES: usize = 2 << 10;

#[derive(Clone, Debug, PartialEq)]
pub struct State {
    /// Drawn at random. It is 0 for a log that had records before it had a `config`.
    pub id: u64,
    pub content_type: Mime,
    pub lifetime: Lifetime,
    pub is_closed: bool,
    pub closed_by: Option<Producer>,
    /// Of the key, if there is one.
    pub version: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    id: u64,
    content_type: String,
    ttl_s: Option<u64>,
    expires_at: Option<String>,
    closed: bool,
    closed_by: Option<Producer>,
}

impl State {
    pub const BARE_LOG: State = State {
        id: 0,
        content_type: mime::APPLICATION_OCTET_STREAM,
        lifetime: Lifetime::Unlimited,
        is_closed: false,
        closed_by: None,
        version: None,
    };

    pub fn encode(&self) -> Bytes {
        let (ttl_s, expires_at) = match self.lifetime {
            Lifetime::Unlimited => (None, None),
            Lifetime::Idle(seconds) => (Some(seconds), None),
            Lifetime::Until(time) => (None, Some(time.to_string())),
        };
        let (id, content_type) = (self.id, self.content_type.to_string());
        let (closed, closed_by) = (self.is_closed, self.closed_by.clone());
        let stored = Stored { id, content_type, ttl_s, expires_at, closed, closed_by };
        serde_json::to_vec(&stored).expect("it is plain data").into()
    }

    /// Any writer can put anything there, so the content type is checked again before it is a header.
    pub fn decode(item: &Item) -> Result<State, Failure> {
        let decode = || {
            let value = Some(&item.value).filter(|it| it.len() <= CONFIG_BYTES)?;
            let stored: Stored = serde_json::from_slice(value).ok()?;
            HeaderValue::from_str(&stored.content_type).ok()?;
            Some(State {
                id: stored.id,
                content_type: stored.content_type.parse().ok()?,
                lifetime: match (stored.ttl_s, stored.expires_at) {
                    (Some(seconds), _) => Lifetime::Idle(seconds),
                    (None, Some(time)) => Lifetime::Until(time.parse().ok()?),
                    (None, None) => Lifetime::Unlimited,
                },
                is_closed: stored.closed,
                closed_by: stored.closed_by,
                version: Some(item.version),
            })
        };
        decode().ok_or_else(|| overwritten(item))
    }

    pub fn format(&self) -> Format {
        Format::of(&self.content_type)
    }
}

pub fn overwritten(item: &Item) -> Failure {
    let key = String::from_utf8_lossy(&item.key);
    Failure::conflict(format!(
        "something other than a gateway has written the key {key}; delete it"
    ))
}

pub fn not_found() -> Failure {
    Failure::new(StatusCode::NOT_FOUND, "there is no such stream; PUT makes one")
}

/// Holds if the key is as it was found.
pub fn unchanged(key: Bytes, version: Option<u64>) -> Guard {
    Guard { key, condition: version.map_or(Condition::Absent, Condition::Version) }
}

/// The position that a reader who has everything has come to.
pub fn tail_of(page: &LogPage) -> u64 {
    page.end.max(page.trimmed_before.map(|mark| mark - 1)).unwrap_or(0)
}

/// What was read while the stream was in one state.
pub(super) struct Seen {
    pub state: State,
    pub life: Life,
    /// The version of the key `bare`, from before the log was read.
    pub bare: Option<u64>,
    pub page: LogPage,
    pub charge: Charge,
    /// One for each key that was asked for.
    pub items: Vec<Option<Item>>,
}

impl Seen {
    pub fn exists(&self) -> bool {
        self.life == Life::Running && (self.state.version.is_some() || self.end() > 0)
    }

    /// The position of the log's last record, or 0.
    pub fn end(&self) -> u64 {
        self.page.end.unwrap_or(0)
    }
}

impl Stream {
    pub(super) fn offset(&self, state: &State, through: u64) -> Offset {
        Offset { cluster: self.session.client.cluster(), stream: state.id, through }
    }

    /// A page from the position `from` on, or without one just the last record.
    pub(super) async fn read_log(&self, from: Option<u64>) -> Result<LogPage, Error> {
        let (range, limit) = from.map_or((LogRange::LATEST, 1), |from| (LogRange::From(from), 0));
        let (partition, log) = (self.partition.clone(), self.log.clone());
        self.session.client.read_log(partition, log, range, limit, true).await
    }

    /// Reads `keys` in order, and then the log. Versions are never reused, so a `config` that is afterwards
    /// at the version that it had at some time before has not changed in between.
    pub(super) async fn look(&self, from: Option<u64>, keys: &[Bytes]) -> Result<Seen, Failure> {
        let key = self.key("config");
        let mut config = match self.hint(&key) {
            None => self.fetch(&key).await?,
            hint => hint,
        };
        for attempt in 0..ATTEMPTS {
            let state = config.as_ref().map_or(Ok(State::BARE_LOG), State::decode);
            let bare = match config {
                None => self.fetch(&self.key("bare")).await?.map(|item| item.version),
                Some(_) => None,
            };
            let mut items = Vec::new();
            for key in keys {
                items.push(self.fetch(key).await?);
            }
            let page = self.read_log(from).await?;
            let charge = self.charge(&page)?;
            let life = match &state {
                Ok(state) => Box::pin(self.life(state)).await?,
                Err(_) => Life::Running,
            };
            // A restore writes keys last, so this may only seem to be a bare log.
            let is_bare = config.is_none() && page.end > Some(0);
            // It gives TTLs last of all, which would cut a renewal short.
            let is_renewed = matches!(state, Ok(State { lifetime: Lifetime::Idle(_), .. }));
            if is_bare || is_renewed {
                self.check_not_restoring().await?;
            }
            let before = std::mem::replace(&mut config, self.fetch(&key).await?);
            // The `config` is as absent after a stream's whole life as before. But a log that is trimmed
            // all the time must still be served.
            let may_be_deleted =
                is_bare && attempt < ATTEMPTS / 2 && !self.still_has_end_of(&page).await?;
            if before == config && !may_be_deleted {
                return Ok(Seen { state: state?, life, bare, page, charge, items });
            }
        }
        Err(contended())
    }

    pub(super) async fn check_not_restoring(&self) -> Result<(), Failure> {
        if self.session.client.get(self.partition.clone(), RESTORE_KEY).await?.is_some() {
            let why = "the partition is being restored; let `flotilla restore` finish";
            return Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, why));
        }
        Ok(())
    }

    async fn still_has_end_of(&self, page: &LogPage) -> Result<bool, Error> {
        let (partition, log) = (self.partition.clone(), self.log.clone());
        let end = LogRange::From(tail_of(page));
        Ok(self
            .session
            .client
            .read_log(partition, log, end, 1, true)
            .await?
            .trimmed_before
            .is_none())
    }

    /// As [`look`](Self::look), for a stream that must exist. What is left of one that has ended is cleared
    /// away. If this caller may not, or cannot, then a later one will.
    pub(super) async fn find(&self, from: Option<u64>, keys: &[Bytes]) -> Result<Seen, Failure> {
        for _ in 0..ATTEMPTS {
            let seen = self.look(from, keys).await?;
            match seen.life {
                Life::Doubtful => return Err(doubtful()),
                Life::Ended => match self.clear_away(&seen.state).await {
                    Ok(_) => continue,
                    Err(Error::Denied | Error::DiskFull) => {}
                    Err(error) => return Err(error.into()),
                },
                Life::Running | Life::Overdue => {}
            }
            if !seen.exists() {
                if seen.bare.is_some() {
                    let mut guards = self.still_bare(seen.bare);
                    guards.push(self.ends_at(0));
                    self.write(guards, vec![self.drop_keys()]).await.ok();
                }
                return Err(not_found());
            }
            return Ok(seen);
        }
        Err(contended())
    }

    /// As [`find`](Self::find), with guards that hold while it is still the same stream.
    pub(super) async fn hold(&self, keys: &[Bytes]) -> Result<(Seen, Vec<Guard>), Failure> {
        for _ in 0..ATTEMPTS {
            let seen = self.find(None, keys).await?;
            if let Some(guards) = self.guards_for(&seen).await? {
                return Ok((seen, guards));
            }
        }
        Err(contended())
    }

    /// Guards that hold while the stream, or its absence, is as it was `seen`. `None` if the caller must look again.
    pub(super) async fn guards_for(&self, seen: &Seen) -> Result<Option<Vec<Guard>>, Failure> {
        let config = unchanged(self.key("config"), seen.state.version);
        if seen.life != Life::Running {
            self.free_its_name(seen).await.map(|()| None)
        } else if seen.state.version.is_some() {
            Ok(Some(vec![config]))
        } else if !seen.exists() {
            Ok(Some(vec![config, self.ends_at(0)]))
        } else if seen.bare.is_some() {
            Ok(Some(self.still_bare(seen.bare)))
        } else {
            // The `config` is as absent after a deletion as before, and a busy log's end keeps moving.
            let put = Mutation::Put { key: self.key("bare"), value: Bytes::new() };
            match self.write(self.still_bare(None), vec![put]).await {
                Err(Error::DiskFull) => Ok(Some(vec![config, self.ends_at(seen.end())])),
                outcome => Ok(outcome.map(|_| None)?),
            }
        }
    }

    /// Of a stream that is no longer running, unless it has changed since it was `seen`.
    async fn free_its_name(&self, seen: &Seen) -> Result<(), Failure> {
        let end = seen.end();
        match seen.life {
            Life::Ended => self.clear_away(&seen.state).await?,
            Life::Overdue if end == 0 || self.is_over_by_its_shard().await? => {
                self.remove(&seen.state, vec![self.ends_at(end)]).await?
            }
            _ => return Err(doubtful()),
        };
        Ok(())
    }

    fn still_bare(&self, version: Option<u64>) -> Vec<Guard> {
        vec![unchanged(self.key("config"), None), unchanged(self.key("bare"), version)]
    }

    pub(super) fn ends_at(&self, end: u64) -> Guard {
        Guard { key: self.log.clone(), condition: Condition::LogEndsAt(end) }
    }

    fn charge(&self, page: &LogPage) -> Result<Charge, Failure> {
        let bytes = page.records.iter().map(|it| size_of_val(it) + it.value.len());
        self.session.budget.charge(bytes.sum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_streams_config_keeps_its_bytes() {
        let stored = r#"{"id":7,"content_type":"text/plain","ttl_s":60,"expires_at":null,"closed":true,"closed_by":{"id":"p","epoch":1,"seq":2}}"#;
        let state = State::decode(&Item::new(Bytes::new(), stored.into(), 1)).unwrap();
        assert_eq!((state.id, state.lifetime, state.is_closed), (7, Lifetime::Idle(60), true));
        assert_eq!(state.encode(), stored);
    }
}
