# What a release is

There was none. A user built from a checkout, copied a unit by hand, and could not `go get` the client.

| Question | Options | Chosen |
|---|---|---|
| How self-contained | Static with musl, static with glibc, or linked to the system's glibc | The last. musl has other string functions and another resolver, so no figure and no test of slow names would carry over. A static glibc still loads the system's name modules. The console and the workloads are inside the binary |
| Making the package | `cargo-deb`, debhelper, or `dpkg-deb` on a tree | `dpkg-deb`, with `dpkg-shlibdeps` for the dependencies. The archive is the same tree, and nothing more is compiled |
| A later package | Restart the node, as Debian's helpers do by default, or leave it | Leave it. A tool that upgrades all machines at once would stop every shard. A purge keeps the data, which may be the last copy |
| The Go module's path | Keep it, and `replace` it with a git URL; a public host's name; or a reserved name | `flotilla.example/flotilla.git/clients/go`. A `replace` does not reach the users of a library. The project has no public home, and somebody else could take any that we named. The `.git` tells Go to ask git, which `insteadOf` sends to the user's own copy |
| The commit in `--version` | A build script in a low crate, or in the binary's own | The binary's own, which hands it down. A new commit then rebuilds one package |
| A total outage | `sum(up) == 0`, or no node that reports a replica | The second. The first is silent when discovery lists no target, and when all nodes run on empty disks |

`make check-release` boots a fresh Debian in a container, since unpacking the package would test neither its scripts nor the unit's sandbox.

At `0d5c96e7`, in a fresh clone, `make release` took 55 minutes of CPU, and left an archive of 16 MB and a package of 11 MB. The check passed: `chat` at 2,000 writes/s had no error,
wrong answer or missed record, on three nodes from the archive and on one secured node under the unit. The wheel and the fetched Go client each wrote and followed 100 messages.
The completions for zsh and fish are installed, but were not run.
