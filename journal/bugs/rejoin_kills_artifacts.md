# A returning replica killed acknowledged artifacts

**Found by** a tester (a model), with `rejoin_kills_artifacts`.

**How it showed.** A primary died with a write that only it had, which added a person to a record. She was erased. When
the node returned and took the lead, artifacts of that record that clients had posted meanwhile were gone on every node.

**Cause.** The node held the record as dead until it was overwritten, so its door turned each streamed artifact into a
stub under the artifact's own seqno. The comparison had made its list before that, and never looked again. A tenant that
is compared in parts needed no writer: an artifact's part could come before its source's.

**Fix.** `Follower.reconcile` first levels everything but artifacts, in all parts, and only then compares the artifacts.
From there on the member's door has the right sources. The same verdict could also win a merge, when no replica is trusted
and the stale one leads: a merge now takes a living copy at an equal seqno through the door (`Slice.is_better`), and is
repeated until it brings nothing.

Two more mistakes were found by reading, and shown in the simulation:

- A second copy of a batch was applied again, and could be cut short between two versions of one key. Each step of a
  batch is now applied once.
- The failed sync of a tenant that had just been erased ended the primary's wait for its other tenants' syncs, and their
  writes counted as on its disk.

**Tests.** `tests/simulation/replication/test_half_copies.py`.

**Cost.** A tenant that differs and has artifacts is compared twice.
