# A node that came back was revoked again

**Found by** a developer (a model), once, in the logs of a fault run (K36). It has no script.

**How it showed.** A node returned after its revocation, wiped itself and rejoined. A moment later it was revoked again, and
restarted once more. In the simulation that happened in 5 of 6 returns from a power cut, and in none of 18 from a kill or a freeze.

**Cause.** The leader forgets a node's absence when it applies `Rejoin`. But a round of heartbeats waits up to a second for a
machine that is silent. It then took the other voters' answers, which were older than the `Rejoin`, and those brought the absence back.

**Fix.** For the 3 s after a `Rejoin`, no voter's word makes that node away. No new absence could count that soon, so this hides
none. Dropping only the round under way would have left a voter that has yet to apply the entry.

**Test.** `test_a_node_that_returns_is_not_revoked_again_for_the_same_absence`. Four of its eight timings fail without the fix.

**Cost.** None.
