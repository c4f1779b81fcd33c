# The Rust client failed a guard that held, and could panic for all its callers

**How it showed.** `put_if` with `Condition::Exists` gave `GuardFailed` for a key that existed. A batch of 200 KB with a `DropLog` in it
panicked the client's task, and every later call of every clone failed. So did one whose request id was not a UUIDv7.

**Cause.** The client exports the types that the shards use, which can say more than the protocol. Such a guard was sent as an impossible
version, and such a mutation with no kind. The client decodes a call again to probe for it or to send it alone, and expected that to work.

**Fix.** `Pipeline::submit` refuses as `Invalid` whatever `Request::check_sendable` does.

**Tests.** Those in `crates/cli/tests/cluster/rust_client.rs`.

**Cost.** None.
