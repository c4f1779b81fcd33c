//! What all of a client's calls, subscriptions and feeds know of the cluster, whichever of them learnt it.

use std::sync::{Arc, Mutex};

use flotilla_proto::v1::RoutesReply;
use flotilla_types::Error;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::history::{History, SeenEpoch};
use crate::http2::Line;
use crate::routes::{fetch, fetch_on};
use crate::seeds::Sighting;
use crate::{Options, Routes};

/// Clones share it.
#[derive(Clone, Debug)]
pub struct Known {
    pub history: History,
    /// They hold every call to the cluster and the name.
    pub options: Arc<Options>,
    routes: watch::Sender<Arc<Routes>>,
    /// When the last refresh began that found only nodes which have been renamed.
    name_missed_at: Arc<Mutex<Option<Instant>>>,
}

impl Known {
    pub fn new(routes: Routes, options: Options, seen: SeenEpoch) -> Known {
        let options = Arc::new(routes.pin(options));
        let history = History::new(routes.cluster(), options.dialer.name().is_some(), seen);
        // Routes of an earlier epoch are still hints. Their nodes will not be believed.
        _ = history.admit_routes(&routes);
        let routes = watch::Sender::new(routes.into());
        Known { history, options, routes, name_missed_at: Arc::default() }
    }

    pub fn routes(&self) -> Arc<Routes> {
        self.routes.borrow().clone()
    }

    /// Whether a refusal by name settles a call that began at `began`. For a client with a name, it does only
    /// once the other nodes have been asked in vain for that name.
    pub fn believes(&self, refusal: &Error, began: Instant) -> bool {
        let is_missed = *self.name_missed_at.lock().unwrap() >= Some(began);
        matches!(refusal, Error::Renamed { .. })
            && (is_missed || self.options.dialer.name().is_none())
    }

    /// Asks the node at `source` for newer routes. If it has been renamed, others are asked too.
    /// `line` is a connection to it that is open already.
    pub async fn refresh(&self, source: &str, line: Option<Line>) -> Option<()> {
        let (began, held, options) = (Instant::now(), self.routes(), &*self.options);
        let mut reply = match line {
            Some(line) => fetch_on(line, options, held.version()).await.ok()?,
            None => fetch(source, options, held.version()).await.ok()?,
        };
        let first = Sighting::of(source, &reply);
        let chosen = first.or_better(&held.where_to_ask(), options).await.ok()?;
        if chosen.addr != source || chosen.name != held.name() {
            let since = if chosen.name == held.name() { held.version() } else { 0 };
            reply = fetch(&chosen.addr, options, since).await.ok()?;
        }
        self.routes.send_modify(|routes| _ = self.learn(routes, reply));
        if chosen.name != options.dialer.name() {
            *self.name_missed_at.lock().unwrap() = Some(began);
        }
        Some(())
    }

    /// Ignores routes that are stale or unsound, or from an earlier epoch.
    fn learn(&self, routes: &mut Arc<Routes>, reply: RoutesReply) -> Option<()> {
        let is_named = self.options.dialer.name().is_some();
        let newer = if is_named && reply.name.parse().ok() != routes.name() {
            routes.replaced_by(Some(reply).filter(|it| !it.delta)?).ok()?
        } else {
            self.history.admit(reply.epoch).ok().filter(|()| reply.version > routes.version())?;
            let mut newer = Routes::clone(routes);
            newer.update(reply).ok()?;
            newer
        };
        self.history.admit_routes(&newer).ok()?;
        *routes = newer.into();
        Some(())
    }
}
