//! Whether a leader may take a write, by its members' disks and clocks.

use flotilla_shard::{Command, FAR_AHEAD, Shard};
use flotilla_types::{Error, FormatVersion, Limit, ShardId, limits};

use crate::format::frame::Heartbeat;
use crate::raft_types::membership::Member;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;
use crate::replica::ration::Ration;
use crate::replica::time::WallBounds;

/// What the members' clocks and disks mean for the writes that a shard takes in one turn.
#[derive(Clone, Copy)]
pub struct Conditions {
    pub wall: WallBounds,
    is_short: bool,
    /// Of the writes that have been admitted, and are not in the log yet.
    pub batched_bytes: usize,
}

impl Conditions {
    #[inline]
    pub fn of(group: Group, env: &Env) -> Conditions {
        // The directory is small, and it takes a write there to add the nodes that bring more room.
        let is_short = group.shard != ShardId::DIRECTORY && !has_disk_room(group, env);
        Conditions { wall: WallBounds::of(group, env), is_short, batched_bytes: 0 }
    }

    /// Charges the turn's ration, if the shard is on one.
    #[inline]
    pub fn admit(
        self,
        group: Group,
        command: &Command,
        state: &Shard,
        env: &Env,
        out: &mut Outbox,
    ) -> Result<(), Error> {
        let Conditions { wall, is_short, batched_bytes } = self;
        let is_rationed = is_short && has_spent_half_of_reserve(group, env);
        // The mark of a maximum age is never garbage.
        let needs_room = !command.only_frees_space() || (is_rationed && command.sets_max_age());
        // A group's workers may be what frees space. But the ration is kept for their deletes.
        let is_spared = || !is_rationed && command.keeps_a_group();
        let rationed_bytes = out.spent.rationed_bytes + Ration::cost_of(command);
        // While dates that the shard has forgotten pass again, this one may be far ahead.
        let usable = || state.usable_id_date(Some(wall.latest));
        if command.restores() && !env.is_in_force(FormatVersion::V7) {
            Err(Error::Invalid("a restore's steps need a finalized upgrade to format 7".into()))
        } else if command.compares_numbers() && !env.is_in_force(FormatVersion::V7) {
            Err(Error::Invalid("a guard on a number needs a finalized upgrade to format 7".into()))
        } else if !has_log_room(group, command, batched_bytes, env, out) {
            Err(Error::Overloaded(Limit::Storage))
        } else if needs_room && is_short && !is_spared() {
            Err(judged_by_majority(group, Error::DiskFull, env))
        } else if is_rationed && rationed_bytes > env.ration_bytes {
            Err(Error::Overloaded(Limit::Storage))
        } else if wall.is_ahead_by(group, limits::REQUEST_ID_LEAD, command, env)
            && command.id().is_some_and(|id| id.time() != usable())
        {
            let refusal = Error::Misdated { is_expired: false, usable: usable() };
            Err(judged_by_majority(group, refusal, env))
        } else if env.ahead_id_bytes >= env.config.ahead_id_bytes
            && wall.is_ahead_by(group, FAR_AHEAD, command, env)
        {
            Err(Error::Overloaded(Limit::Storage))
        } else {
            if is_rationed {
                out.spent.rationed_bytes = rationed_bytes;
            }
            Ok(())
        }
    }
}

/// Whether the nodes that a write needs can log it. Large writes are refused first, and at the stop each shard keeps
/// a [trickle](crate::replica::trickle). So none of those nodes becomes congested, which would stop all its shards.
#[inline]
fn has_log_room(
    group: Group,
    command: &Command,
    batched_bytes: usize,
    env: &Env,
    out: &mut Outbox,
) -> bool {
    // No heartbeat need have told of these yet.
    let on_the_way = || command.len() + batched_bytes + group.consensus.entries().unapplied_bytes();
    let fits = |it: &Heartbeat| {
        // A quarter more than is left before the stop. What lies beyond that is the trickle's.
        let percent = 100_usize.saturating_sub(it.pressure.into()) * 5 / 4;
        !it.health.congested
            && it.pressure < 100
            && (!it.health.keeps_room
                || on_the_way() <= env.config.checkpoint_bytes / 100 * percent)
    };
    holds_where_needed(group, env, fits)
        || holds_where_needed(group, env, |it| !it.health.congested)
            && out.trickle.take(group.shard, command)
}

/// Whether it `holds` of this node, and of each voter in reach that the others cannot commit without.
#[inline]
fn holds_where_needed(group: Group, env: &Env, holds: impl Fn(&Heartbeat) -> bool) -> bool {
    let stands_in = |member: &Member| {
        member.id == group.id
            || env.heartbeat_of(member).is_some_and(|it| holds(it) && !it.health.disk_stalled)
    };
    let mut voters = group.others().filter(|it| it.votes());
    holds(&env.heartbeat)
        && (group.membership.has_quorum(stands_in)
            || voters.all(|it| env.heartbeat_of(it).is_none_or(&holds)))
}

/// For a refusal that rests on the voters' disks or clocks. A leader may have just lost sight
/// of them, and be about to stand down.
pub fn judged_by_majority(group: Group, error: Error, env: &Env) -> Error {
    if group.reaches_quorum(env) { error } else { Error::NoQuorum }
}

/// Whether a majority, and this node for the moment, can store more.
///
/// Until the shard is full, a voter that is below the reserve is fed until it is critically full, and so
/// also while it stands in for one that is down.
pub fn has_disk_room(group: Group, env: &Env) -> bool {
    let can_store = |member: &Member| env.health_of(member).is_some_and(|it| !it.disk_critical);
    !env.health.disk_critical && !is_full(group, env) && group.membership.has_quorum(can_store)
}

/// Whether a majority is known to be below the reserve, so that no leader would take a put.
pub fn is_full(group: Group, env: &Env) -> bool {
    let may_have_room = |member: &Member| env.health_of(member).is_none_or(|it| !it.disk_low);
    !group.membership.has_quorum(may_have_room)
}

/// Of a shard that lacks room. All its members are then sent what it accepts, however full.
pub fn has_spent_half_of_reserve(group: Group, env: &Env) -> bool {
    let has_spent = |member: &Member| env.health_of(member).is_some_and(|it| it.disk_very_low);
    group.membership.members.iter().any(|it| has_spent(it) && !env.peers.is_far(it.id.node))
}
