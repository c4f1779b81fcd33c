# A link between nodes outlived its certificate

**How it showed.** A client's connection ended with its certificate, but a link stayed up, with a node's full rights, for as long as it carried beats.

**Cause.** The dates were checked only in the handshake.

**Fix.** Each end notes how long the other's certificate has left, and ends the session at a random moment in the last hundredth of that. The next dial
is judged by the files as they are then. The time is kept on the monotonic clock, so a step of the wall clock cuts no open link.

**What failed.** Ending links at the expiry itself. Certificates that are made together end together, so every link went down at once although they had been
renewed, and all 300 shards of a test cluster held elections.

**Test.** `link::tests::a_link_ends_with_its_certificate_whoever_dialled`.

**Cost.** Each link is dialled once more for each certificate, or a few times more if that is not renewed before the last hundredth. A cluster whose certificates are not renewed now loses its links when they expire, where it
used to lose only new connections.
