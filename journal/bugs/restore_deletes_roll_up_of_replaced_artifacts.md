# A restore deleted a roll-up whose parent artifacts had been replaced

Found by a tester (a model), in the fix that makes [deletions outlast a loss](../facts.md).

**How it showed.** After a snapshot, a roll-up's parents were deleted and posted again, or were posted from other records before their
former ones were deleted. A restore deleted the roll-up, and posting the parents again did not bring it back.

**Cause.** The bundle had the deletions, and nothing of the posts. So the restored shard saw a history that had never been.

**Fix.** A post over an artifact with children saves a fact too. A shard that lacks the post marks its older version as superseded.
Where that version would be deleted, it is left *vacant*: it loses its content and stays a parent, as one that is set aside
does. A child with only vacant parents is vacated too, since its text came from what was deleted.

A flag on the deleted stub was rejected, since the door, previews and leases all take a stub for gone. The mark takes a seqno that
the post has skipped. A new one would have hidden the post itself from a restore that has the lost folders.

**Test.** tests/simulation/lineage/test_replaced_parents.py.

**Cost.** Such a post waits for the bundle, and gets 503 while that is away. If an erasure reaches the superseded version and
leaves it no parent, only [a nameless outline stays](rollup_goes_with_erased_former_parent.md) for its children.

**Beside it.** The reply to an artifact's deletion did not wait for the facts of the roll-ups that went with it. A restore then served
those until a worker asked for their builds. It now waits for them too.
