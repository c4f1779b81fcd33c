//! Runs the production rules of `docs/internals/old-disks.md` in every interleaving of a small cluster.
//!
//! `MODEL_TERMS` and `MODEL_POWER_LOSSES` raise the bounds; `--nocapture` shows the state counts
//! and the counterexample found for each missing rule.

mod clones;
mod cluster;
mod links;
mod protocol;

use std::fmt::Debug;
use std::hash::Hash;

use clones::*;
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

/// What the checker needs of a model, to search it on several threads and print what it finds.
trait Searchable:
    Model<State: Clone + Debug + Eq + Hash + Send + Sync, Action: Clone + Debug + PartialEq>
    + Copy
    + Debug
    + Send
    + Sync
    + 'static
{
}

impl Searchable for Protocol {}
impl Searchable for Clones {}

fn assert_holds(model: impl Searchable) {
    let checker = model.checker().threads(threads()).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_breaks(model: impl Searchable, property: &'static str) {
    let checker = model.checker().threads(threads());
    let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_dfs().join();
    let path = checker.discovery(property);
    let path = path.unwrap_or_else(|| panic!("in {model:?}, it still holds that {property}"));
    println!("in {model:?}, not \"{property}\": {:?}", path.into_actions());
}

fn holds_under(fault: Fault) {
    assert_holds(bounded(fault, None));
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
        (Rule::AnEmptyDiskIsANewIncarnation, Fault::Wipe, NO_LOST_WRITE),
        (Rule::StampsNameOnlySyncedBatches, Fault::None, HONEST_DISKS_PASS),
        (Rule::StampsNameTheirBoot, Fault::SilentRestore, WITNESSES_PREVAIL),
        (Rule::TheGateWaitsAtStart, Fault::SilentRestore, NO_LOST_WRITE),
        (Rule::EveryLinkIsChecked, Fault::NoticedRestore, NOT_COUNTED),
        (Rule::WitnessesRelayStamps, Fault::SilentRestore, NO_LOST_WRITE),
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
        assert_breaks(bounded(fault, Some(rule)), broken);
    }
}

const CLONES: Clones = Clones { without: None, connections: 3, rounds: 2 };

#[test]
fn witnesses_that_answer_each_other_deal_with_only_one_copy_of_a_node() {
    assert_holds(CLONES);
}

#[test]
fn every_rule_against_clones_is_needed() {
    for (rule, broken) in [
        (CloneRule::AWitnessObjectsToASecondProcess, ONE_COPY),
        (CloneRule::ASilentProcessMustPassAgain, ONE_COPY),
        (CloneRule::StampsAreRelayed, PROMISES_ARE_KEPT),
    ] {
        assert_breaks(Clones { without: Some(rule), ..CLONES }, broken);
    }
}
