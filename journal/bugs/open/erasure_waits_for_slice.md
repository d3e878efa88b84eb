# A shard's erasures wait while one tenant's part of it is being saved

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

**A likely fix.** Keep the listing and the place in it between steps, save records before artifacts, and begin again if a file that was
claimed is damaged or thinned meanwhile.

**Test.** `test_an_erasure_completes_while_another_tenants_slice_is_being_saved`, in `tests/known_bugs/test_unbounded_waits.py`.
