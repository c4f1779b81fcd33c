//! Every short history of one stream, from whichever format it was made in to the newest.
//!
//! The shard is real, and the gateway is a model of `gateway/src/stream/expiry.rs` and `settle.rs`.

use flotilla_types::{Error, Mutation};

use crate::replica::*;
use crate::streams::{DATE, Room, TTL, alive, asks_whether_it_is_over, config, has, key, send_in};

const LENGTH: u32 = 5;

#[derive(Clone, Copy, Debug)]
enum Step {
    /// By another client.
    Append,
    /// The date passes, and the shard's time does not.
    Outage,
    /// For a little over half the lifetime.
    Wait,
    Upgrade,
    /// By a command whose own clock is slow, so it takes the stream for running while `alive` is there.
    Settle,
    /// A gateway is asked to free the name for a new stream.
    Put,
}

const STEPS: [Step; 6] =
    [Step::Append, Step::Outage, Step::Wait, Step::Upgrade, Step::Settle, Step::Put];

/// Returns the records that were acknowledged after the stream's end, and all that are left at last.
fn run(mut format: u32, is_dated: bool, steps: &[Step]) -> (Vec<u64>, Vec<u64>) {
    let (room, mut late): (&mut Room, _) = (&mut Replica::in_memory(), Vec::new());
    let terms = if is_dated { config("null", DATE, false) } else { config("100", "null", false) };
    send_in(format, room, &[terms, alive(), append(1)]).unwrap();
    for step in steps {
        let is_alive = has(room, "alive");
        let is_over = !is_alive || is_dated && room.wall() > START + TTL;
        match step {
            Step::Append => {
                let outcome = send_in(format, room, &[append(1)]);
                assert!(outcome.is_ok() || is_over, "a running stream refused a record");
                late.extend(outcome.ok().filter(|_| is_over).map(|effects| effects[0].version));
            }
            Step::Outage => room.clock_error_ms += 200_000,
            Step::Wait => _ = room.wait(TTL * 6 / 10),
            Step::Upgrade => format = 7.min(format + 1),
            Step::Settle if format > 5 && is_alive => {
                send_in(format, room, &[Mutation::Delete { key: key("bare") }]).unwrap();
            }
            Step::Put if format > 5 && is_over && has(room, "config") => {
                let answer = is_alive.then(|| asks_whether_it_is_over(format, room));
                let is_all_its_own =
                    matches!(answer, Some(Err(Error::GuardFailed { guard: 1, .. })));
                if is_all_its_own || room.positions().is_empty() {
                    let drops =
                        [Mutation::DropKeys { prefix: key("") }, Mutation::DropLog { log: LOG }];
                    send_in(format, room, &drops).unwrap();
                }
            }
            Step::Settle | Step::Put => {}
        }
    }
    room.wait(TTL * 2);
    (late, room.positions())
}

#[test]
fn no_record_that_came_after_a_streams_end_goes_with_it_and_format_7_leaves_no_doubt() {
    for number in 0..STEPS.len().pow(LENGTH) {
        let steps =
            Vec::from_iter((0..LENGTH).map(|at| STEPS[number / STEPS.len().pow(at) % STEPS.len()]));
        for (format, is_dated) in [5, 6, 7].into_iter().flat_map(|it| [(it, true), (it, false)]) {
            let (late, left) = run(format, is_dated, &steps);
            let is_right = if format == 7 { left == late } else { left.ends_with(&late) };
            assert!(is_right, "made in {format}, dated: {is_dated}, {steps:?}: {left:?}, {late:?}");
        }
    }
}
