# A restore from both sides of a give-up dropped the lost side's subjects and stamps

Found by a tester (a model), with `restore_drops_lost_sides_subjects`. The stamps were its lead.

**How it showed.** A lost write named two people, and a later one replaced it and named one. After the restore, the
other's erasure was certified and left the record. A late event could also undo a lost patch that had changed no value.

**Cause.** `unite` compared only values and the revision to decide that a record gains nothing.

**Fix.** It compares the whole record and its subjects. A record that gains no value does not count as edited, so its
artifacts are not made again.

**Tests.** `tests/simulation/restores/test_folder_forks.py`.

**Cost.** A restore rewrites more of the records that changed on both sides.
