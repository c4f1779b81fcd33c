//! Each group's lag and members, for the metrics page.
//!
//! A group whose workers have all died is served by no node, and its lag matters most. So the nodes that hold the
//! list of groups read them all, for as long as there are any.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use flotilla_client::Client;
use flotilla_proto::v1;
use flotilla_types::feed::GROUPS_PREFIX;
use flotilla_types::{Error, FormatVersion};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::store::{self, GROUPS_READ_AT_ONCE, Store};
use crate::api::Front;

const WITH_GROUPS: Duration = Duration::from_secs(5);
const WITH_NONE: Duration = Duration::from_secs(120);
/// However many members join.
const LEAST_PAUSE: Duration = Duration::from_millis(500);

/// Any beyond these, in order of name, are left out.
const MOST_GROUPS: usize = 50_000;

#[derive(Clone, Copy)]
struct Group {
    lag: Duration,
    members: usize,
    as_of: Instant,
}

/// By name.
type Groups = BTreeMap<String, Group>;

impl Group {
    /// `None` if its shard could not be read.
    fn of(listed: &v1::Group) -> Option<Group> {
        let (lag, members) = (Duration::from_millis(listed.lag_ms), listed.members.len());
        listed.definition.is_some().then(|| Group { lag, members, as_of: Instant::now() })
    }

    fn grown(self) -> Group {
        Group { lag: self.lag + self.as_of.elapsed(), as_of: Instant::now(), ..self }
    }
}

#[derive(Default)]
pub struct GroupMetrics {
    groups: Mutex<Groups>,
    may_have_changed: Notify,
}

impl GroupMetrics {
    pub fn look_again(&self) {
        self.may_have_changed.notify_one();
    }

    /// In seconds.
    pub fn lags(&self) -> Vec<(String, u64)> {
        self.each(|group| group.lag.as_secs())
    }

    pub fn members(&self) -> Vec<(String, u64)> {
        self.each(|group| group.members as u64)
    }

    fn each(&self, value: impl Fn(&Group) -> u64) -> Vec<(String, u64)> {
        self.groups.lock().iter().map(|(name, group)| (name.clone(), value(group))).collect()
    }
}

/// The metrics page, without the groups whose partitions its reader may not see. All readers share one page.
pub fn for_reader(page: &[u8], may_see: impl Fn(&[u8]) -> bool) -> Vec<u8> {
    let group_in = |line| {
        let labels = str::from_utf8(line).ok().filter(|it| it.starts_with("flotilla_group_"))?;
        labels.split_once("group=\"")?.1.split('"').next()
    };
    let lines = page.split_inclusive(|&byte| byte == b'\n');
    let lines = lines.filter(|it| group_in(it).is_none_or(|it| may_see(&store::partition_of(it))));
    Vec::from_iter(lines).concat()
}

pub async fn keep_up_to_date(front: Arc<Front>) {
    let (metrics, mut client) = (&front.metrics.groups, None);
    let tend = async {
        loop {
            let pause = match look(&front, &mut client).await {
                Ok(Looked::AtAnEmptyList) => WITH_NONE,
                _ => WITH_GROUPS,
            };
            // Its connections are kept only while they are of use.
            client.take_if(|_| metrics.groups.lock().is_empty());
            sleep(LEAST_PAUSE).await;
            _ = timeout(pause, metrics.may_have_changed.notified()).await;
        }
    };
    front.closing.run_until_cancelled(tend).await;
}

enum Looked {
    AtAnEmptyList,
    AtGroups,
    /// This node does not hold the list.
    Nowhere,
}

async fn look(front: &Front, kept: &mut Option<Arc<Client>>) -> Result<Looked, Error> {
    let (membership, shown) = (front.membership()?, &front.metrics.groups.groups);
    let (map, us) = (&membership.map, membership.node);
    let shard = map.tokens().shard_of(GROUPS_PREFIX.as_bytes());
    if map.format() < FormatVersion::V7 || map.possible_voters(shard).all(|it| it != us) {
        shown.lock().clear();
        return Ok(Looked::Nowhere);
    }
    let client = kept.insert(front.own_client.get(&membership).await?);
    let (mut groups, mut looked) = (Groups::new(), Looked::AtAnEmptyList);
    let take = |it: v1::Group| {
        // Members cannot save while their group's shard is down, so its lag grows.
        let last = || shown.lock().get(&it.name).copied().map(Group::grown);
        let group = Group::of(&it).or_else(last);
        groups.extend(group.map(|group| (it.name, group)));
        looked = Looked::AtGroups;
        if groups.len() < MOST_GROUPS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    };
    let listed = store::list(client, |_| true, take).await;
    if listed.is_err() {
        // It may be this node that is cut off, so it says nothing of a group that it cannot read.
        let names = Vec::from_iter(shown.lock().keys().cloned());
        let read = |name: String| Store::new(client.clone(), &name).describe();
        let mut reads = stream::iter(names).map(read).buffer_unordered(GROUPS_READ_AT_ONCE);
        groups.clear();
        while let Some(read) = reads.next().await {
            groups.extend(
                read.ok().flatten().and_then(|it| Some((it.name.clone(), Group::of(&it)?))),
            );
        }
    }
    *shown.lock() = groups;
    listed.map(|_| looked)
}
