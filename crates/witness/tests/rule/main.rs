//! An exhaustive model of the rule that an unproved start counts only once both peers have confirmed
//! and fenced it. It shares no code with the product, which `tests/model` runs.
//!
//! Three voters agree on one log entry, over two terms. Any message may be lost, and a leader may
//! count two followers before its own sync. Processes are killed, and machines lose power. Images
//! are taken at any moment, and are later booted in place of the machine, put under the running
//! machine as a volume, or booted as a clone beside the original. It fails if two different values
//! are acknowledged. An image may also be from before the group grew, or moved to that machine. Or it is
//! the original of a moved disk, which its stamp still proves, and the other voters may be replaced. The model has
//! no reads, log-only voters or emptied disks, and a conviction only refuses the link.

mod search;
mod state;
mod steps;

use flotilla_known_issue::known_issue;

use crate::state::Variant::{self, *};
use crate::state::{Seat, World};

const ONE_IMAGE: World = World {
    variant: AsBuilt,
    images: &[0],
    seat_in_images: Seat::OneOfThree,
    clones: true,
    replacements: 0,
    restarts: 0,
    excuses_no_copy: false,
};
const TWO_MACHINES: World = World { images: &[0, 1], clones: false, ..ONE_IMAGE };

fn assert_holds(world: World) {
    let (states, loss) = world.search();
    println!("{states} states");
    assert!(loss.is_none(), "a write is lost: {loss:#?}");
    assert!(states > 100_000, "only {states} states were reached");
}

fn assert_breaks(variant: Variant, restarts: u8) {
    assert!(World { variant, restarts, ..ONE_IMAGE }.search().1.is_some(), "{variant:?} holds");
}

#[test]
fn no_write_is_lost_to_one_rollback_or_clone() {
    assert_holds(ONE_IMAGE);
}

#[test]
fn no_write_is_lost_to_one_rollback_and_a_further_restart() {
    assert_holds(World { clones: false, restarts: 1, ..ONE_IMAGE });
}

#[test]
#[ignore = "takes a minute and 700 MB: make long-checks"]
fn no_write_is_lost_to_one_rollback_or_clone_and_a_further_restart() {
    assert_holds(World { restarts: 1, ..ONE_IMAGE });
}

#[test]
fn no_write_is_lost_when_one_machine_is_rolled_back_twice() {
    assert_holds(World { images: &[0, 0], ..TWO_MACHINES });
}

#[test]
fn two_machines_that_are_rolled_back_lose_a_write_only_once_no_disk_holds_it() {
    assert_holds(World { excuses_no_copy: true, ..TWO_MACHINES });
    assert!(TWO_MACHINES.search().1.is_some());
}

#[test]
fn an_image_from_before_a_move_or_growth_loses_a_write_only_if_no_witness_is_needed() {
    for (seat_in_images, variant) in
        [(Seat::Spare, TrustsAVoterThatASnapshotMakes), (Seat::OnlyVoter, ConfirmsAnOnlyVoter)]
    {
        let world = World { seat_in_images, clones: false, restarts: 1, ..ONE_IMAGE };
        assert_holds(world);
        assert!(World { variant, ..world }.search().1.is_some(), "{variant:?} holds");
    }
}

#[test]
fn the_original_of_a_moved_disk_loses_a_write_only_if_later_members_lack_its_fence() {
    let world = World { clones: false, replacements: 2, ..ONE_IMAGE };
    assert_holds(world);
    assert!(World { variant: AFenceStaysWithItsWitnesses, ..world }.search().1.is_some());
}

#[test]
fn trusting_every_start_loses_a_write() {
    assert_breaks(TrustsEveryStart, 0);
}

#[test]
fn confirming_a_clone_without_a_fence_loses_a_write() {
    assert_breaks(NoFence, 0);
}

#[test]
fn a_stamp_that_trails_the_acknowledgement_loses_a_write() {
    assert_breaks(StampTrailsTheAcknowledgement, 0);
}

#[test]
fn a_stamp_that_is_valid_before_confirmation_loses_a_write() {
    assert_breaks(StampIsValidBeforeConfirmation, 1);
}

#[test]
fn trusting_a_clean_stop_that_the_peers_witnessed_loses_a_write() {
    assert_breaks(TrustsAWitnessedCleanStop, 1);
}

#[test]
fn a_machine_that_is_reverted_with_its_memory_loses_a_write() {
    assert_breaks(RevertedWithItsMemory, 0);
}

#[test]
#[known_issue("reverted-with-memory", fails_with = "a write is lost")]
fn no_write_is_lost_when_a_machine_is_reverted_with_its_memory() {
    assert_holds(World { variant: RevertedWithItsMemory, ..ONE_IMAGE });
}

#[test]
#[known_issue("two-disks-forget", fails_with = "a write is lost")]
fn no_write_is_lost_unnoticed_when_two_machines_are_rolled_back() {
    assert_holds(TWO_MACHINES);
}

/// A vouch has the start trusted.
#[test]
#[known_issue("false-vouch", fails_with = "a write is lost")]
fn no_write_is_lost_when_an_image_is_vouched_for() {
    assert_holds(World { variant: TrustsEveryStart, ..ONE_IMAGE });
}
