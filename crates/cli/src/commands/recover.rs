//! `flotilla recover`: gives up on lost replicas, so that their shards can serve again.

use std::fmt::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use flotilla_control::{Gap, Recovery, Rescue, UNCONFIRMED};
use flotilla_types::{Epoch, NodeId, ShardId};
use serde_json::{Value, json};

use super::unapplied::{Files, Saved};
use crate::ClientOptions;
use crate::exit::Failure;

/// More shards than this are only counted. `--json` lists them all.
const LISTED_SHARDS: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Ids of nodes that are gone for good. Every other node must answer, though its disk may be empty, old or damaged
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    lost: Vec<u32>,

    /// The disks are a set of snapshots. Refuse unless each shard has every write from before the first
    #[arg(long)]
    snapshots: bool,

    /// The disks have gone back in time, so every shard refuses clients that lack the new name. --snapshots implies it
    #[arg(long)]
    went_back: bool,

    #[command(flatten)]
    consent: Consent,
}

/// What `promote` takes too.
#[derive(clap::Args)]
pub(super) struct Consent {
    /// Only say what would be done, and what may be lost
    #[arg(long, conflicts_with = "accept_data_loss")]
    dry_run: bool,

    /// Do it. Acknowledged writes may be lost
    #[arg(long)]
    accept_data_loss: bool,

    /// Also let these shards begin empty, from before a move, or from a standby that is behind or in doubt. Any other such shard stops the run
    #[arg(long, value_name = "SHARD,...", value_delimiter = ',')]
    accept_loss_of: Vec<u32>,

    /// Also rescue a shard whose later entries another node holds, but has failed to hand over within
    /// the timeout. The writes in them are lost
    #[arg(long)]
    abandon_later_entries: bool,

    /// Go on though a lost node's machine is on. Its data must be destroyed, so that it can never start again
    #[arg(long)]
    disks_are_gone: bool,

    /// Where to save writes that a surviving disk holds, but that cannot be applied
    #[arg(long, value_name = "DIR", default_value = ".")]
    save_to: PathBuf,

    /// Begin this epoch or a later one. If the nodes were restored from copies that are older than an
    /// earlier recovery, one above the epoch that that one printed keeps positions rising
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    epoch: u16,

    #[command(flatten)]
    pub client: ClientOptions,
}

impl Consent {
    pub fn check(&self, command: &str) -> Result<(), Failure> {
        let advice = format!(
            "{command} can lose acknowledged writes: pass --dry-run, and then --accept-data-loss"
        );
        (self.dry_run || self.accept_data_loss).then_some(()).ok_or(Failure::Usage(advice))
    }
}

pub async fn run(Args { lost, snapshots, went_back, consent }: Args) -> anyhow::Result<()> {
    consent.check("recover")?;
    let lost = lost.into_iter().map(NodeId).collect();
    let mut recovery = Recovery::plan(&consent.client.dialer(), &consent.client.addr, lost).await?;
    recovery.gaps.must_be_whole = snapshots;
    recovery.has_gone_back = went_back || snapshots;
    carry_out(recovery, consent).await
}

