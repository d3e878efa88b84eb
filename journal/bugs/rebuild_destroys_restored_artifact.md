# A rebuild destroyed an artifact that a restore from folders had brought back

**Found by** a tester (a model), with the script `rebuild_destroys_restored_artifact`.

**How it showed.** A roll-up came back from old folders. A rebuild from the snapshot before that restore ended as
`done`, and the roll-up was gone.

**Cause.** The restore adds lineages to a parent under the same seqno. The rebuild compared only seqno and kind, and put
the poorer head back.

**Fix.** It also compares the number, the subjects and the lineage.

**Test.** `test_a_rebuild_from_an_earlier_snapshot_keeps_an_artifact_that_came_back`.

**Cost.** None.
