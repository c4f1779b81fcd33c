# A very long duration crashed a command

**How it showed.** `flotilla init --timeout 500000000000years` panicked, as did other commands.

**The cause.** The timeout overflowed when it was added to the clock. And the parser of durations itself panics on terms that add up to just 2^64 s.

**The fix.** A wait of over 100 years is taken as 100 years. Every duration on the command line goes through one function, which refuses a sum that overflows.
The Rust client, which panicked likewise, has the same limit.

**The tests.** `bad_input::no_duration_is_long_enough_to_crash_a_command` and `rust_client::the_longest_timeout_works_like_any_other`.

**The cost.** None.
