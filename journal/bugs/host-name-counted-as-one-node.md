# A host name with several addresses counted as one node

**Found by** an independent test.

**How it showed.** Through one name with a stale record, a client wrote to another cluster, and `purge --wait` succeeded on a node that had been recovered by mistake. `init` founded a second cluster while two of a seed's three addresses were down, and a new disk joined a history that had been given up.

**Cause.** Wherever addresses were compared, the strings were, and each reached whichever of its addresses answered first.

**Fix.** Each language has one function, `expand`, which gives all the addresses of a seed. Clients and commands compare them all, and ask them all if one refuses the name or the credentials. A joining node asks up to eight of each seed's, and goes on by address for that attempt. `init` needs an answer from each. Nothing keeps the addresses, so later dials look the name up again.

**Other ways, and wrong guesses.** Requiring every address would stop `init` at `localhost`, whose IPv6 address usually refuses. So one family of addresses is enough unless the other has more, and a name that a node advertises stands for that node alone. Expanding once at the start would have kept a long command at addresses that pods had left.

**Tests.** `a_host_name_stands_for_all_of_its_addresses`, `init_waits_for_every_address_of_a_seed_and_a_new_node_compares_them`, and a test of a name with two clusters in Go and in Python.

**Cost.** A client with no name opens a connection to every address as it connects, and waits up to a second for silent ones. `init` waits for a stale record until it is removed.
