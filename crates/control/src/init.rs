//! Founds a cluster.
//!
//! Every node first promises itself, durably, to one founding map under a ballot, and only when all
//! have is any told to found it. A node gives up a promise only for a higher ballot and never once
//! it has founded, so of two inits over the same nodes at most one gets to found anything. An init
//! that stops before founding leaves only promises, which the next outbids. One that stops after is
//! finished by the next, or by the nodes themselves as they ask each other for a cluster.
//!
//! A node whose machine [remembers](crate::former_cluster) an earlier cluster founds another only once all
//! the nodes of that one are seen to be without it, or an operator abandons it.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use flotilla_placement::{ClusterMap, DEFAULT_NEIGHBOURS, FoundError, Naming};
use flotilla_security::Dialer;
use flotilla_types::{ClusterAddress, ClusterId, FormatVersion, NodeId};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use crate::dial::{Client, FAN_OUT, call, is_refusal};
use crate::new_rack::{seat_for, weight_of};
use crate::upkeep::INVITED_WITHIN;
use crate::wire::introduction::Allegiance;
use crate::{blocking, former_cluster, names, spread, wire};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// For calls that wait for an fsync, perhaps behind those of a thousand nodes on the same disk.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);
const RECHECK_PAUSE: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct InitOptions {
    /// Any of the nodes. The rest are found through `--join` addresses, in either direction.
    pub addrs: Vec<String>,
    pub shards: u32,
    /// Wait until at least this many nodes are found.
    pub nodes: usize,
    pub max_neighbours: usize,
    /// How long to wait for the nodes.
    pub timeout: Duration,
    pub dialer: Dialer,
    /// Earlier clusters of these nodes that the operator gives up, whatever their other nodes hold.
    pub abandon: Vec<ClusterId>,
}

impl InitOptions {
    pub fn new(addrs: Vec<String>, shards: u32, timeout: Duration) -> InitOptions {
        let (max_neighbours, dialer) = (DEFAULT_NEIGHBOURS, Dialer::default());
        InitOptions {
            addrs,
            shards,
            nodes: 1,
            max_neighbours,
            timeout,
            dialer,
            abandon: Vec::new(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Founded {
    pub cluster: ClusterId,
    /// It has no name if some nodes run release 0.3.
    pub address: ClusterAddress,
    pub nodes: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum InitError {
    #[error(
        "{addr} already belongs to cluster {cluster}, of {shards} shards. A cluster is initialised \
         once; further nodes only need --join"
    )]
    AlreadyFounded { addr: String, cluster: ClusterId, shards: u32 },
    #[error("every --join address must answer before a cluster is founded: {0}")]
    Unreachable(String),
    #[error("refused: {0}")]
    Refused(String),
    #[error(
        "found only {found} of {wanted} nodes; check that the others name one of them in --join"
    )]
    TooFewNodes { found: usize, wanted: usize },
    #[error(
        "the data directory of {0} holds the data of an earlier cluster, which a new one could not read. \
         Put its membership file back. Or start it on another directory, and do without that data"
    )]
    HoldsData(String),
    #[error(
        "{addr} was in cluster {cluster}, whose data may still be on {count} other nodes, such as \
         {other}. Start those, and it rejoins them with no init. If that cluster is gone for good, \
         start all its nodes on empty directories, or add --abandon {cluster}"
    )]
    FormerCluster { addr: String, cluster: ClusterId, count: usize, other: String },
    #[error("{0} and {1} have copies of one unused data directory; give one of them a new one")]
    Cloned(String, String),
    #[error("two different nodes answer at {0} or advertise it; check each node's --advertise")]
    SharedAddress(String),
    #[error("init was interrupted at {addr} ({reason}); run it again")]
    Interrupted { addr: String, reason: String },
    #[error(
        "init was interrupted at {addr} ({reason}), and may have founded the cluster; run it again"
    )]
    Undecided { addr: String, reason: String },
    #[error(transparent)]
    Invalid(#[from] FoundError),
}

impl InitError {
    /// Whether a cluster may have been founded in spite of the error.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, InitError::Undecided { .. })
    }
}

