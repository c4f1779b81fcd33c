# Every TLS handshake still used P-384, and an extra round trip

**Symptom.** 2,000 clients that started together, each with three connections and a certificate, took 17 s to connect from one thread of the generator. A thousand took 2.3 s or more from four cores.

**How it was found.** A profile of the rush had two thirds of the front end's time in P-384 arithmetic, although [an earlier change](../decisions/thrifty-clients.md) had put X25519 first, and the changelog said so.
The clients' profile had both curves, which is the mark of a `HelloRetryRequest`.

**Cause.** A rustls 0.23.49 server does not go by its own list's order, or by the client's. It ranks the groups that both know, and P-384 ranks above X25519 and P-256. So it threw away the key that the client had sent, and asked for one on P-384.
That applied to any client that lists P-384, which is nearly every library. The test only checked the order of our list, and never a handshake.

**Fix.** A node's usual settings leave P-384 out. If a client then has no group in common with them, the same hello is given to settings that have it, so such a client keeps working.
`the_key_exchange_is_the_one_that_the_client_begins_with_and_p384_only_if_it_has_no_other` asks a real client what was agreed, and whether it had to try twice.

**Figures,** once each, on a shared machine, with nodes of two cores and four for the generator: the last of 2,000 lean clients was answered after 1.2 s, and the last of 2,000 clients of the Rust library after 2.8 s.

**Not changed.** The gateway's own HTTPS port has rustls's defaults. A client that dials a node of release 0.3 is still asked for P-384.
