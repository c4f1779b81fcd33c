# A very long duration crashed a command

**How it showed.** `flotilla init --timeout 500000000000years` panicked, as did other commands.

**The cause.** The timeout overflowed when it was added to the clock. And the parser of durations itself panics on terms that add up to just 2^64 s.

**The fix.** A wait of over 100 years is taken as 100 years. Every duration on the command line goes through one function, which refuses a sum that overflows.
The Rust client, which panicked likewise, has the same limit, and so has a `Pipeline` that is used alone.
In Python, an endless timeout made a large or forwarded call hang, since it could not be rounded for the call's header. It is now limited first.

**The tests.** `bad_input::no_duration_is_long_enough_to_crash_a_command`, `rust_client::the_longest_timeout_works_like_any_other` and the one after it,
and Python's `test_an_endless_timeout_works_for_a_large_call_too`.

**The cost.** None.
