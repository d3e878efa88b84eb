# With nine voters, a snapshot never fails

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** medium-low. With nine voters, a snapshot into a place that no node can use stays `running` for ever. Its
`detail` does give the cause. By the code, `snapshot create` then waits with no end, no other snapshot is scheduled, and
no tenant's range can move meanwhile (`BeginMove`).

**Promise:** P142, P138 (a snapshot fails with its cause, and is tried again), P227.

**Trigger:** nine nodes; `snapshot_dir` cannot be used on any. Three nodes fail it properly.

**Likely cause:** `snapshots/leader.py` gives up after 10 s as the leader, but passes the role on after 3 s unless all
others have lapsed. A lapse lasts 30 s (`election.py` `LAPSE_S`), and a round of nine nodes takes longer, so there is
always a fresh one and nobody leads for 10 s. Seven voters are near the edge (not run).

**Seen:** 2 of 2; the control holds (1 run).

**Test:** `test_a_snapshot_fails_if_none_of_nine_voters_can_use_its_place` in
`tests/known_bugs/test_snapshot_places.py`, expected to fail.
