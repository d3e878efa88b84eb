# The advice after a restore from a backup destroyed held records

**Found by** a tester (a model), with the script `word_forgets_holds_unsaid`.

**How it showed.** A hold was placed after the backup, and so was forgotten. The command said only to repeat every erasure, and doing so destroyed the held record.

**Cause.** Each message had its own advice, written before there were holds.

**Fix.** All of them now say to place the holds again first (`REDO` in `bundle/backups.py`). The hold itself is beyond recovery.

**Test.** `test_outside_witness.py` and `test_restore_from_copy.py`, on real nodes.

**Cost.** None.
