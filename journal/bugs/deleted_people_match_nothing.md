# A person whose records were deleted was not erased

Found by a model tester, on three real nodes.

**How it showed.** After a person's only ticket was deleted, `efface erase` said "matches nothing", erased nobody and exited with 4, and the
console left the person out. The marker still held her address, and the snapshots still held her text. Another spelling of her id that stood only
on a deleted ticket was not offered either, so the notes made from that ticket stayed.

**Cause.** A preview skipped markers, as every read does. But a preview says what an erasure would reach, and an erasure does reach markers.

**Fix.** A preview counts markers under `deleted_records`, which makes a target a match, and their subjects count as near ids. `records` still
counts only living records, so it agrees with the ids that a lineage lists.

**Smaller things of the same kind.** `efface restore --check` counted markers as records. A lease that had read a deleted record could be extended,
though its result would get `expired`. It now ends as soon as the job's shard knows of the deletion.

**What is left.** A snapshot reuses an older file while half of its rows are current. So a row that no snapshot shows any more can outlast its
marker in such a file. An erasure still takes that row, since it goes by the subjects in the file's index, but a preview cannot count it.
Refusing to reuse such a file would rewrite up to 16 MB for one deletion, in every daily snapshot of a tenant that expires its tickets.

**Tests.** `tests/simulation/writes/test_following.py`, `tests/cli/test_events.py` and `tests/snapshots/test_folders.py`.
