# A restore did not start on machines that had run a trial

**Found by** a tester (a model), with `second_restore_never_starts_under_systemd.py`.

**How it showed.** After a trial restore from copies, the real restore's nodes would not found their cluster.

**Cause.** Both restores chose the same names, and the machine's cache said that nodes of those names had had data.

**Fix.** The mark's name has a tag of the restore.

**Test.** `tests/etcd/test_history.py`

**Cost.** None.
