//! A sample of the improvised runs. `flotilla-sim run` does many more.

use std::io::sink;
use std::ops::Range;

use flotilla_known_issue::known_issue;
use flotilla_sim::{
    CROWDED_SEEDS, Detail, FEEDING_SEEDS, FIRST_EDITING_SEED, FIRST_SEED_WITH_LOOPS, MOVING_SEEDS,
    REDATING_SEEDS, SEEDS_WITH_PIECES, SEEDS_WITH_REGIONS, Seed, UPGRADING_SEEDS, run_seed,
    run_seed_with_output,
};

#[test]
fn no_seed_breaks_a_promise() {
    run_seeds(0..300);
}

#[test]
fn no_seed_breaks_a_promise_before_or_while_an_upgrade_is_finalized() {
    run_seeds(UPGRADING_SEEDS.start..UPGRADING_SEEDS.start + 100);
}

#[test]
fn no_seed_breaks_a_promise_beside_a_standby_region() {
    run_seeds(SEEDS_WITH_REGIONS.start..SEEDS_WITH_REGIONS.start + 100);
}

#[test]
fn no_seed_breaks_a_promise_when_a_node_goes_back_to_the_original_of_its_disk() {
    run_seeds(MOVING_SEEDS.start..MOVING_SEEDS.start + 40);
}

/// `make quick` runs this one.
#[test]
fn a_few_seeds_of_each_family_break_no_promise() {
    let families = [
        CROWDED_SEEDS,
        FEEDING_SEEDS,
        MOVING_SEEDS,
        REDATING_SEEDS,
        SEEDS_WITH_PIECES,
        SEEDS_WITH_REGIONS,
        UPGRADING_SEEDS,
    ];
    let firsts = families.map(|it| it.start).into_iter();
    std::thread::scope(|scope| {
        for first in firsts.chain([0, FIRST_EDITING_SEED, FIRST_SEED_WITH_LOOPS]) {
            scope.spawn(move || run_seeds(first + 300..first + 312));
        }
    });
}

fn run_seeds(seeds: Range<u64>) {
    const THREADS: usize = 4;
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let seeds = seeds.clone().skip(first).step_by(THREADS);
            scope.spawn(|| seeds.for_each(|seed| _ = run_seed(Seed(seed), Detail::Nothing)));
        }
    });
}

#[test]
fn a_seed_replays_exactly_whether_or_not_it_is_traced() {
    for seed in (1000..1020).map(Seed) {
        let traced = std::thread::spawn(move || run_seed_with_output(seed, Detail::Story, sink()));
        assert_eq!(run_seed(seed, Detail::Nothing), traced.join().unwrap(), "{seed:?}");
    }
}

#[test]
fn seeds_that_once_stalled_break_no_promise() {
    for seed in [
        1_437_728_396,
        980_002_956,
        884_411_254,
        1_000_024_419,
        980_003_744,
        1_100_045_093,
        1_100_051_855,
        1_200_012_794,
        1_200_022_906,
        731_550_977,
        4_000_021_006_880,
        4_000_013_010_573,
        4_000_003_001_123,
        4_000_009_002_129,
        4_000_030_120_507,
        4_000_030_116_021,
        4_000_051_002_445,
        4_000_034_732_489,
    ] {
        run_seed(Seed(seed), Detail::Nothing);
    }
}

// Any change of timing may make a marked seed tell another story. So a pass does not show that its issue
// is fixed. A longer stall, or any other broken promise, still fails.

#[test]
#[known_issue("large-write-blocks", stalls_up_to = 15, sometimes)]
fn writes_resume_though_a_needed_leader_is_sent_more_large_values_than_its_link_carries() {
    run_seed(Seed(1_100_026_466), Detail::Nothing);
}

#[test]
#[known_issue("large-write-blocks", stalls_up_to = 8, sometimes)]
fn writes_resume_behind_a_value_whose_pieces_crawl_from_the_leader() {
    for seed in [4_000_050_931_365, 4_000_050_007_674] {
        run_seed(Seed(seed), Detail::Nothing);
    }
}