/// Founds a cluster on every node that can be found from `options.addrs`. Nodes are numbered in
/// the order of their addresses.
pub async fn init(options: &InitOptions) -> Result<Founded, InitError> {
    let (mut nodes, dialer) = (discover(options).await?, &options.dialer);
    // A node that has only just started may yet hear that it has a seat in a cluster, and a new disk.
    let youngest = nodes.values().map(|node| Duration::from_millis(node.uptime_ms)).min();
    if let Some(wait) = youngest.and_then(|uptime| INVITED_WITHIN.checked_sub(uptime))
        && nodes.values().all(|node| membership(node).is_none())
    {
        sleep(wait).await;
        nodes = discover(options).await?;
    }
    if let Some((addr, cluster)) =
        nodes.iter().find_map(|(addr, node)| Some((addr, membership(node)?)))
    {
        return finish(dialer, &nodes, addr, cluster, options.shards).await;
    }
    if let Some((addr, _)) = nodes.iter().find(|(_, node)| node.holds_data) {
        return Err(InitError::HoldsData(addr.clone()));
    }
    await_former_clusters(&nodes, options).await?;
    let round = 1 + nodes.values().filter_map(promise).map(|b| b.round).max().unwrap_or(0);
    let map = draw_map(&nodes, options).await?;
    let ballot = wire::Ballot { round, cluster: map.cluster().0 };
    let proposal = &wire::Proposal { round, map: Bytes::from(map.encode()) };
    on_every(nodes.keys().cloned().collect(), |addr| async move {
        call(dialer, &addr, WRITE_TIMEOUT, |mut node| async move {
            node.promise(proposal.clone()).await
        })
        .await
    })
    .await?;
    found(dialer, nodes.keys().cloned().collect(), ballot).await?;
    Ok(Founded { cluster: map.cluster(), address: map.address(), nodes: nodes.len() })
}

/// By advertised address.
type Nodes = BTreeMap<String, wire::Introduction>;

fn membership(node: &wire::Introduction) -> Option<wire::Founded> {
    if let Some(Allegiance::Member(cluster)) = node.allegiance { Some(cluster) } else { None }
}

fn promise(node: &wire::Introduction) -> Option<wire::Ballot> {
    if let Some(Allegiance::Promised(ballot)) = node.allegiance { Some(ballot) } else { None }
}

/// Waits until every `--join` address answers and there are enough nodes, or one is a member.
async fn discover(options: &InitOptions) -> Result<Nodes, InitError> {
    let deadline = Instant::now() + options.timeout;
    loop {
        let started = Instant::now();
        let (nodes, shared, unanswered) = probe_all(&options.dialer, &options.addrs).await;
        let has_member = nodes.values().any(|node| membership(node).is_some());
        if let Some(addr) = shared.filter(|_| !has_member) {
            return Err(InitError::SharedAddress(addr));
        }
        let problem = match unanswered {
            _ if has_member => return Ok(nodes),
            Some(status) if is_refusal(&status) => {
                return Err(InitError::Refused(status.message().into()));
            }
            Some(status) => InitError::Unreachable(status.message().into()),
            None if nodes.len() >= options.nodes => return Ok(nodes),
            None => InitError::TooFewNodes { found: nodes.len(), wanted: options.nodes },
        };
        if Instant::now() >= deadline {
            return Err(problem);
        }
        sleep(RETRY_PAUSE.max(started.elapsed().min(PROBE_TIMEOUT))).await;
    }
}

