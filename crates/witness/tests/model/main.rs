//! Checks the protocol of `docs/disks.md` in every interleaving of a small cluster.
//!
//! `MODEL_TERMS` and `MODEL_POWER_LOSSES` raise the bounds; `--nocapture` shows the state counts
//! and the counterexample found for each missing rule.

mod cluster;
mod protocol;

use protocol::*;
use stateright::{Checker, HasDiscoveries, Model};

fn bounded(fault: Fault, without: Option<Rule>) -> Protocol {
    let bound = |name, default| std::env::var(name).map_or(default, |n| n.parse().expect(name));
    let (terms, power_losses) = (bound("MODEL_TERMS", 2), bound("MODEL_POWER_LOSSES", 1));
    Protocol { fault, without, terms, power_losses }
}

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(6))
}

fn holds_under(fault: Fault) {
    let checker = bounded(fault, None).checker().threads(threads()).spawn_dfs().join();
    println!("{fault:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn honest_power_loss_convicts_nobody() {
    holds_under(Fault::None);
}

#[test]
fn an_empty_disk_loses_no_write() {
    holds_under(Fault::Wipe);
}

#[test]
fn strict_rejoin_makes_any_restore_safe() {
    holds_under(Fault::NoticedRestore);
}

#[test]
fn the_stamp_file_makes_any_restore_safe() {
    holds_under(Fault::SilentRestoreWithStampFile);
}

#[test]
fn a_silent_restore_loses_a_write_only_if_no_reachable_witness_can_expose_it() {
    holds_under(Fault::SilentRestore);
}

#[test]
fn moving_every_directory_convicts_nobody_and_leaves_a_leader_to_elect() {
    holds_under(Fault::MoveAll);
}

#[test]
fn every_rule_is_needed() {
    for (rule, fault, broken) in [
        (Rule::AnEmptyDiskIsANewLife, Fault::Wipe, NO_LOST_WRITE),
        (Rule::StampsNameOnlySyncedBatches, Fault::None, HONEST_DISKS_PASS),
        (Rule::StampsNameTheirBoot, Fault::SilentRestore, WITNESSES_PREVAIL),
        (Rule::TheGateWaitsAtStart, Fault::SilentRestore, NO_LOST_WRITE),
        (Rule::EveryLinkIsChecked, Fault::NoticedRestore, NOT_COUNTED),
        (Rule::AGreetingDropsOlderFrames, Fault::NoticedRestore, NOT_COUNTED),
        (Rule::TheStampFileIsSyncedFirst, Fault::SilentRestoreWithStampFile, NO_LOST_WRITE),
        (Rule::RejoinHearsBothPeers, Fault::NoticedRestore, NO_LOST_WRITE),
        (Rule::RejoinAsksOnceBothAreLinked, Fault::NoticedRestore, NO_LOST_WRITE),
        (Rule::RejoinAdoptsTheirTerm, Fault::NoticedRestore, NO_LOST_WRITE),
        (Rule::RejoinGivesUpItsVote, Fault::NoticedRestore, ONE_LEADER),
        (Rule::RejoinVotesOnlyForTheBestLog, Fault::NoticedRestore, NO_LOST_WRITE),
        (Rule::RejoinSurvivesARestart, Fault::NoticedRestore, NO_LOST_WRITE),
        (Rule::ReportsAreSyncedFirst, Fault::MoveAll, ELECTABLE),
    ] {
        let checker = bounded(fault, Some(rule)).checker().threads(threads());
        let checker =
            checker.finish_when(HasDiscoveries::AnyOf([broken].into())).spawn_bfs().join();
        let path = checker.discovery(broken);
        let path = path.unwrap_or_else(|| panic!("without {rule:?}, it still holds that {broken}"));
        println!("without {rule:?}, not \"{broken}\": {:?}", path.into_actions());
    }
}
