# Stages of `make test` run side by side

The suite had grown to 20 minutes, one stage after another. A cold run of 1,001 s on 32 cores had spent them so:

| Stage | Seconds | Now |
|---|---:|---|
| Lints, clippy and the fuzzers' check | 79 | In the first step |
| Building the tests | 142 | In the first step |
| The Rust tests | 252 | Alone |
| Building the binary, whose features differ from the tests' | 81 | In the first step |
| The Go, Python and chat suites | 124 | In one step, with the gateway's |
| The fault runs | 306 | Alone |

Cargo locks its directory, so the first step needs three. That costs disk, and a second build of the binary after `make demo`. Testing the binary that the tests' build leaves would have
saved that build altogether, but it has the tests' features, and is not what users run.

The client suites mostly wait, and could hide behind the Rust tests. But those fill every core, and both kinds time what they see. On a machine with a load of 95, the Go, Python and chat suites
passed together, and the gateway's found [a real fault](gateway.md#what-went-wrong). The gain of the whole has not been timed.
