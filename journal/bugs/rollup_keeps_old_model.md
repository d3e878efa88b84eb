# A roll-up kept the old model's vector after `reembed --rebuild`

**Found by.** A tester (a model), with the script `rollup_keeps_old_model`.

**How it showed.** No job waited, and a roll-up over a note with no recipe still had a vector from the old model.

**Cause.** The roll-up was built before any `embed` worker had asked, so it did not wait for the note. The note's new vector
queued nothing. A roll-up could also be queued and built before its parent's turn in `reembed`.

**Fix.** A build always waits for a parent whose vector is outdated, as it does for a record. When `reembed --rebuild`
queues a parent's embedding, it queues again the children that have had their turn. Rebuilding the children at each new
vector was not chosen: a `reembed` without `--rebuild` would then rebuild them too.

**Test.** `test_no_roll_up_stays_built_from_a_vector_that_reembed_replaces` in `tests/simulation/jobs/test_lost_jobs.py`.

**Cost.** After `reembed`, such a roll-up is not rebuilt until an `embed` worker has run.
