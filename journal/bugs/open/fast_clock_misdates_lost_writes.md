# A fast clock makes a restore ask for too few writes

**Found by** a tester (a model), with the script of this name.

**How it shows.** A node that is an hour ahead takes the snapshot. A restore or a give-up then names a time that is an hour too late, so that hour's writes are never sent again.

**Cause.** `TakeSnapshot` bears one node's clock.

**To try.** Name the voters' lower bound on the time (`gate/clocks.py`).

**Test.** `test_one_fast_clock_does_not_date_a_snapshot_ahead`, which is expected to fail.
