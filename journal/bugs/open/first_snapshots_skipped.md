# Manual snapshots use up the first automatic ones

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** low. A new cluster may have no snapshot for its first day, with no warning.

**Promise:** P138 (one a minute after the founding, and one an hour later).

**Trigger:** the operator tries `snapshot create` and `snapshot delete` twice in the first minute. By the code, one
manual snapshot skips the first, and a first that fails and is retried skips the second.

**Likely cause:** `snapshots/schedule.py` `_wait_s` indexes `EARLY_S` by `snapshots.taken`, which also counts manual,
failed and deleted ones.

**Seen:** 2 of 2; the control holds (1 run).

**Test:** `test_snapshots_that_were_deleted_do_not_use_up_the_first_automatic_ones` in
`tests/known_bugs/test_snapshot_places.py`, expected to fail.
