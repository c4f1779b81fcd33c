//! Each group's lag and members, for the metrics page.
//!
//! A group whose workers have all died is served by no node, and its lag matters most. So the nodes that hold the
//! list of groups read them all, for as long as there are any.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use flotilla_client::Client;
use flotilla_types::feed::GROUPS_PREFIX;
use flotilla_types::{Error, FormatVersion};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::store;
use crate::api::Front;

const WITH_GROUPS: Duration = Duration::from_secs(5);
const WITH_NONE: Duration = Duration::from_secs(120);
/// However many members join.
const LEAST_PAUSE: Duration = Duration::from_millis(500);

/// Any beyond these, in order of name, are left out.
const MOST_GROUPS: usize = 50_000;

struct Group {
    name: String,
    lag_ms: u64,
    members: usize,
}

#[derive(Default)]
pub struct GroupMetrics {
    /// With when they were read.
    groups: Mutex<Option<(Instant, Vec<Group>)>>,
    may_have_changed: Notify,
}

impl GroupMetrics {
    pub fn look_again(&self) {
        self.may_have_changed.notify_one();
    }

    /// In seconds. While they cannot be read, they grow.
    pub fn lags(&self) -> Vec<(String, u64)> {
        self.each(|group, age| {
            (Duration::from_millis(group.lag_ms) + age.saturating_sub(WITH_GROUPS)).as_secs()
        })
    }

    pub fn members(&self) -> Vec<(String, u64)> {
        self.each(|group, _| group.members as u64)
    }

    fn each(&self, value: impl Fn(&Group, Duration) -> u64) -> Vec<(String, u64)> {
        let Some((read_at, groups)) = &*self.groups.lock() else { return Vec::new() };
        groups.iter().map(|it| (it.name.clone(), value(it, read_at.elapsed()))).collect()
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
            let pause = if metrics.groups.lock().is_some() { WITH_GROUPS } else { WITH_NONE };
            _ = timeout(pause, metrics.may_have_changed.notified()).await;
            if let Ok(groups) = read(&front, &mut client).await {
                // Its connections are kept only while they are of use.
                client.take_if(|_| groups.is_empty());
                *metrics.groups.lock() = (!groups.is_empty()).then(|| (Instant::now(), groups));
            }
            sleep(LEAST_PAUSE).await;
        }
    };
    front.closing.run_until_cancelled(tend).await;
}

async fn read(front: &Front, kept: &mut Option<Arc<Client>>) -> Result<Vec<Group>, Error> {
    let membership = front.membership()?;
    let (map, us) = (&membership.map, membership.node);
    let shard = map.tokens().shard_of(GROUPS_PREFIX.as_bytes());
    if map.format() < FormatVersion::V7 || map.possible_voters(shard).all(|it| it != us) {
        return Ok(Vec::new());
    }
    let client = kept.insert(front.own_client.get(&membership).await?);
    let mut groups = Vec::new();
    let take = |it: flotilla_proto::v1::Group| {
        groups.push(Group { name: it.name, lag_ms: it.lag_ms, members: it.members.len() });
        if groups.len() < MOST_GROUPS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    };
    _ = store::list(client, |_| true, take).await?;
    Ok(groups)
}
