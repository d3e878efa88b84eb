# An artifact without its source stayed in a snapshot

Found by a tester (a model), with the script `orphan_stays_in_snapshot`.

**How it showed.** After a restore of a snapshot as in [artifact_lost_by_snapshot](artifact_lost_by_snapshot.md), the erasure
of the missing ticket's person was `verified`, and the artifact's text stayed in the snapshot.

**Cause.** The purge and the verifier both asked whether a source was known to be erased. One that nobody knew passed.

**Fix.** Both now ask whether every source is known to live: it must have a readable row in the slice's files that the
erasure does not take. So the orphans in earlier releases' snapshots go with the tenant's next erasure. That needs the
index of every file, so the directory of large slices, a shortcut that both had shared, is gone.

**Tests.** `test_an_artifact_whose_source_is_in_no_file_goes_with_any_erasure_and_is_saved_anew`,
`test_a_slice_with_the_directory_of_an_earlier_release_is_purged`.

**Cost.** Purging and verifying one erasure in a slice of 1 million records and 20,000 summaries took 0.8 CPU-s before and
5.1 after (`python experiments/benchmarks/snapshots.py 1000000 1`, one run each, on a busy machine). With 8,000 erasures it was 6.8 and 9.1.
