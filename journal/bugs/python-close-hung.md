# The Python client's `close` and `connect` could hang for ever

**How it showed.** On Python 3.11 the test of a call that races with closing hung in one run of eight. With a dead address among the seeds,
55 of 500 connects outlasted their timeout.

**Cause.** Both cancel their tasks and wait for them. Before Python 3.12, `asyncio.wait_for` swallows a cancellation that comes just as its
own task ends, so a task that was dialling ran on.

**Fix.** `Dialer.dial_within` waits with `asyncio.wait`, and closes a connection that arrives too late. The package no longer uses `wait_for`.

**Test.** `clients/python/tests/test_closing.py` closes, or cancels, at each step of a dial.

**Cost.** None.
