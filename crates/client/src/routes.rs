//! Where the shards are. Routes are hints: stale ones cost a redirect, never a wrong answer.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{RoutesReply, RoutesRequest};
use flotilla_proto::{
    MAX_MESSAGE_BYTES, ROUTE_WIDTH, error_from_status, metadata, status_from_error,
};
use flotilla_security::root_cause;
use flotilla_types::codec::Malformed;
use flotilla_types::{
    ClusterAddress, ClusterId, Error, HistoryName, NodeId, ShardId, Token, TokenMap,
};
use futures::future::{FutureExt, select_ok};
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::{Code, Status};

use crate::Options;
use crate::connection::{NO_ANSWER, explain, why_silent};
use crate::http2::{Line, StoreChannel};
use crate::options::LONGEST_TIMEOUT;
use crate::retry::backoff;
use crate::seeds::{Sighting, parse_address};

/// The head start that each address has over the next.
const STAGGER: Duration = Duration::from_millis(50);
/// An address that has not answered by then is asked on a second connection, which a load balancer may send elsewhere.
const SECOND_TRY_AFTER: Duration = Duration::from_secs(1);
/// The pause before an address is asked again grows from this to that, so that a crowd thins out.
const RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(1)];
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// Of the nodes in the routes, those that are asked, with the seeds, whether they still have the caller's name.
const NODES_ASKED: usize = 8;
/// As the version that a caller has, it gets a reply that lists no shard.
pub(crate) const NO_ROUTES: u64 = u64::MAX;

#[derive(Debug, thiserror::Error)]
#[error("cannot reach a cluster at {addrs}: {cause}")]
pub struct ConnectError {
    addrs: String,
    cause: String,
    is_unauthenticated: bool,
}

impl ConnectError {
    /// Whether a node refused the credentials, and none accepted them.
    pub fn is_unauthenticated(&self) -> bool {
        self.is_unauthenticated
    }
}

#[derive(Clone, Debug)]
pub struct Routes {
    cluster: ClusterId,
    /// Of the history that they describe. Versions and epochs can be compared only under one name.
    name: Option<HistoryName>,
    /// The name that the user gave. Nothing changes it.
    wanted: Option<HistoryName>,
    version: u64,
    epoch: u32,
    addrs: BTreeMap<NodeId, String>,
    /// The addresses that the user gave, and then any that are kept from routes of the wanted name.
    seeds: Vec<String>,
    tokens: TokenMap,
    /// By shard. Padded with node 0.
    replicas: Vec<[NodeId; ROUTE_WIDTH]>,
}

