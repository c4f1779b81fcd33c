# Asking to keep a log for ever let a rule trim it

**How it showed.** In Go, `SetMaxAge` with `math.MaxInt64` succeeded, and a rule for the prefix then trimmed the log.

**Cause.** Rounding up to a millisecond overflowed, and the result was clamped to 0, which means "go by the rules". The Rust client's
documentation said that `None` keeps records for ever, though it too is sent as 0.

**Fix.** Go divides first. The documents now say how to keep a log: give it the longest age.

**Test.** `TestTheLongestMaxAgeKeepsALogThatARuleWouldTrim`.

**Cost.** None.