#[test]
#[known_issue("slow-leader-kept", stalls_up_to = 15, sometimes)]
fn writes_resume_though_a_leader_in_a_joint_step_is_heard_promptly_by_one_voter_alone() {
    run_seed(Seed(4_000_170_931_286), Detail::Nothing);
}

#[test]
#[known_issue("unexplained-delays", stalls_up_to = 30, sometimes)]
fn writes_resume_beside_links_that_narrow_under_large_values() {
    for seed in [4_000_050_720_279, 4_000_050_710_429] {
        run_seed(Seed(seed), Detail::Nothing);
    }
}

#[test]
fn writes_resume_though_one_follower_gives_up_on_a_distant_leader_as_the_other_returns_to_it() {
    run_seed(Seed(4_000_014_003_210), Detail::Nothing);
}

#[test]
fn two_sound_voters_elect_a_leader_though_the_last_one_holds_more_behind_a_crawling_link() {
    run_seed(Seed(6_619_342_197), Detail::Nothing);
}

#[test]
fn two_sound_voters_elect_a_leader_though_the_third_keeps_asking_over_a_crawling_link() {
    run_seed(Seed(4_000_005_010_366), Detail::Nothing);
}

#[test]
fn two_sound_voters_elect_a_leader_as_a_cut_heals_though_the_third_asked_first_over_a_crawling_link()
 {
    run_seed(Seed(4_000_030_120_254), Detail::Nothing);
}

#[test]
fn writes_resume_though_the_leader_is_cut_off_just_as_it_commits_the_third_voter() {
    run_seed(Seed(4_000_030_138_046), Detail::Nothing);
}

#[test]
fn two_sound_voters_elect_a_leader_though_the_third_keeps_asking_and_hears_no_answer() {
    run_seed(Seed(4_000_040_026_135), Detail::Nothing);
}

#[test]
fn writes_resume_though_one_link_is_narrow_and_the_other_two_nodes_are_far_apart() {
    run_seed(Seed(86_202_414), Detail::Nothing);
    run_seed(Seed(590_400_686), Detail::Nothing);
}

#[test]
fn a_node_that_is_vouched_for_while_its_disk_hangs_may_start_again_unproved() {
    run_seed(Seed(4_000_032_002_195), Detail::Nothing);
}

#[test]
fn no_second_disk_is_lost_while_an_idle_shard_still_has_a_replica_in_quarantine() {
    run_seed(Seed(4_000_036_400_351), Detail::Nothing);
}

#[test]
fn a_leader_whose_reads_are_slow_but_keep_ending_holds_no_write() {
    run_seed(Seed(3_000_002_202_963), Detail::Nothing);
}

#[test]
fn a_log_only_leader_hands_over_though_its_followers_acknowledgement_was_lost() {
    run_seed(Seed(1_100_007_866), Detail::Nothing);
}

#[test]
fn a_node_that_restarts_is_admitted_though_a_witness_still_hears_its_old_process() {
    run_seed(Seed(1_100_045_698), Detail::Nothing);
}

#[test]
fn a_rebooted_replica_resumes_once_vouched_for_beside_an_emptied_peer_that_its_shard_is_leaving() {
    run_seed(Seed(3_000_002_219_430), Detail::Nothing);
}

#[test]
#[known_issue("unexplained-delays", stalls_up_to = 10, sometimes)]
fn writes_resume_after_a_power_loss_beside_a_crowd_of_subscribers() {
    run_seed(Seed(4_000_034_062_193), Detail::Nothing);
}

#[test]
fn a_leaving_node_is_not_removed_while_it_has_the_only_copy_of_a_rescued_shard() {
    run_seed(Seed(4_000_050_710_115), Detail::Nothing);
}

#[test]
fn a_node_that_was_paused_just_as_it_had_won_two_elections_deposes_no_leader() {
    run_seed(Seed(4_000_034_062_440), Detail::Nothing);
}

#[test]
#[known_issue("fast-clock-slows-writes", fails_with = "not back on the fast path", sometimes)]
fn shards_return_to_the_fast_path_beside_a_wrong_clock() {
    run_seed(Seed(4_000_016_931_450), Detail::Nothing);
}
