# The old row of a moved record stayed in a snapshot

Found by a tester (a model), with the script `moved_record_stays_in_snapshot`. The same change ended the scripts
`spread_during_snapshot_purge` (a range moved between the choice of whom to ask and the asking),
`half_cut_never_completes` and `one_link_never_completes`.

**How it showed.** After a spread, a second snapshot and the deletion of the first, a person was added to moved records and
erased. The snapshots were `verified`, and the old rows were still readable.

**Cause.** The archive asked other shards only while a *snapshot* was older than a move. A reused *file* outlives its
snapshot, with keys for rows that no snapshot shows.

**Fix.** `snapshots/erase/reach.py` looks at the rows: it asks the present owner of every record that a file can still give.
A new snapshot reuses no file with such a row, so this ends with retention. Always asking all the shards of a tenant that has
ever moved would be simpler, but one lost shard would then hold up the receipts of the others for good. The worker now asks,
and only those owners, and asks again if a range moves meanwhile. The leader had needed a replica of every shard in one try, which one cut link could prevent for ever.

**Tests.** `test_a_range_that_moves_during_the_archives_purge_leaves_no_row`,
`test_a_subject_added_after_a_move_reaches_rows_that_no_snapshot_shows`,
`test_an_erasure_after_a_spread_completes_though_the_leader_cannot_call_one_node`. The simulation's search for remains now
opens rows that no snapshot shows; it had the same blind spot.

**Cost.** For a tenant that has ever moved, each purge and verification also reads the heads of its record files. The first
snapshot after a move rewrites the files that held moved records.
