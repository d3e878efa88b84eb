# Of two nodes, a snapshot waited for the absent one

Found by a tester (a model). It has no script.

**How it showed.** With the second node away, a new record's write failed. No snapshot was taken until that node was back.

**Cause.** A snapshot waits for each new record's commit, and of two nodes nothing is committed while one is away.

**Fix.** There the listing leaves out the uncommitted new records of the present term, as if they had come after it. None of them has been
acknowledged. They are left out of the listing and not of the export, because a save already fetches what comes late and is relied on.

**Left as it was.** The snapshot waits if an artifact was made from one of them, or if one is from an earlier term, which may have
acknowledged it. Larger clusters wait too, since a successor or a spare commits the record.

**Tests.** The two for two nodes in `tests/simulation/snapshots/test_snapshots_with_absent_nodes.py`.