/// Or in a dry run only describes it.
pub(super) async fn carry_out(mut recovery: Recovery, args: Consent) -> anyhow::Result<()> {
    let old_name = recovery.address().name;
    recovery.may_abandon_loans = args.abandon_later_entries;
    recovery.gaps.named = args.accept_loss_of.into_iter().map(ShardId).collect();
    recovery.are_disks_gone = args.disks_are_gone;
    match recovery.check_switched_off() {
        Err(refusal) if args.dry_run => say!("the real run will be refused: {refusal}"),
        verdict => verdict?,
    }
    recovery.find_gaps().await?;
    warn_of_far_copies(&recovery);
    match recovery.gaps.check_named() {
        Err(refusal) if args.dry_run => say!("the real run will be refused: {refusal}"),
        verdict => verdict?,
    }
    let finalizes_upgrade = recovery.finalizes_upgrade();
    if finalizes_upgrade {
        say!(
            "a recovery gives the cluster a name, so it also finalizes the upgrade, and release 0.3 can no longer be \
             used. Run `flotilla upgrade --finalize` afterwards, for its other steps. To keep the way back instead, give \
             every node release 0.3 and use its `recover`"
        );
    }
    let files = Arc::new(Files::new(args.save_to));
    recovery.keeper = Some(files.clone());
    let epoch = match args.accept_data_loss {
        true => recovery.carry_out(Epoch(args.epoch), args.client.timeout).await.map(Some),
        false => Ok(None),
    };
    // The next run will say nothing of the shards that this one has brought back.
    if epoch.is_err() && recovery.has_begun() && !recovery.rescues.is_empty() {
        eprint!(
            "The run did not finish, but may have done any of this:\n{}",
            describe(&recovery, &files.saved())?
        );
    }
    if epoch.is_err() && recovery.address().name != old_name {
        say!("The cluster already has a new name, which `flotilla status` prints.");
    }
    let (epoch, address) = (epoch?, recovery.address());
    let outcome = match epoch {
        Some(epoch) => {
            if recovery.rescues_directory() {
                say!("{UNCONFIRMED}");
            }
            format!(
                "new versions and positions are in epoch {epoch}\n\
                 give every client this address: {address}\nDone."
            )
        }
        None => "This was a dry run: nothing has changed.".into(),
    };
    let resumed =
        recovery.excused.iter().map(|(shard, nodes)| json!({ "shard": shard, "nodes": nodes }));
    let gaps = recovery.gaps.found.iter().map(|(shard, gap)| {
        let why = match gap {
            Gap::Empty => "empty",
            Gap::BeforeMove => "before-a-move",
            Gap::Unproved => "unproved",
            Gap::Behind => "behind",
        };
        json!({ "shard": shard, "why": why })
    });
    let value = json!({
        "cluster": recovery.cluster().to_string(),
        "name": address.name.map(|name| name.to_string()),
        "address": address.to_string(),
        "finalizes_upgrade": finalizes_upgrade,
        "dry_run": args.dry_run,
        "epoch": epoch,
        "removed": recovery.lost,
        "promoted_racks": recovery.promoted,
        "rescued": recovery.rescues.iter().map(to_json).collect::<Vec<_>>(),
        "gaps": gaps.collect::<Vec<_>>(),
        "resumed": resumed.collect::<Vec<_>>(),
        "unapplied": files.saved(),
        "unreadable": recovery.unreadable,
    });
    let print = if args.dry_run { ClientOptions::print } else { ClientOptions::print_done };
    print(&args.client, &value, describe(&recovery, &files.saved())? + &outcome)
}

/// `recover` may go on from standbys too, and promotes them if it is told that all of home is lost.
fn warn_of_far_copies(recovery: &Recovery) {
    let is_far = |it: &Rescue| it.survivor.is_some() && recovery.gaps.is_far(it.node);
    if recovery.promoted.is_empty() && !recovery.rescues.iter().any(is_far) {
        return;
    }
    let since = match recovery.alone_for {
        Some(time) => {
            let time = humantime::format_duration(Duration::from_secs(time.as_secs() + 1));
            format!("The standby region may lack the writes of up to the last {time}")
        }
        None => {
            "A far node has not been told that all its copies are current since it started, so the loss may be of any length"
                .into()
        }
    };
    say!(
        "{since}. A shard that goes on from there loses every write that was acknowledged at home and had not arrived. A \
         home region that is only cut off goes on acknowledging writes, and those are lost too, so stop it or its clients first"
    );
}

fn to_json(&Rescue { shard, node, survivor }: &Rescue) -> Value {
    json!({
        "shard": if shard == ShardId::DIRECTORY { json!("directory") } else { json!(shard) },
        "node": node,
        "empty": survivor.is_none(),
        "last_term": survivor.map(|end| end.last_term),
        "last_index": survivor.map(|end| end.last_index),
        "quarantined": survivor.map(|it| it.quarantined),
        "diverged": survivor.map(|it| it.diverged),
        "passed_over": survivor.and_then(|it| it.passed_over),
    })
}

