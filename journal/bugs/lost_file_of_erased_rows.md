# A lost file of erased rows held up erasures

**Found by** a random fault schedule.

**How it showed.** A content file went missing after all its rows had been erased. The next erasure in that tenant waited
for the snapshots, whose trouble said that the file would be given up once a new snapshot did without it. None was begun,
so the erasure waited until the next scheduled or requested snapshot.

**Cause.** Two rules disagreed. The purge kept the file while the newest whole snapshot *listed* it. A repair is begun only
when that snapshot has *lost an item*, and erased rows are no items. The same held when only an older snapshot had living
rows in the file.

**Fix.** The purge decides by the losses that it reports. If none of them strikes the newest whole snapshot or a later one,
the file goes at once. So whenever a purge waits, the snapshot is marked as damaged, and its repair is due. Reporting a
loss of no items would also have begun a repair, but would have called a snapshot damaged that restores whole.

**Test.** `test_a_lost_file_of_which_the_newest_snapshot_shows_only_erased_rows_holds_up_no_erasure` in
`tests/simulation/snapshots/test_damaged_archive.py`.

**Cost.** The purged heads in that file are given up without a new snapshot. A restore already did without them.