/// Returns the nodes that can be reached from `seeds`, any address that two of them lay claim to,
/// and the failure of any that had to answer.
/// A node that once asked for a cluster, and that nobody names, may have gone for good.
async fn probe_all(dialer: &Dialer, seeds: &[String]) -> (Nodes, Option<String>, Option<Status>) {
    let (mut nodes, mut answers) = (Nodes::new(), Answers::new());
    let mut required: BTreeSet<_> = seeds.iter().cloned().collect();
    let (mut expanded, mut next) = (BTreeMap::new(), required.clone());
    while !next.is_empty() {
        let lookups = stream::iter(std::mem::take(&mut next)).map(|seed| async move {
            let addrs = timeout(PROBE_TIMEOUT, dialer.expand(&seed)).await;
            (seed.clone(), addrs.unwrap_or_else(|_| vec![seed]))
        });
        expanded.extend(lookups.buffer_unordered(FAN_OUT).collect::<Vec<_>>().await);
        // Each address is asked once, since a balancer's may lead to another node the next time.
        let unasked = expanded.values().flatten().filter(|&addr| !answers.contains_key(addr));
        let probes = stream::iter(BTreeSet::from_iter(unasked.cloned())).map(|addr| async move {
            let probe = |mut node: Client| async move { node.probe(wire::Empty {}).await };
            (call(dialer, &addr, PROBE_TIMEOUT, probe).await, addr)
        });
        for (answer, addr) in probes.buffer_unordered(FAN_OUT).collect::<Vec<_>>().await {
            let answer = answer.map(|mut node| {
                let named = node.join.iter().chain(&node.waiting);
                next.extend(named.filter(|&seed| !expanded.contains_key(seed)).cloned());
                required.extend(std::mem::take(&mut node.join));
                let newcomer = node.node.get_or_insert_default().clone();
                nodes.insert(newcomer.addr.clone(), node);
                newcomer
            });
            answers.insert(addr, answer);
        }
    }
    // The address that a node advertises stands for that node alone, however many it resolves to.
    let answered = |addr: &String| answers.get(addr)?.as_ref().ok();
    let is_shared = |node: &&wire::Newcomer| {
        let there = expanded.get(&node.addr).into_iter().flatten().chain([&node.addr]);
        let claimant = nodes[&node.addr].node.as_ref();
        there.filter_map(answered).chain(claimant).any(|it| it.incarnation != node.incarnation)
    };
    let shared = answers.values().flatten().find(is_shared).map(|node| node.addr.clone());
    let unanswered = required.iter().find_map(|seed| {
        let is_own = expanded[seed].iter().filter_map(answered).any(|node| node.addr == *seed);
        if is_own { None } else { first_unanswered(&expanded[seed], &answers) }
    });
    (nodes, shared, unanswered)
}

/// By the address that was asked.
type Answers = BTreeMap<String, Result<wire::Newcomer, Status>>;

/// Of one seed's addresses. Nodes may listen for only one of IPv4 and IPv6, so it is enough that all of one kind
/// answer, unless the other kind has more.
fn first_unanswered(addrs: &[String], answers: &Answers) -> Option<Status> {
    let (v6, v4): (Vec<_>, Vec<_>) = addrs.iter().partition(|addr| addr.starts_with('['));
    let failure = |kind: &[&String]| kind.iter().find_map(|&addr| answers[addr].clone().err());
    match v4.len().cmp(&v6.len()) {
        Ordering::Greater => failure(&v4),
        Ordering::Less => failure(&v6),
        Ordering::Equal => failure(&v6).and(failure(&v4)),
    }
}

/// A script that has emptied every node may not have started them all yet.
async fn await_former_clusters(nodes: &Nodes, options: &InitOptions) -> Result<(), InitError> {
    let deadline = Instant::now() + options.timeout;
    loop {
        match check_former_clusters(nodes, options).await {
            Err(InitError::FormerCluster { .. }) if Instant::now() < deadline => {}
            verdict => return verdict,
        }
        sleep(RECHECK_PAUSE).await;
    }
}

/// `nodes` are all empty. Silence proves nothing, so each other node of an earlier cluster must answer too.
async fn check_former_clusters(nodes: &Nodes, options: &InitOptions) -> Result<(), InitError> {
    let (dialer, empty) =
        (&options.dialer, &wire::EmptyNodes { addrs: nodes.keys().cloned().collect() });
    let recalled = on_every(empty.addrs.clone(), |addr| async move {
        let recall = |mut node: Client| async move { node.recall(empty.clone()).await };
        Ok((call(dialer, &addr, WRITE_TIMEOUT, recall).await?, addr))
    });
    let mut left = BTreeSet::new();
    for (wire::FormerCluster { cluster, missing }, addr) in recalled.await? {
        if options.abandon.contains(&ClusterId(cluster)) {
            continue;
        }
        let unchecked = missing.into_iter().filter(|other| left.insert((cluster, other.clone())));
        let holders = former_cluster::holders(dialer, cluster, unchecked.collect()).await;
        if let Some(other) = holders.first().cloned() {
            let (cluster, count) = (ClusterId(cluster), holders.len());
            return Err(InitError::FormerCluster { addr, cluster, count, other });
        }
    }
    Ok(())
}

