# The audit log is local files, filled from the schema

The choices were made by reasoning, and no rival was built.

## The problem

In a trial as a new operator, a drop, a retention rule of 1 s, a mistyped token and a whole backup left no line in any log.

## Where it is kept

| Option | Why not |
|---|---|
| The node's ordinary log, on standard error | A flood of refusals would fill whatever takes that, and nothing could gather it from 300 nodes |
| A log in a partition | It is down exactly when `recover` runs, a restore would bring another cluster's, and every refused stranger would cost three syncs |
| In the command, so that replicas record it as they apply | It has the true outcome. But it adds a user to the bytes of writes, which is a change of format, and says nothing of refusals or admins' calls |
| **Files on the node that took the call, and a command that gathers them** | |

The price is that a line goes with its disk, and that a drop is recorded as allowed and not as done.

## What is said of a call

A line in each handler would miss the next method that somebody adds, as a check of rights in each handler would have. So the connection records every method that the policy gives to admins, and describes the request from its descriptor.
Every value, chunk, map and hash in the protocol is of the type `bytes`, so leaving that type out, but for three names of fields, keeps secrets out of methods that do not exist yet.

The first plan kept only a request's first 64 KiB. A writer could then have hidden a rule behind unknown fields, so the whole is now read, and the result is bounded instead. The library's dynamic decoder was not used, since it has no limit on lists.

Calls outside a user's prefixes are found in seven places, some on the workers. They all ask the pass, so the pass reports them, and no address is known there.

Plain writes cannot drop or set an age, so the path that they take has no hook at all.

## Floods

One ring of lines would let a stranger push out the record of what an admin did, with a few minutes of wrong tokens. So there are three, by who can cause a line. Within each, a caller has an allowance in bytes, and the rest is counted.
That lets a tenant hide one drop among thousands of its own. The count shows that it did. Refusing a drop that cannot be recorded was rejected: a full or hung disk on the node that happens to take the call would then fail writes.
