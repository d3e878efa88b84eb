# A removed node was shut out before it could end its lease

Found by seed 2 of `test_nodes_come_and_go_with_every_promise_kept`, once other fixes had shifted its timing.

**How it showed.** A node stalled during its removal. It stayed a holder of its shards for longer than the test waits.

**Cause.** It was withdrawn five seconds after its revocation, before it had logged `Lapsed`. Only `evict_after_s` of silence then
shows that its key is gone, which is an hour by default.

**Fix.** One attempt failed. `experiments/longer_grace.patch` gives the node 60 s while its log process answers a probe, but in this seed that
is the process which stalls. Untried: take an answer from any of its processes, or let a withdrawn node say only that its key is gone.

It is now bounded by [a lease of two minutes](../key-lease.md).

**Test.** That seed.

**Cost.** None.
