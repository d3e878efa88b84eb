# A shard's erasures waited while one tenant's part of it was being saved

Found by a tester (a model). It has no script.

**Cause.** One task changes a shard's part of the archive at a time, and a slice is one step however large it is.

**Tried.** Both were run in the simulation on a slice that takes 150 s to save, with an erasure every 10 s.

| What was built | Longest erasure | The snapshot |
| --- | --- | --- |
| Nothing | 152 s | 154 s |
| A step that has run for 4 s is cancelled when an erasure is due | 2 s | Not ready after 550 s |
| A step commits the files that it has written after 2 s, and the next reuses them | 32 s | 279 s |

The first passes the test, and leaves a cluster with steady erasures with no backup. The second fails the test and gives no bound. Each
step lists the slice and reads back all that it reuses, so the steps grow, and the whole takes the square of the size. A daily snapshot
is nearly all reading back, and gains nothing. One that may reuse nothing would never end.

**Not built.** Saving beside the purges. A receipt covers a shard through one position, so the first erasure in the tenant that is being
saved would hold up all later ones again. To sign for that one too would leave its text under a key that no purge has seen.

**Fix.** The worker keeps the listing and its place in it between steps (`snapshots/take/saving.py`), so nothing is listed or read back twice.
Each step commits the files that it wrote, and the purges between steps treat them like any others. Records go first. A step that saves
artifacts also saves their parents and any source that came after the listing, since a purge takes an artifact whose source has no row.
The save begins again, from what it has committed, if the slice's files or views have changed or another node takes over. A first
snapshot then begins that slice from nothing, as it did before.

A step lasts 2 s, plus as long as the pause before it, up to 30 s. That is meant to leave the snapshot half of the time under steady
erasures. It has been run only in the simulation.

**A second cause.** With steps alone, erasures still waited over 120 s. The leader looked for a shard's erasures every 0.1 s, and began
steps every 0.05 s, so one step could follow another with no purge between them. It now looks before each step.

**Cost.** An artifact is read from the replica twice, because the listing does not say which keys are artifacts. Each step that saves
artifacts lists the slice once more, and the first listing is still one step.

**Test.** `tests/simulation/snapshots/test_saving_in_steps.py`. It replaces a test that made `save` itself sleep for 25 hours, which no design with
steps could pass. The new one makes each file slow, erases in the same tenant and in another, and restores the snapshot.
