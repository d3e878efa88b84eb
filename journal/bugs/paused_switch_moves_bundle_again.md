# A leader that was paused in a switch sent the bundle away again after it had come back

**Found by** a model, in the simulation: it paused the leader before each call to a store in `switching` and `clearing`, moved the
bundle back, and thawed it. The lead was that `--abandon` skips the wait for every node that a move back has.

**How it showed.** The leader marked the tail in force as moved. Either the two tails pointed at each other, and no erasure was
acknowledged, or the log went on in the place that had been left, and a restore refused the bundle. With `--abandon` a pause was
enough. Without it the node had to be revoked too. Nothing leaked, and nothing false was signed.

**Cause.** The mark is a conditional write, but its condition came from a read that was made after the pause, or made again after a
conflict. It was the one step of a move that did not ask the log between its read and its write.

**Fix.** The leader marks a tail at once only if its own log has reached that tail and still says `switching`, and the tail is no
older than the switch. Otherwise it asks the log first. A move with `--abandon` now also claims its places, which stops a node
that is still clearing one of them.

**Not chosen.** Asking the log before every try: under a load of erasures the tail would have changed each time. Waiting for every
node in a move with `--abandon`, which must work while one is dead.

**Test.** `test_a_leader_that_was_paused_in_a_switch_leaves_a_bundle_that_has_come_back`. No test shows harm without the claim.

**Cost.** One read of the log in a quiet cluster. At 100 erasures a second, each of six moves of the bundle took about a second or less.
