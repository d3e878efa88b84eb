# A node that was revoked while it cleared a place destroyed what had come back

**Found by** a developer (a model), who followed up what [an earlier fix](paused_clearing_empties_place_in_force.md) had left.
A tester (a model) then found the same with a mount that hangs (`hung_delete_empties_place_in_force`), which now holds.

**How it showed.** In the simulation: a leader is paused as it clears the old bundle, and is revoked. The bundle is moved
back. The node thaws and overwrites the head, and with it the keys of every snapshot.

**Cause.** Three steps of the clearing did not ask whether the move was still at that stage: the head, and the two markers.
And nothing stopped a deletion that had begun.

**Fix.** Each step reads or claims, asks the log, and then acts on what it read. In a folder, a file is deleted by a rename
into the writer's own drafts, which the next claim takes away. A move back claims the place before it copies.
Not every server of buckets has conditional deletes. So no move goes [back to a prefix that was cleared](late_delete_empties_bucket.md).

**Wrong guess.** That no store can fence a deletion.

**Tests.** `tests/simulation/snapshots/test_revoked_movers.py`, and `test_a_claim_of_a_folder_stops_an_earlier_writer_that_is_discarding`.

**Cost.** One rename for each file that a move clears.
