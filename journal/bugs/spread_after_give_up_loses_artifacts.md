# Lost artifacts stayed lost if their record had moved as a marker

Found by a tester (a model), with `spread_after_give_up_loses_artifacts`.

**How it showed.** A give-up lost records and their notes, and left the markers of earlier deletions. The tenant spread.
A restore from both sides had the records, but only half of the notes.

**Cause.** A marker that is revived gets a new number. The marker that moved left a remote record with the old one. That
won by its seqno over the lost record, by whose number the notes name it.

**Fix.** A remote record that no artifact uses gives way to a higher version that the shard has held, if one uses that.
A first try looked only for remote records with no number, and failed.

**Tests.** `tests/simulation/restores/test_folder_forks.py`.

**Cost.** None but a pass over the lineages in a restore that spans a loss.
