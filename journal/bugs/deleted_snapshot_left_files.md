# A snapshot that was deleted while it ran left files

Found by the simulation of commit 9481f4a, and by a model's reading after that. There is no script.

**How it showed.** Verification found files in an emptied archive. In a second schedule the files stayed, and the archive
never closed.

**Cause.** The archive began to close while a step of the deleted snapshot was under way. And a shard was thinned only when
the list of snapshots had changed, which one that came and went within a turn did not do.

**Fix.** It closes once every shard has been thinned, and the count of snapshots taken is compared too.

**Tests.** `test_the_last_step_of_a_deleted_snapshot_is_no_leftover`,
`test_a_snapshot_that_comes_and_goes_within_one_turn_of_a_shard_is_removed`.

**Cost.** None.
