//! Which history a caller means, when the addresses that it was given may lead to several.
//!
//! A caller with a name takes a node that has that name now, before one that has been renamed since. Such a
//! node may be one that was recovered by mistake. A caller with no name has nothing to choose by, so it
//! refuses addresses that disagree. A host name stands for all of its addresses.

use std::collections::HashSet;
use std::time::Duration;

use flotilla_proto::v1::RoutesReply;
use flotilla_types::{ClusterAddress, ClusterId, HistoryName};
use futures::future::{FutureExt, ready};
use futures::stream::{self, StreamExt};
use tokio::time::{Instant, timeout_at};

use crate::Options;
use crate::routes::{NO_ROUTES, fetch};

/// How long the other addresses have to answer, once one has.
const PATIENCE: Duration = Duration::from_secs(1);
/// The same, for a caller with no name, if the cluster that has answered lists them all as its own nodes.
const PATIENCE_IF_LISTED: Duration = Duration::from_millis(200);
/// Well within the usual limit on files.
const ASKED_AT_ONCE: usize = 256;

/// Joins the parts of an address. Each is `HOST:PORT`, or several with commas, and any may follow `NAME@`.
pub fn parse_address(parts: &[impl AsRef<str>]) -> Result<ClusterAddress, String> {
    let mut whole = ClusterAddress { name: None, nodes: Vec::new() };
    for part in parts.iter().flat_map(|it| it.as_ref().split(',')) {
        let ClusterAddress { name, nodes } = part.parse().map_err(|why| format!("{why}"))?;
        if let Some((first, second)) = whole.name.zip(name).filter(|it| it.0 != it.1) {
            return Err(format!("the address has two names, {first} and {second}"));
        }
        whole.name = whole.name.or(name);
        whole.nodes.extend(nodes);
    }
    if whole.nodes.is_empty() { Err("no address was given".into()) } else { Ok(whole) }
}

/// What the node at one address has said of itself.
#[derive(Clone, Debug)]
pub struct Sighting {
    pub addr: String,
    pub cluster: ClusterId,
    /// `None` while its cluster is in format 6.
    pub name: Option<HistoryName>,
    /// The addresses of its cluster's nodes.
    pub nodes: Vec<String>,
}

impl Sighting {
    pub fn of(addr: &str, reply: &RoutesReply) -> Sighting {
        Sighting {
            addr: addr.into(),
            cluster: ClusterId(reply.cluster_id),
            name: reply.name.parse().ok(),
            nodes: reply.nodes.iter().map(|node| node.addr.clone()).collect(),
        }
    }

    /// Given that this one has answered first, returns the one to go by, or says why there is none.
    ///
    /// The caller's name is that of `options.dialer`. One with no name that `options.cluster` holds to a
    /// cluster has chosen already.
    pub async fn or_better(self, addrs: &[String], options: &Options) -> Result<Sighting, String> {
        let wanted = options.dialer.name();
        if wanted.map_or(options.cluster.is_some(), |wanted| self.name == Some(wanted)) {
            return Ok(self);
        }
        let is_listed = wanted.is_none() && addrs.iter().all(|addr| self.nodes.contains(addr));
        let patience = if is_listed { PATIENCE_IF_LISTED } else { PATIENCE };
        let deadline = Instant::now() + patience.min(options.timeout / 4);
        let expand = |seed: &String| {
            let (seed, dialer) = (seed.clone(), options.dialer.clone());
            async move { stream::iter(dialer.expand(&seed).await) }.flatten_stream().boxed()
        };
        let (first, mut seen) = (self.addr.clone(), HashSet::new());
        let others = stream::select_all(Vec::from_iter(addrs.iter().map(expand)))
            .filter(move |addr| ready(*addr != first && seen.insert(addr.clone())));
        let ask = |addr: String| async move {
            Some(Sighting::of(&addr, &fetch(&addr, options, NO_ROUTES).await.ok()?))
        };
        let mut answers = others.map(ask).buffer_unordered(ASKED_AT_ONCE).boxed();
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            match answer {
                Some(other) if wanted.is_some() && other.name == wanted => return Ok(other),
                Some(other) if wanted.is_none() && !self.agrees_with(&other) => {
                    return Err(format!(
                        "the addresses disagree: {self}, but {other}; put the name of the one that you \
                         mean before them, as in NAME@HOST:PORT, or leave out the wrong address"
                    ));
                }
                _ => {}
            }
        }
        Ok(self)
    }

    /// While an upgrade is being finalized, only some of a cluster's nodes know its name.
    fn agrees_with(&self, other: &Sighting) -> bool {
        self.cluster == other.cluster && self.name.zip(other.name).is_none_or(|it| it.0 == it.1)
    }
}

impl std::fmt::Display for Sighting {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.name {
            Some(name) => write!(f, "{} belongs to {name}", self.addr),
            None => write!(
                f,
                "{} belongs to cluster {}, which has no name yet",
                self.addr, self.cluster
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_may_come_in_parts_that_have_one_name_between_them() {
        for parts in [&["x@a:1,b:2"][..], &["x@a:1", " b:2"], &["x@a:1", "x@b:2"], &["a:1,x@b:2"]] {
            assert_eq!(parse_address(parts).unwrap().to_string(), "x@a:1,b:2");
        }
        for parts in [&["x@a:1", "y@b:2"][..], &["x@"], &["@a:1"], &["a"], &[]] {
            assert!(parse_address(parts).is_err(), "{parts:?}");
        }
    }
}
