//! From `HOST:PORT` to addresses, so that a slow name server delays only what needs that name.
//!
//! The system's resolver blocks, and cannot be cancelled. So each lookup has a thread of its own,
//! which nothing else needs and no runtime waits for, and a name has at most one at a time. Its
//! answer is kept even if every caller has left, and serves until a later lookup succeeds.
//!
//! A kept address may be out of date. That costs only time: whoever answers there must still show
//! which cluster and node it is.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{timeout, timeout_at};

/// How long a new lookup is waited for, if the name has addresses already.
const FRESH_WITHIN: Duration = Duration::from_millis(50);
/// A lookup that takes longer is logged.
const SLOW_AFTER: Duration = Duration::from_secs(1);
/// The head start that each address of a name has over the next.
const STAGGER: Duration = Duration::from_millis(100);
/// Far more than a cluster has nodes. Beyond it the name that was used least lately is forgotten.
const MOST_NAMES: usize = 10_000;

static SYSTEM: LazyLock<Names> =
    LazyLock::new(|| Names::new(|name| Ok(name.to_socket_addrs()?.collect())));

/// The addresses of `HOST:PORT`, of which there is at least one. Each call begins with another.
pub async fn resolve(host_and_port: &str) -> io::Result<Vec<SocketAddr>> {
    match host_and_port.parse() {
        Ok(literal) => Ok(vec![literal]),
        Err(_) => SYSTEM.resolve(host_and_port).await,
    }
}

/// Why `HOST:PORT` has no address, if it was looked up and has none.
pub fn why_unresolved(host_and_port: &str) -> Option<String> {
    SYSTEM.why_unresolved(host_and_port)
}

/// Makes an attempt at each of `targets`, until one succeeds. A silent one does not hold up the next.
pub async fn first_to_answer<T, Attempt: Future<Output = io::Result<T>>>(
    targets: Vec<SocketAddr>,
    attempt: impl Fn(SocketAddr) -> Attempt,
) -> io::Result<T> {
    let (mut untried, mut attempts) = (targets.into_iter(), FuturesUnordered::new());
    let mut failure = io::ErrorKind::NotFound.into();
    loop {
        attempts.extend(untried.next().map(&attempt));
        match timeout(STAGGER, attempts.next()).await {
            Ok(Some(Ok(answer))) => return Ok(answer),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_still_waiting) => {}
        }
    }
}

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

struct Names {
    look_up: Arc<LookUp>,
    /// Each with the time of its last use.
    known: Mutex<HashMap<String, (watch::Sender<Name>, Instant)>>,
}

#[derive(Default)]
struct Name {
    /// From the last lookup that succeeded.
    addresses: Vec<SocketAddr>,
    /// Of the last lookup.
    failure: Option<String>,
    /// When the lookup that is under way began.
    asked: Option<Instant>,
    lookups_ended: u64,
    uses: usize,
    /// The log says that it is failing.
    is_reported: bool,
}

impl Names {
    fn new(look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Names {
        Names { look_up: Arc::new(look_up), known: Mutex::default() }
    }

    async fn resolve(&self, text: &str) -> io::Result<Vec<SocketAddr>> {
        let name = self.entry(text);
        let (mut asked, mut ended, mut turn, mut is_first) = (Instant::now(), 0, 0, false);
        name.send_if_modified(|name| {
            is_first = name.asked.is_none();
            (asked, ended, turn) =
                (*name.asked.get_or_insert(asked), name.lookups_ended, name.uses);
            name.uses += 1;
            if asked.elapsed() >= SLOW_AFTER {
                name.report(text, &silence(text));
            }
            false
        });
        if is_first {
            self.start_lookup(text, &name);
        }
        let (mut changes, has_addresses) = (name.subscribe(), !name.borrow().addresses.is_empty());
        let lookup = async { _ = changes.wait_for(|name| name.lookups_ended > ended).await };
        match has_addresses {
            true => _ = timeout_at((asked + FRESH_WITHIN).into(), lookup).await,
            false => lookup.await,
        }
        name.borrow().addresses_in_turn(turn)
    }

    fn entry(&self, text: &str) -> watch::Sender<Name> {
        let mut known = self.known.lock();
        if known.len() >= MOST_NAMES
            && let Some(oldest) = known.values().map(|&(_, used)| used).min()
        {
            known.retain(|_, (_, used)| *used > oldest);
        }
        let now = Instant::now();
        let (name, used) = known.entry(text.into()).or_insert_with(|| (Default::default(), now));
        *used = now;
        name.clone()
    }

    fn start_lookup(&self, text: &str, name: &watch::Sender<Name>) {
        let (look_up, own_text, own_name) = (self.look_up.clone(), text.to_string(), name.clone());
        let work = move || {
            let found = look_up(&own_text);
            own_name.send_modify(|name| name.end_lookup(&own_text, found));
        };
        if let Err(error) = std::thread::Builder::new().name("lookup".into()).spawn(work) {
            name.send_modify(|name| name.end_lookup(text, Err(error)));
        }
    }

    fn why_unresolved(&self, text: &str) -> Option<String> {
        let name = self.known.lock().get(text)?.0.clone();
        let name = name.borrow();
        name.addresses.is_empty().then(|| name.failure.clone().unwrap_or_else(|| silence(text)))
    }
}

fn silence(text: &str) -> String {
    format!("the name server has not answered for {text}")
}

impl Name {
    fn end_lookup(&mut self, text: &str, found: io::Result<Vec<SocketAddr>>) {
        let took = self.asked.take().map(|asked| asked.elapsed()).unwrap_or_default();
        self.lookups_ended += 1;
        self.failure = match found {
            Ok(addresses) if addresses.is_empty() => Some(format!("{text} has no address")),
            Ok(addresses) => {
                self.addresses = addresses;
                None
            }
            Err(error) => Some(format!("cannot look up {text}: {error}")),
        };
        if let Some(failure) = self.failure.clone() {
            self.report(text, &failure);
        } else if took >= SLOW_AFTER {
            self.report(text, &format!("the name server took {took:.1?}"));
        } else if std::mem::take(&mut self.is_reported) {
            tracing::info!(name = text, "name lookups work again");
        }
    }

