# With nine voters, a snapshot never failed

**Found by** a tester (a model), on real nodes.

**How it showed.** A snapshot to a place that no node could use stayed `running` for ever, and held up all others and every
spread.

**Cause.** A leader gave up after 10 s of failing, but passed the role on after 3 s unless all others had lapsed. A lapse
lasts 30 s, and a round of nine takes longer.

**Fix.** A node remembers when it first failed at this work, across its turns as leader. So the snapshot fails when the role
comes round again, and every node has still had its try.

**Test.** `test_a_snapshot_fails_if_none_of_nine_voters_can_use_its_place` in `tests/simulation/snapshots/test_snapshot_schedule.py`.

**Cost.** None.
