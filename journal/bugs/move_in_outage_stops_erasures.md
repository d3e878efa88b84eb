# A move that was tried in an outage of the bundle stopped all erasures

**Found by** a tester (a model) who tried each of the operator's commands while the bundle was away, before any release.

**Cause.** After every stage of a move, the recovery log took no entry of the control log until the tail had that stage.
So a move that failed at once, even one of the snapshots alone, left the mirror useless until the bundle was back. From
seven nodes up that stopped writes too.

**Fix.** Only the beginning and the end of the switch change where a reader looks, so only those must be in the tail.