/// Whether the node at `addr` answers, and is empty or in another cluster.
pub(crate) async fn has_left(dialer: &Dialer, addr: &str, cluster: u64) -> bool {
    let probe = |mut node: Client| async move { node.probe(wire::Empty {}).await };
    let answer = call(dialer, addr, PROBE_TIMEOUT, probe).await;
    answer.is_ok_and(|node| membership(&node).map_or(!node.holds_data, |it| it.cluster != cluster))
}

async fn draw_map(nodes: &Nodes, options: &InitOptions) -> Result<ClusterMap, InitError> {
    let mut founders: Vec<_> = nodes.values().filter_map(|node| node.node.clone()).collect();
    founders
        .sort_by_cached_key(|n| (n.addr.parse::<SocketAddr>().ok(), n.addr.len(), n.addr.clone()));
    let spoken = founders.iter().map(|founder| FormatVersion(founder.newest_format));
    let format = spoken.fold(FormatVersion::newest(), Ord::min);
    if format < FormatVersion::OLDEST {
        return Err(InitError::Refused("some nodes are too old for this command".into()));
    }
    let (mut incarnations, mut seats) = (BTreeMap::new(), Vec::new());
    let mut preferences = flotilla_placement::Preferences::default();
    for (founder, id) in founders.into_iter().zip(1..) {
        if format >= FormatVersion::V7 {
            preferences.set_weight(NodeId(id), weight_of(&founder));
        }
        if let Some(twin) = incarnations.insert(founder.incarnation, founder.addr.clone()) {
            return Err(InitError::Cloned(twin, founder.addr));
        }
        seats.push(seat_for(&founder, NodeId(id)));
    }
    let cluster = ClusterId(rand::random());
    let shards = options.shards;
    let neighbours = options.max_neighbours;
    let map = blocking(move || {
        flotilla_placement::found_with(cluster, seats, preferences, shards, neighbours)
    });
    let mut map = map.await?.with_format(format);
    if format >= FormatVersion::V7 {
        map.rename(&Naming { name: names::draw(), rescued: Vec::new() });
    }
    Ok(map)
}

/// Finishes the init that founded `cluster`, if it was the same as this one and left nodes out.
async fn finish(
    dialer: &Dialer,
    nodes: &Nodes,
    member: &str,
    cluster: wire::Founded,
    shards: u32,
) -> Result<Founded, InitError> {
    let left_out: Vec<_> = (nodes.iter())
        .filter_map(|(addr, node)| Some((addr.clone(), promise(node)?)))
        .filter(|(_, ballot)| ballot.cluster == cluster.cluster)
        .collect();
    let id = ClusterId(cluster.cluster);
    let Some(&(_, ballot)) = left_out.first().filter(|_| cluster.shards == shards) else {
        return Err(InitError::AlreadyFounded {
            addr: member.into(),
            cluster: id,
            shards: cluster.shards,
        });
    };
    let map = spread::whole_map(dialer, member, WRITE_TIMEOUT).await.map_err(|status| {
        InitError::Interrupted { addr: member.into(), reason: status.message().into() }
    })?;
    found(dialer, left_out.into_iter().map(|(addr, _)| addr).collect(), ballot).await?;
    Ok(Founded { cluster: id, address: map.address(), nodes: nodes.len() })
}

async fn found(dialer: &Dialer, addrs: Vec<String>, ballot: wire::Ballot) -> Result<(), InitError> {
    on_every(addrs, |addr| async move {
        call(dialer, &addr, WRITE_TIMEOUT, |mut node| async move { node.found(ballot).await }).await
    })
    .await
    .map(drop)
    .map_err(|error| match error {
        InitError::Interrupted { addr, reason } => InitError::Undecided { addr, reason },
        error => error,
    })
}

/// Makes a call that is safe to repeat on every node, and fails if any node does.
async fn on_every<T, F: Future<Output = Result<T, Status>>>(
    addrs: Vec<String>,
    step: impl Fn(String) -> F,
) -> Result<Vec<T>, InitError> {
    let step = &step;
    let steps = stream::iter(addrs).map(|addr| async move {
        let mut result = step(addr.clone()).await;
        if result.as_ref().is_err_and(|status| !is_refusal(status)) {
            sleep(RETRY_PAUSE).await;
            result = step(addr.clone()).await;
        }
        result.map_err(|status| InitError::Interrupted { addr, reason: status.message().into() })
    });
    steps.buffer_unordered(FAN_OUT).collect::<Vec<_>>().await.into_iter().collect()
}
