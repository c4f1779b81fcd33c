//! A sample of the improvised runs. `flotilla-sim run` does many more.

use std::io::sink;

use flotilla_known_issue::known_issue;
use flotilla_sim::{Detail, Seed, run_seed, run_seed_with_output};

#[test]
fn no_seed_breaks_a_promise() {
    const THREADS: u64 = 4;
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let seeds = (first..300).step_by(THREADS as usize);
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

/// Any change of timing may make this seed tell another story.
#[test]
#[known_issue("A leader with slow checkpoints can be replaced late", sometimes)]
fn a_leader_with_slow_checkpoints_and_a_distant_follower_is_replaced() {
    run_seed(Seed(731_550_977), Detail::Nothing);
}

/// So may any change of timing here.
#[test]
#[known_issue("A large write on narrow links holds up other writes", sometimes)]
fn a_leader_whose_narrow_link_is_full_of_large_writes_and_whose_disk_flickers_is_replaced() {
    run_seed(Seed(1_437_728_396), Detail::Nothing);
}

#[test]
#[known_issue("A deposed leader on a crawling link can delay the next election", sometimes)]
fn two_sound_voters_elect_a_leader_though_the_last_one_holds_more_behind_a_crawling_link() {
    run_seed(Seed(6_619_342_197), Detail::Nothing);
}

#[test]
#[known_issue("A deposed leader on a crawling link can delay the next election", sometimes)]
fn so_do_two_that_restart_beside_a_follower_that_holds_more_behind_one() {
    run_seed(Seed(980_002_956), Detail::Nothing);
}

#[test]
#[known_issue("Slow disks beside a voter that is half alive delay writes", sometimes)]
fn two_sound_voters_resume_after_a_restart_though_a_distant_one_stands_first() {
    run_seed(Seed(884_411_254), Detail::Nothing);
}

#[test]
#[known_issue("A slow leader that is not replaced holds writes for seconds", sometimes)]
fn a_leader_whose_narrow_link_carries_small_frames_in_time_holds_no_write() {
    run_seed(Seed(1_000_024_419), Detail::Nothing);
}

#[test]
#[known_issue("A slow leader that is not replaced holds writes for seconds", sometimes)]
fn a_leader_whose_reads_are_slow_but_keep_ending_holds_no_write() {
    run_seed(Seed(980_003_744), Detail::Nothing);
}

#[test]
#[known_issue("A large write on narrow links holds up other writes", sometimes)]
fn a_small_write_does_not_wait_for_a_run_of_large_ones_on_the_only_useful_link() {
    run_seed(Seed(1_100_026_466), Detail::Nothing);
}

#[test]
fn a_log_only_leader_hands_over_though_its_followers_acknowledgement_was_lost() {
    run_seed(Seed(1_100_007_866), Detail::Nothing);
}

#[test]
#[known_issue("A deposed leader on a crawling link can delay the next election", sometimes)]
fn two_sound_voters_do_not_wait_for_a_candidate_behind_a_crawling_link() {
    run_seed(Seed(1_100_045_093), Detail::Nothing);
}

#[test]
#[known_issue("A witness on a crawling link can keep out a node that has restarted", sometimes)]
fn a_node_that_restarts_is_admitted_though_a_witness_still_hears_its_old_process() {
    run_seed(Seed(1_100_045_698), Detail::Nothing);
}

#[test]
#[known_issue("A slow leader that is not replaced holds writes for seconds", sometimes)]
fn a_leader_whose_link_carries_little_but_beats_is_replaced() {
    run_seed(Seed(1_100_051_855), Detail::Nothing);
}

#[test]
#[known_issue("A large write on narrow links holds up other writes", sometimes)]
fn writes_resume_beside_a_hung_disk_though_the_only_other_link_is_narrow() {
    run_seed(Seed(1_200_012_794), Detail::Nothing);
}

#[test]
#[known_issue("A leader with slow checkpoints can be replaced late", sometimes)]
fn a_leader_with_slow_checkpoints_and_a_link_that_flaps_is_replaced() {
    run_seed(Seed(1_200_022_906), Detail::Nothing);
}
