# An old binder passed for the latest

**Found by** a reviewer (a model).

**How it showed.** An old copy of a shard's binder was put back, and its primary stopped before it noticed. A restore then undid the deletions since, and
listed no doubt.

**Cause.** Nothing outside the binder said how far it had come.

**Fix.** The binder counts the writes that change its facts or carbons. That count goes into a second object before the reply. A binder that is behind it
has a gap, as a lost one does: a new primary saves the facts again, a give-up warns, and a restore needs the operator's word. An old count is harmless.

| Option | Why not |
| --- | --- |
| Count only deletions | An old binder also lacks first subjects, and from seven nodes up whole writes. |
| Write the count beside the binder, not after it | A crash between the two would look like an old binder. |
| Write two whole binders side by side | It saves the wait, but doubles the bytes, and a new primary would have to fence both. It was not built. |
| Write the count after the reply | The last write before a crash would stay uncovered. |

**Tests.** tests/simulation/bundle/test_old_recovery_manifests.py.

**Cost.** A write that leaves a fact or a carbon waits for one more small write to the bundle. That was not timed.
