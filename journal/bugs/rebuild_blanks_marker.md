# A rebuild blanked a deletion's marker

Found by schedule 712 of `./dev soak` at d31fac02.

**How it showed.** A shard's replicas differed for good on whether a marker had its id and revision.

**Cause.** A snapshot keeps an old marker blank, under the same seqno. If the marker had no subjects, a rebuild took the blank for the same version, and stored it over the whole one. No comparison of seqnos could then mend a replica.

**Fix.** A rebuild loads no deleted item.

**Test.** `test_a_rebuild_leaves_a_marker_whole_that_its_snapshot_has_blank`. The schedule passes with this change alone.

**Cost.** None.
