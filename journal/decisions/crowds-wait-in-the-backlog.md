# A crowd waits in the backlog

It goes on from [the crowd that kept itself out](../bugs/crowd-of-clients-kept-each-other-out.md).

## The problem

Of 1,000 Go clients that started together beside an idle cluster with no TLS, on two shared cores, 290 to 420 ever wrote, after about 40,000 connections. A node of 512 MiB keeps 128 provisional connections, and each newcomer pushed out the oldest, which was the nearest to done.
Backoff in the clients alone brought that to 456.

## Options

| Option | Verdict |
|---|---|
| Never push out a young connection | Strangers who hold 128 idle ones, and fill the backlog with more, would delay everybody by half a minute. The backlog has no idea of addresses |
| Wait while most connections that leave the pool have shown credentials | A stranger who closes each of its own just in time is never pushed out, and so is never noticed. Counting those as failures makes every health probe one |
| Charge a provisional connection less than 1 MiB | Nobody has shown that a hostile one holds less, and a small node would still be short |
| **A window that grows as connections get through, and a limit on how long the door is held** | Chosen |

The window begins at 32, and each connection that shows credentials frees its place and adds one. Each also earns two [rights of way](../bugs/crowd-of-clients-kept-each-other-out.md), so in an honest crowd the newcomers that it lets in wait for no turn at the handshake.
The door opens if none gets through for a second, or after 3 s and 5 ms for each that has. It then stays open until the rush is over, and the pool chooses by address as before.

**The cost:** strangers can delay new connections by a second at the start of each flood, and a peer's new link waits behind an honest crowd.

## What failed

**The window alone made it worse: 43 of the 1,000 wrote,** in one run on a busy machine. The cause was not traced. The likely one is that starved clients took seconds between their first bytes and their first call,
so the door opened on a backlog full of dials that had been given up. Three changes followed, together, after which all 1,000 wrote:

- A connection gets room of its own as soon as it is known to deserve it, and not at its first call. That is at its first byte on a node that is not secured, and at the end of its handshake if its certificate covers some data.
- The limit on holding the door grows with each that gets through. It was a fixed 3 s.
- The listener yields after each connection, so that one whose bytes are waiting is looked at before the next can push it out.

## Resuming TLS sessions

Not built. A crowd that starts together has no tickets, and a node that restarts has forgotten its keys for them, so neither case that hurts would gain. Most of a handshake's cost turned out to be the curve, which has been changed, although [at first in vain](../bugs/every-handshake-used-p384.md).
A resumed session would also skip the check of its certificate against the files as they are now.

## What is left

`crowd-connects-slowly` stays, for crowds that are far away. Of 500 clients at 400 ms from a node of 128 MiB, 124 got in within 5 s, in one run on a busy machine.
By reading, such a node has 96 under way, so it lets in 240 a second. A client gives up a dial after 2 s, so once the backlog is longer than that, it holds mostly dials that are about to be given up.
Two things would help, and neither was built. A connection that is still in its handshake holds perhaps 200 KiB and not 1 MiB, so several times as many could be under way. And a client whose connection has been accepted by the kernel could wait longer.

**Later,** a handshake lost [a round trip and most of its CPU](../bugs/every-handshake-used-p384.md). All 500 then got in within 5 s in six runs of seven, on two cores of a busy machine, so the issue is still open.
Nearby, 2,000 clients of the Rust library were all answered 1.8 and 2.8 s after they started together. When one of their three nodes was killed and started again, it had all their connections back within 1.0 s, and no call failed. That was one run, at 5,000 writes/s.

## The Go client gave up its place

On `12ceae63` the 1,000 Go clients failed again: 354 to 444 wrote, in three runs on two quiet cores. The one run in which all had written was a narrow escape, or on quicker cores.
A dial costs the Go client over 1 ms of CPU, so the crowd's own dials made every answer take more than 2 s. Each client then hung up and dialled again, to all three replicas. Of 19,000 connections, about 9,000 ended that way.

| Change | Clients that wrote, in each run | Connections |
|---|---|---|
| None | 380, and with a name in the address 560 | 17,000 |
| The first connection to each seed waits for the whole timeout, and others are tried beside it | 982, and with a name 1,000 | 16,000 to 18,000 |
| That, and with three seeds the second try waits 3 s in place of 1 s | 226, 293, 421, 1,000 | 10,000 to 19,000 |
| Only this: a link's dial may wait four times as long as the first routes took | 931, 1,000, 1,000, 1,000 | 13,000 to 16,000 |
| **All three** | 1,000 in four runs of four, in 6.3 to 7.4 s | 9,000 |

The first guess was that a client with no name, which now asks every address, had tipped it over. It does add 2,000 connections, but the crowd failed with a name too. The second row's good figures were probably luck, since the third has the same change.

A dial limit that doubles after each failure was not built, since it would also slow the return from an ordinary cut. The chosen limit is the usual 2 s unless the first routes took over 0.5 s, and it lapses within one timeout.

**The cost:** if a seed refuses for good on a second connection while its first is silent, `Connect` now says so only at its timeout. The other clients were not changed, and no crowd of them was tried on two cores.
The tests are in `clients/go/crowd_test.go`.
