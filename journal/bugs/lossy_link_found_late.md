# A node on a lossy link was found slow late

**Found by** `test_round_slow_nodes.py`, when a change to the start shifted its timing.

**How it showed.** With a fifth of its packets lost, the first node was found slow after 4.3 s, and after 5.6 s in another seed. Erasures
took 0.4 s until its roles had passed on, which missed the limit of five seconds.

**Cause.** Each round of the verdict asks two peers to take the same test, over the very link that is in doubt. The node's own tests took
0.4 to 0.6 s, and one request to the peers took 2.6 s in retransmissions. We first suspected the longer start, but the tests began on time.

**Fix.** Once the link has stood out against the peers, later rounds wait one second for them, and then use their previous result. To
skip them altogether would let one lucky test of theirs blame a node for a loss that all share.

**Left.** The first round still waits. In one seed of twelve, the last slow erasure came at 5.1 s.
