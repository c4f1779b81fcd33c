//! The users that the cluster keeps in its map.
//!
//! A node goes by the users of the newest map that it has, from before it takes its first call. So checking a call
//! never needs the directory. Maps spread from neighbour to neighbour, which is too slow for a revocation, so the node
//! that takes a change then tells every other node at once, and reports those that did not confirm it.

pub(crate) mod rules;

use std::sync::Arc;
use std::time::Duration;

use flotilla_proto::v1::user_change::Action;
use flotilla_proto::v1::{self, NodeBehind};
use flotilla_security::{Pass, Role, Security};
use flotilla_types::User;
use prost::Message;
use tonic::Status;

use crate::control::Shared;
use crate::dial::{Client, call_every_node};
use crate::wire::change::Kind;
use crate::{LocalNode, controller, spread, wire};

/// For a node to fetch a map, and sync it.
const PATIENCE: Duration = Duration::from_secs(2);
const MOST_FILE_USERS_LISTED: usize = 1000;

/// Anyone could add an admin to a cluster that trusts everyone, and would keep it once that was secured.
fn security<L>(node: &Shared<L>) -> Result<&Arc<Security>, Status> {
    let refusal = "the cluster is not secured, so it has no users. Start its nodes with --certs";
    node.settings.security.as_ref().ok_or_else(|| Status::failed_precondition(refusal))
}

pub(crate) async fn change<L: LocalNode>(
    node: &Shared<L>,
    mut request: v1::ChangeUsersRequest,
    caller: Option<&Pass>,
) -> Result<v1::ChangeUsersReply, Status> {
    let file = security(node)?.file();
    // A full list must fit, and is longer in a request than in the map.
    if request.encoded_len() > 2 * rules::MOST_BYTES {
        return Err(Status::invalid_argument("there are too many changes, or they are too long"));
    }
    let in_file = |change: &v1::UserChange| file.users.get_key_value(&change.user.as_ref()?.name);
    if request.is_import {
        let is_admin = |it: &_| in_file(it).is_some_and(|(_, user)| user.role == Role::Admin);
        request.changes.retain(|it| it.action() != Action::Add || !is_admin(it));
    }
    if request.changes.iter().any(|it| caller.is_some_and(|pass| shuts_out(it, &pass.user))) {
        let refusal = "an admin cannot take away its own role. Have another admin do it";
        return Err(Status::failed_precondition(refusal));
    }
    let names_in_file = request.changes.iter().filter_map(in_file).map(|it| it.0.clone()).collect();
    let change = wire::UsersChange { request: Some(request), names_in_file };
    let map_version = controller::submit(node, Kind::Users(change)).await?;
    Ok(v1::ChangeUsersReply { map_version, nodes_behind: tell_every_node(node).await })
}

/// That could leave no admin at all, and the caller would never hear which nodes lack the change.
fn shuts_out(change: &v1::UserChange, admin: &str) -> bool {
    let Some(user) = change.user.as_ref().filter(|it| it.name == admin) else { return false };
    match change.action() {
        Action::Revoke => user.token_sha256.is_empty(),
        Action::Set => user.rights.as_ref().is_some_and(|it| it.role() != v1::rights::Role::Admin),
        Action::Add | Action::Unspecified => false,
    }
}

pub(crate) async fn list<L>(node: &Shared<L>) -> Result<v1::ListUsersReply, Status> {
    let file = security(node)?.file();
    spread::fetch_latest(node).await;
    let users = node.member().map.users().clone();
    let is_in_force = |name| !users.by_name.contains_key(name) && !file.revoked.contains(name);
    let mut of_file = file.users.iter().filter(|(name, _)| is_in_force(*name));
    let without_tokens = |(name, user): (&String, &User)| v1::User {
        token_sha256: Vec::new(),
        ..v1::User::of(name, Some(user))
    };
    Ok(v1::ListUsersReply {
        users: users.by_name.iter().map(|(name, user)| v1::User::of(name, user.as_ref())).collect(),
        file_users: of_file.by_ref().take(MOST_FILE_USERS_LISTED).map(without_tokens).collect(),
        file_users_left_out: of_file.count() as u32,
        nodes_behind: tell_every_node(node).await,
    })
}

/// Of this node's users. Returns the nodes that have not stored them.
async fn tell_every_node<L>(node: &Shared<L>) -> Vec<NodeBehind> {
    let (map, addr) = (node.member().map, node.settings.advertise.clone());
    let version = map.users().version;
    if version == 0 {
        return Vec::new();
    }
    let news = wire::UsersNews { version, addr };
    let tell = |mut peer: Client, news| async move { peer.take_users(news).await };
    let answers = call_every_node(&node.settings.dialer, &map, PATIENCE, news, tell).await;
    let behind =
        answers.into_iter().filter(|it| !it.1.as_ref().is_ok_and(|it| it.version >= version));
    behind.map(|(seat, _)| NodeBehind { id: seat.id.0, addr: seat.addr.clone() }).collect()
}

/// Returns the version of the users that are on this node's disk, which are in force too.
pub(crate) async fn take<L>(node: &Shared<L>, news: &wire::UsersNews) -> Result<u64, Status> {
    if node.member().map.users().version < news.version {
        spread::fetch(node, &news.addr).await?;
    }
    Ok(node.member().map.users().version)
}