    fn report(&mut self, text: &str, problem: &str) {
        if !std::mem::replace(&mut self.is_reported, true) {
            tracing::warn!(name = text, problem, kept = ?self.addresses, "name lookups are failing");
        }
    }

    /// The resolver's choice between IPv4 and IPv6 stands.
    fn addresses_in_turn(&self, turn: usize) -> io::Result<Vec<SocketAddr>> {
        let mut addresses = self.addresses.clone();
        let preferred = addresses.chunk_by_mut(|a, b| a.is_ipv4() == b.is_ipv4()).next();
        let unknown = || io::Error::other(self.failure.clone().unwrap_or_default());
        let preferred = preferred.ok_or_else(unknown)?;
        preferred.rotate_left(turn % preferred.len());
        Ok(addresses)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    fn at(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    /// `quick:1` is answered at once. Any other lookup is counted, and waits to be sent its answer.
    fn names() -> (Names, mpsc::Sender<io::Result<Vec<SocketAddr>>>, Arc<AtomicU32>) {
        let ((answer, answers), lookups) = (mpsc::channel(), Arc::<AtomicU32>::default());
        let (answers, counted) = (Mutex::new(answers), lookups.clone());
        let names = Names::new(move |name| {
            if name == "quick:1" {
                return Ok(vec![at(1), at(2)]);
            }
            counted.fetch_add(1, Relaxed);
            answers.lock().recv().unwrap_or(Ok(Vec::new()))
        });
        (names, answer, lookups)
    }

    #[tokio::test]
    async fn hanging_lookups_hold_up_no_other_name_and_are_not_repeated() {
        let (names, _answer, lookups) = names();
        for round in 0..1000 {
            assert!(names.resolve(&format!("dead{}:1", round % 20)).now_or_never().is_none());
        }
        assert_eq!(names.resolve("quick:1").await.unwrap(), [at(1), at(2)]);
        assert_eq!(names.resolve("quick:1").await.unwrap(), [at(2), at(1)]);
        assert!(lookups.load(Relaxed) <= 20);
        assert!(names.why_unresolved("dead0:1").unwrap().contains("name server"));
        assert_eq!(names.why_unresolved("quick:1"), None);
    }

    #[tokio::test]
    async fn a_late_answer_serves_through_silence_and_failure_until_a_newer_one() {
        let (names, answer, _) = names();
        let end_lookup = async |found| {
            let mut changes = names.entry("slow:1").subscribe();
            answer.send(found).unwrap();
            changes.changed().await.unwrap();
        };
        let resolve = async || {
            timeout(Duration::from_secs(20), names.resolve("slow:1")).await.unwrap().unwrap()
        };
        assert!(names.resolve("slow:1").now_or_never().is_none());
        end_lookup(Ok(vec![at(1)])).await;
        assert_eq!(resolve().await, [at(1)]);
        end_lookup(Err(io::Error::other("no such name"))).await;
        assert_eq!(resolve().await, [at(1)]);
        end_lookup(Ok(vec![at(2)])).await;
        assert_eq!(resolve().await, [at(2)]);
    }

    #[tokio::test]
    async fn a_name_that_never_had_an_address_fails_with_the_cause() {
        let (names, answer, _) = names();
        answer.send(Err(io::Error::other("no such name"))).unwrap();
        let error = names.resolve("typo:1").await.unwrap_err();
        assert_eq!(error.to_string(), "cannot look up typo:1: no such name");
    }

    #[tokio::test]
    async fn the_last_address_is_reached_past_silent_and_refusing_ones() {
        let attempt = async |target: SocketAddr| match target.port() {
            1 => std::future::pending().await,
            2 => Err(io::ErrorKind::ConnectionRefused.into()),
            port => Ok(port),
        };
        assert_eq!(first_to_answer([1, 2, 1, 3].map(at).into(), attempt).await.unwrap(), 3);
        assert!(first_to_answer([2, 2].map(at).into(), attempt).await.is_err());
    }
}