fn describe(recovery: &Recovery, saved: &[Saved]) -> Result<String, std::fmt::Error> {
    let mut text = format!("this is cluster {}\n", recovery.cluster());
    for node in &recovery.lost {
        writeln!(
            text,
            "node {node} is removed from the cluster, and its disk is of no more use to it"
        )?;
    }
    if !recovery.promoted.is_empty() {
        writeln!(
            text,
            "no node is left at home, so the standby region ({}) becomes the cluster. That then has no standby \
             region, and its racks have no ranks",
            Vec::from_iter(recovery.promoted.iter().map(String::as_str)).join(",")
        )?;
    }
    let (directory, shards): (Vec<&Rescue>, Vec<_>) =
        recovery.rescues.iter().partition(|rescue| rescue.shard == ShardId::DIRECTORY);
    for Rescue { node, .. } in directory {
        writeln!(
            text,
            "the directory carries on at node {node}, from the newest map that any node has. No rule \
             for maximum ages is in force then, until you confirm them"
        )?;
    }
    if recovery.may_lose_users() {
        writeln!(
            text,
            "the cluster's users are those of the newest map that is left. A revocation that none of these disks \
             has is undone, so check `flotilla user list`"
        )?;
    }
    for Rescue { shard, node, survivor } in shards.iter().take(LISTED_SHARDS) {
        match survivor {
            Some(end) => writeln!(
                text,
                "shard {shard} carries on from node {node}: writes after entry {} of term {} are lost, if any",
                end.last_index, end.last_term
            )?,
            None => writeln!(text, "shard {shard} has no replica left: ALL its data is lost")?,
        }
    }
    if shards.len() > LISTED_SHARDS {
        writeln!(text, "and {} more, which --json lists", shards.len() - LISTED_SHARDS)?;
    }
    for (shard, nodes) in recovery.excused.iter().take(LISTED_SHARDS) {
        writeln!(
            text,
            "shard {shard} resumes with the replicas that are left, as node {} stops waiting for the \
             others: writes are lost only if one of these disks is an old copy",
            nodes[0]
        )?;
    }
    if recovery.excused.len() > LISTED_SHARDS {
        writeln!(text, "and {} more, which --json lists", recovery.excused.len() - LISTED_SHARDS)?;
    }
    describe_doubts(recovery, &mut text)?;
    for Saved { shard, node, writes, first_index, last_index, file, .. } in saved {
        writeln!(
            text,
            "shard {shard} cannot apply {writes} writes that node {node} holds, in entries {first_index} \
             to {last_index}: they are saved in {file}"
        )?;
    }
    for (shard, (node, why)) in &recovery.unsaved {
        writeln!(
            text,
            "shard {shard} has later entries on node {node} that were not all saved: {why}"
        )?;
    }
    let emptied = shards.iter().filter(|rescue| rescue.survivor.is_none()).count();
    let survived = shards.len() - emptied + recovery.excused.len();
    writeln!(
        text,
        "in all, {survived} shards may lose their latest writes, and {emptied} lose everything"
    )?;
    let renamed = recovery.renamed_shards().iter().filter(|&&it| it != ShardId::DIRECTORY).count();
    writeln!(
        text,
        "the cluster gets a new name, and {renamed} shards refuse clients that lack it"
    )?;
    Ok(text)
}

/// What the operator may want to copy away first.
fn describe_doubts(recovery: &Recovery, text: &mut String) -> std::fmt::Result {
    let proviso = if recovery.may_abandon_loans { " and can be fetched" } else { "" };
    for Rescue { shard, survivor, .. } in &recovery.rescues {
        match recovery.gaps.found.get(shard) {
            Some(Gap::BeforeMove) => writeln!(
                text,
                "shard {shard} has only a copy from before it moved, as far as the disks and the map show: every write since that move is lost"
            )?,
            Some(Gap::Unproved) => writeln!(
                text,
                "shard {shard} has sound snapshots of too few of its disks: writes from before the first may be lost"
            )?,
            Some(Gap::Behind) => writeln!(
                text,
                "shard {shard} has only its standby, which was behind or moving, or is on a disk that is damaged, old or unconfirmed: it may lack more than the latest writes"
            )?,
            Some(Gap::Empty) | None => {}
        }
        if survivor.is_some_and(|it| it.diverged) {
            writeln!(
                text,
                "shard {shard} has only a copy that the scrub found to differ: some of its data is wrong"
            )?;
        }
        if let Some(other) = recovery.lenders[shard].last().map(|it| it.node) {
            writeln!(
                text,
                "shard {shard} has a later log on node {other}, which is damaged or lacks committed \
                 entries: what only that one holds is kept if it follows on{proviso}, and is otherwise only saved in a file"
            )?;
        } else if let Some(other) = survivor.and_then(|it| it.passed_over) {
            writeln!(
                text,
                "shard {shard} has a later log on node {other}, which is damaged or lacks committed \
                 entries: what only that one holds is lost to the shard. The writes that it has yet to apply are saved in a file"
            )?;
        }
    }
    let survivors = recovery.rescues.iter().filter_map(|rescue| rescue.survivor);
    let quarantined = survivors.filter(|it| it.quarantined).count();
    if quarantined > 0 {
        writeln!(
            text,
            "{quarantined} of these replicas are on disks that are old or damaged. If such a node served \
             clients before it was found out, a replica that is passed over may hold other writes, \
             which are lost"
        )?;
    }
    for node in recovery.unreadable.iter().filter(|_| !recovery.rescues.is_empty()) {
        writeln!(
            text,
            "node {node} has files that could not be read: they are not used, and stay in its set-aside/. Any \
             later writes that can be read in them are saved in a file"
        )?;
    }
    Ok(())
}
