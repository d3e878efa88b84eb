# No first snapshot is taken in a bucket that needs 0.4 s for each request

Seen by a model, once at each of three delays, on three nodes with MinIO behind a proxy. Open. No fix was tried, and it has no test.

**How it shows.** The snapshot was still `running` after 130 s, and the nodes said in turn that its leader made no progress. An erasure
then completed, in 30 to 50 s. The manual asks for a store that takes under 20 ms for a write.

**Likely cause.** A leader must register and open the archive within 9 s, and that is dozens of requests in a row. The next begins anew.

**Why it was left.** That limit also takes the role from a node whose mount hangs, or that cannot get the key. Counting each step as
progress would let a leader that always fails at a late step keep the role.
