//! Which calls and shards are open to a caller, by the [name](flotilla_placement::Lineage) that it sends.
//!
//! A call is judged by the map of the moment when it begins. So when a recovery shuts a name out of any shard, the
//! node ends every connection that has carried data, and callers come back to be judged again. `recover` rescues no
//! shard until every node has that map.
//!
//! A node judges a call before it passes it on, and then makes it under its own name. That must be the present one,
//! since a node that a recovery has given up goes by the users that it last knew, for ever.

use std::sync::Arc;

use flotilla_placement::ClusterMap;
use flotilla_proto::metadata;
use flotilla_security::Pass;
use flotilla_types::{Error, HistoryName, ShardId};
use tonic::metadata::MetadataMap;

use super::Front;

/// A caller's name, if some shards may refuse it, and the map that says which.
#[derive(Clone, Default)]
pub struct CallerName(Option<(Option<HistoryName>, Arc<ClusterMap>)>);

impl CallerName {
    pub fn of(
        headers: &MetadataMap,
        pass: Option<&Pass>,
        map: &Arc<ClusterMap>,
    ) -> Result<CallerName, Error> {
        let name = metadata::name_in(headers.as_ref())?;
        map.lineage().check_known(name)?;
        if pass.is_some_and(|it| it.is_of_a_node() || headers.contains_key(metadata::RELAYED_FOR)) {
            map.lineage().check_node(name)?;
        }
        Ok(CallerName(map.lineage().may_refuse(name).then(|| (name, map.clone()))))
    }

    pub fn may_be_refused(&self) -> bool {
        self.0.is_some()
    }

    pub fn check_shard(&self, shard: ShardId) -> Result<(), Error> {
        self.0.as_ref().map_or(Ok(()), |(name, map)| map.lineage().check_shard(*name, shard))
    }

    /// For a call that reads every shard.
    pub fn check_all_shards(&self) -> Result<(), Error> {
        self.0.as_ref().map_or(Ok(()), |(name, map)| map.lineage().check_all_shards(*name))
    }
}

impl Front {
    /// Refuses a name that this node's history has never had. A node with no cluster refuses calls for that.
    pub fn check_name(&self, headers: &hyper::HeaderMap) -> Result<(), Error> {
        let Some(name) = metadata::name_in(headers)? else { return Ok(()) };
        self.with_membership(|it| it.map.lineage().check_known(Some(name))).unwrap_or(Ok(()))
    }

    /// Refuses a caller with no name if a recovery may have given this node up.
    pub fn check_doubts(&self, headers: &hyper::HeaderMap) -> Result<(), Error> {
        self.control.check_doubts(metadata::name_in(headers)?)
    }

    /// Wakes [`Front::renamed`] whenever the node begins to refuse callers with no name.
    pub async fn watch_doubts(&self) {
        let mut doubts = self.control.doubts();
        while doubts.wait_for(|it| !it.is_empty()).await.is_ok() {
            self.renamed.notify_waiters();
            _ = doubts.wait_for(|it| it.is_empty()).await;
        }
    }

    /// Wakes [`Front::renamed`] whenever a new name shuts the last one out of any shard.
    pub async fn watch_name(&self) {
        let mut membership = self.membership.clone();
        let mut last = None;
        loop {
            if let Some(map) = membership.borrow_and_update().as_ref().map(|it| it.map.clone())
                && let Some(name) = last.replace(map.name())
                && map.lineage().check_all_shards(name).is_err()
            {
                self.renamed.notify_waiters();
            }
            if membership.changed().await.is_err() {
                return;
            }
        }
    }
}
