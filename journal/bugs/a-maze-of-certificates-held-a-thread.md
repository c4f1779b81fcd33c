# A stranger's maze of certificates held a thread for seconds

**How it showed.** A caller with no credentials sent 150 certificates of its own making. The node took 1.6 s of CPU to refuse them, in one step, while that thread's
connected clients waited. The [limit on handshakes](handshakes-took-a-whole-core.md) then charged that sixteen times over, so each try would keep other new connections waiting for about 25 s.

**Cause.** The search for a path to the authority tries the issuers in every order, up to 200,000 steps, and reads all the certificates again at each. A handshake is charged only after each of its steps.

**Fix.** At most four certificates may follow the caller's own, which allows 65 steps. A node checks its own chain in the same way when it loads it.

**Test.** `a_maze_of_certificates_is_not_searched`, in `security`.

**Cost.** A longer chain is refused. `flotilla cert` makes none with any issuer in it.

## At an address that is dialled

A stranger at a node's address could do the same to whoever dialled it, at every try: 3 s on busy cores. Nodes, the command and the Rust client now hold the node's chain to the same limit.
That refuses no node which can start. Test: `a_maze_at_an_address_that_is_dialled_is_not_searched`.