impl Routes {
    /// `addrs` are the cluster's address, `NAME@HOST:PORT,...`, whole or in parts. With no name, it fails
    /// if they lead to different clusters.
    pub async fn discover(
        addrs: &[impl AsRef<str>],
        options: &Options,
    ) -> Result<Routes, ConnectError> {
        let failed = |(cause, is_unauthenticated)| {
            let addrs = addrs.iter().map(AsRef::as_ref).collect::<Vec<_>>().join(",");
            ConnectError { addrs, cause, is_unauthenticated }
        };
        let ClusterAddress { name, nodes: seeds } =
            parse_address(addrs).map_err(|why| failed((why, false)))?;
        let wanted = name.or(options.dialer.name());
        let options = &Options { dialer: options.dialer.clone().naming(wanted), ..options.clone() };
        let (first, mut routes) = first_to_answer(&seeds, options).await.map_err(failed)?;
        let chosen = first.or_better(&seeds, options).await.map_err(|why| failed((why, false)))?;
        if chosen.name != routes.name {
            routes = first_to_answer(&[chosen.addr], options).await.map_err(failed)?.1;
        }
        Ok(Routes { wanted, seeds, ..routes })
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// The name that the nodes have now, which after a recovery may not be the caller's.
    pub fn name(&self) -> Option<HistoryName> {
        self.name
    }

    /// Whether the caller gave a name, and these routes are from nodes that have had another since.
    pub(crate) fn are_renamed(&self) -> bool {
        self.wanted.is_some() && self.name != self.wanted
    }

    /// Holds every call that is made with `options` to this cluster, and to the name that the caller gave.
    pub fn pin(&self, options: Options) -> Options {
        Options {
            cluster: Some(self.cluster),
            dialer: options.dialer.naming(self.wanted),
            ..options
        }
    }

    /// Where a node that has the caller's name may be found. It begins with the seeds, in their order.
    pub(crate) fn where_to_ask(&self) -> Vec<String> {
        let nodes =
            self.addrs.values().filter(|it| !self.are_renamed() && !self.seeds.contains(it));
        [self.seeds.clone(), nodes.cloned().sample(&mut rand::rng(), NODES_ASKED)].concat()
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    pub fn shard_count(&self) -> u32 {
        self.tokens.shard_count()
    }

    pub fn tokens(&self) -> &TokenMap {
        &self.tokens
    }

    pub fn shard_of(&self, partition: &[u8]) -> ShardId {
        self.tokens.shard_of(partition)
    }

    /// The preferred leader, then its successors. Never empty.
    pub fn replicas(&self, shard: ShardId) -> &[NodeId] {
        let padded = &self.replicas[shard.0 as usize];
        &padded[..padded.iter().take_while(|node| node.0 != 0).count().max(1)]
    }

    /// Every node and its address, in order of id.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = (NodeId, &str)> {
        self.addrs.iter().map(|(&node, addr)| (node, addr.as_str()))
    }

    pub fn addr(&self, node: NodeId) -> Option<&str> {
        let seed = || self.seeds.get((u32::MAX - node.0) as usize);
        self.addrs.get(&node).or_else(seed).map(String::as_str)
    }

    /// The addresses that the user gave. One that no node advertises, such as a load balancer's,
    /// gets an id from the top of the range.
    pub(crate) fn seeds(&self) -> impl Iterator<Item = NodeId> {
        self.seeds.iter().zip(0..).map(|(seed, index)| {
            let advertised = self.nodes().find(|(_, addr)| addr == seed);
            advertised.map_or(NodeId(u32::MAX - index), |(node, _)| node)
        })
    }

    pub(crate) fn is_advertised(&self, node: NodeId) -> bool {
        self.addrs.contains_key(&node)
    }

    fn from_whole(reply: RoutesReply) -> Result<Routes, Malformed> {
        let mut routes = Routes {
            cluster: ClusterId(reply.cluster_id),
            name: None,
            wanted: None,
            version: 0,
            epoch: 0,
            addrs: BTreeMap::new(),
            seeds: Vec::new(),
            tokens: TokenMap::equal(1),
            replicas: Vec::new(),
        };
        routes.update(RoutesReply { delta: false, ..reply })?;
        Ok(routes)
    }

    /// The same caller's routes, under another name. `reply` is whole.
    pub(crate) fn replaced_by(&self, reply: RoutesReply) -> Result<Routes, Malformed> {
        let seeds = self.where_to_ask();
        Ok(Routes { wanted: self.wanted, seeds, ..Routes::from_whole(reply)? })
    }

    /// Takes in a reply to a request that named our version. After an error nothing has changed.
    pub(crate) fn update(&mut self, reply: RoutesReply) -> Result<(), Malformed> {
        if ClusterId(reply.cluster_id) != self.cluster || reply.version <= self.version {
            return Err(Malformed("the routes are stale, or another cluster's"));
        }
        let (count, (triples, rest)) = (reply.shard_count, reply.replicas.as_chunks());
        let kept = if reply.delta { self.replicas.len() } else { 0 };
        let listed = if reply.delta { reply.changed.len() } else { count as usize };
        let is_sound = (triples.len() == listed && rest.is_empty())
            && count as usize <= kept + listed
            && reply.changed.iter().all(|&shard| shard < count);
        if !is_sound {
            return Err(Malformed("the routes do not match their shards"));
        }
        self.tokens = self.tokens_of(&reply)?;
        self.replicas.resize(count as usize, Default::default());
        let shards = if reply.delta { reply.changed } else { (0..count).collect() };
        for (shard, triple) in shards.into_iter().zip(triples) {
            self.replicas[shard as usize] = triple.map(NodeId);
        }
        self.addrs = reply.nodes.into_iter().map(|node| (NodeId(node.id), node.addr)).collect();
        (self.name, self.version, self.epoch) =
            (reply.name.parse().ok(), reply.version, reply.epoch);
        Ok(())
    }

    fn tokens_of(&self, reply: &RoutesReply) -> Result<TokenMap, Malformed> {
        let splits: Vec<_> = reply.first_tokens.iter().copied().map(Token).collect();
        let known = if reply.delta { self.shard_count() } else { reply.equal_shards };
        if reply.shard_count.checked_sub(known) != Some(splits.len() as u32) {
            return Err(Malformed("the routes lack token ranges"));
        }
        if reply.delta { self.tokens.split_at(&splits) } else { TokenMap::new(known, splits) }
    }
}

/// Asks the nodes at `addrs` until one answers, time runs out, or all have refused our credentials or our name,
/// or given routes that we cannot use. An error has the cause, and whether any refused the credentials.
async fn first_to_answer(
    addrs: &[String],
    options: &Options,
) -> Result<(Sighting, Routes), (String, bool)> {
    let (began, [least, most]) = (Instant::now(), RETRY_PAUSES);
    let ask = async |addr: &str| {
        let reply = fetch_past_strangers(addr, options).await?;
        let sighting = Sighting::of(addr, &reply);
        let routes =
            Routes::from_whole(reply).map_err(|Malformed(why)| Status::unimplemented(why))?;
        Ok::<_, Status>((sighting, routes))
    };
    let attempt = |index: usize, failures: u32| async move {
        let first = STAGGER * index as u32;
        sleep(if failures == 0 { first } else { backoff(failures, least, most) }).await;
        (index, failures + 1, ask(&addrs[index]).await)
    };
    let mut attempts: FuturesUnordered<_> = (0..addrs.len()).map(|it| attempt(it, 0)).collect();
    let deadline = began + options.timeout.min(LONGEST_TIMEOUT);
    let (mut cause, mut wrong_name, mut is_unauthenticated) = (None, None, false);
    while let Ok(Some((index, failures, result))) = timeout_at(deadline, attempts.next()).await {
        let why = match result {
            Ok(found) => return Ok(found),
            Err(why) => why,
        };
        let may_change = if matches!(error_from_status(&why), Some(Error::UnknownName { .. })) {
            wrong_name = Some(format!("{}: {}", addrs[index], why.message()));
            // A node may be a moment late with a name that has just been printed.
            began.elapsed() < SECOND_TRY_AFTER
        } else {
            cause = Some(why.message().into());
            is_unauthenticated |= why.code() == Code::Unauthenticated;
            !matches!(why.code(), Code::Unauthenticated | Code::Unimplemented)
        };
        attempts.extend(may_change.then(|| attempt(index, failures)));
    }
    let causes = Vec::from_iter(wrong_name.into_iter().chain(cause));
    let cause =
        if causes.is_empty() { why_silent(&addrs[0]) } else { causes.join("; and elsewhere: ") };
    Err((cause, is_unauthenticated))
}

/// A refusal of the caller's name or credentials speaks for only one address of a host name.
async fn fetch_past_strangers(seed: &str, options: &Options) -> Result<RoutesReply, Status> {
    let refusal = match fetch_twice(seed, options).await {
        Err(why) if why.code() == Code::Unauthenticated => why,
        Err(why) if error_from_status(&why).is_some_and(|it| it.is_about_the_name()) => why,
        answer => return answer,
    };
    let addrs = options.dialer.expand(seed).await;
    if addrs.len() == 1 {
        return Err(refusal);
    }
    let asks = Vec::from_iter(addrs.iter().map(|addr| fetch(addr, options, 0).boxed()));
    select_ok(asks).await.map(|it| it.0).or(Err(refusal))
}

/// Asks for whole routes, and if no answer comes soon, on a second connection too. Fails once both have.
async fn fetch_twice(addr: &str, options: &Options) -> Result<RoutesReply, Status> {
    let mut first = fetch(addr, options, 0).boxed();
    match timeout(SECOND_TRY_AFTER, &mut first).await {
        Ok(answer) => answer,
        Err(_) => Ok(select_ok([first, fetch(addr, options, 0).boxed()]).await?.0),
    }
}

/// Asks one node, once.
pub(crate) async fn fetch(
    addr: &str,
    options: &Options,
    since_version: u64,
) -> Result<RoutesReply, Status> {
    let unreachable = |error: &dyn std::error::Error| Status::unavailable(root_cause(error));
    let call = async {
        let endpoint = options.endpoint(addr).map_err(|error| unreachable(&error))?;
        let channel =
            options.dialer.connect(endpoint).await.map_err(|error| unreachable(&error))?;
        ask(channel, options, since_version).await
    };
    timeout(FETCH_TIMEOUT, call)
        .await
        .unwrap_or_else(|_| Err(Status::unavailable(why_silent(addr))))
}

/// Likewise, on a connection that is open.
pub(crate) async fn fetch_on(
    line: Line,
    options: &Options,
    since_version: u64,
) -> Result<RoutesReply, Status> {
    let answer = timeout(FETCH_TIMEOUT, ask(line, options, since_version)).await;
    answer.unwrap_or_else(|_| Err(Status::unavailable(NO_ANSWER)))
}

async fn ask(
    channel: impl StoreChannel,
    options: &Options,
    since_version: u64,
) -> Result<RoutesReply, Status> {
    let message = RoutesRequest { since_version };
    let request = match options.cluster {
        Some(cluster) => metadata::pinned(message, cluster),
        None => tonic::Request::new(message),
    };
    let mut store = StoreClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let explained = |status: Status| {
        Status::with_metadata(status.code(), explain(&status), status.metadata().clone())
    };
    let reply = store.routes(request).await.map_err(explained)?.into_inner();
    // A node of release 0.3 ignores the name that it is sent.
    match options.dialer.name().is_some() && reply.name.is_empty() {
        true => Err(status_from_error(Error::UnknownName { name: None })),
        false => Ok(reply),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reply(version: u64, changed: Option<&[u32]>, replicas: &[u32]) -> RoutesReply {
        RoutesReply {
            cluster_id: 7,
            version,
            shard_count: 2,
            nodes: Vec::new(),
            delta: changed.is_some(),
            changed: changed.unwrap_or_default().into(),
            replicas: replicas.into(),
            equal_shards: 2,
            first_tokens: Vec::new(),
            name: String::new(),
            epoch: 0,
        }
    }

    #[test]
    fn a_delta_changes_only_its_shards_and_a_bad_one_nothing() {
        let mut routes = Routes::from_whole(reply(1, None, &[1, 2, 3, 2, 3, 1])).unwrap();
        routes.update(reply(3, Some(&[1]), &[4, 5, 0])).unwrap();

        assert!(routes.update(reply(2, Some(&[0]), &[9, 9, 9])).is_err(), "stale");
        assert!(routes.update(reply(4, Some(&[2]), &[9, 9, 9])).is_err(), "no such shard");
        assert!(routes.update(reply(4, None, &[9, 9, 9])).is_err(), "too short");
        let foreign = RoutesReply { cluster_id: 8, ..reply(4, Some(&[0]), &[9, 9, 9]) };
        assert!(routes.update(foreign).is_err());

        assert_eq!(routes.replicas(ShardId(0)), [1, 2, 3].map(NodeId));
        assert_eq!(routes.replicas(ShardId(1)), [4, 5].map(NodeId));
    }

    #[test]
    fn shards_come_with_a_delta_and_may_go_with_whole_routes() {
        let mut routes = Routes::from_whole(reply(1, None, &[1, 2, 3, 2, 3, 1])).unwrap();
        let unranged = RoutesReply { shard_count: 3, ..reply(2, Some(&[2]), &[3, 1, 2]) };
        assert!(routes.update(unranged.clone()).is_err());
        routes
            .update(RoutesReply { first_tokens: vec![Token::of(b"room").0], ..unranged })
            .unwrap();
        assert_eq!(routes.replicas(routes.shard_of(b"room")), [3, 1, 2].map(NodeId));

        let single = RoutesReply { shard_count: 1, equal_shards: 1, ..reply(3, None, &[7, 0, 0]) };
        routes.update(single).unwrap();
        assert_eq!(routes.replicas(routes.shard_of(b"room")), [NodeId(7)]);
    }
}
