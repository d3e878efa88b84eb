# A writer that claimed its part after a move put plain files into the old folder

Found by reading, after schedule 759 of the simulation had failed in a way that is near it.

**The schedule.** With `encrypt=false`, a save that was under way wrote into the place that a move had just cleared. That was the fake's
doing: it has a folder's name, and let a late write land as a bucket does. A move waits for the writers of a bucket, and shuts those of
a folder out by a claim. So a place now heeds claims once a schedule has asked to move out of it, even if that move fails. Until then it is as hostile as it was.

**The bug.** The last claim wins. A worker that was held up between its look at the pulse and its claim took the part back from the
move, and wrote text where no later verification looks.

**Fix.** After its claim, a worker with plain files reads the log to its end, and gives up if the place is no longer in force. A move
claims only once the log says so. Waiting for every node instead would bring back the move that a dead node held up.

**Test.** `test_a_writer_that_claims_its_part_after_the_move_puts_nothing_into_the_old_folder`.

**Cost.** With `encrypt=false`, one round to the control log for each step that changes the snapshots.
