# A new snapshot reused the content of a dead artifact

Found by a tester (a model), with the script `damage_leaves_artifact_in_snapshot`.

**How it showed.** A snapshot with a damaged record was restored, and replaced by a new one. The erasure of that record's
person was `verified`, and an artifact made from it stayed in the new snapshot.

**Cause.** A row was reused if its seqno was current. An item keeps its seqno when it dies.

**Fix.** A row is reused only if it is also alive or dead as the replica's item is. Rows that earlier releases reused go as
in [orphan_stays_in_snapshot](orphan_stays_in_snapshot.md).

**Tests.** `test_a_new_snapshot_reuses_no_content_of_what_has_died_under_the_same_seqno`,
`test_an_erasure_reaches_an_artifact_whose_source_was_damaged`.

**Cost.** None.
