# A restore forgets whose a new record was

Found by a model that read the manual (N9, D19), with no script.

**Trigger:** a record of Ada's is first written after the snapshot, and the cluster is lost before her erasure is complete. After the
restore, the id is written again with her words and without her. Her erasure does not reach it.

**Cause:** only a change of subjects goes through the bundle. The first ones are lost with the replicas.

**Any fix** must put each new record's subjects outside the cluster before its write is answered.

**Tried:** in a cluster with snapshots, each first write logs its subjects and waits for the bundle. It is one condition in
`shard/writes/records.py`, and the test passes. On three nodes and four cores, with one client and 100,300 small records:

| | Before | With it |
| --- | --- | --- |
| A write of one record | 7.8 ms | 26 ms |
| Batches of 1,000 | 6,050 a second | 1,670 a second |
| `log.db`, on every node | 49 KB | 15 MB |
| The bundle's growth | 1 KB | 7.6 MB |

**Why it was taken back.** Not for the time. It brings three bugs that plain use meets, where this one needs a lost cluster and a
writer that leaves her out:

- The log never expires and is not sealed. It would pair every record with its people for ever, after their erasure too, and on
  revoked disks.
- Every node would keep 150 bytes for each record of the whole cluster, and a restore replay them all.
- No new record could be written while the bundle is away, which `efface chaos` checks.

**Fix:** [a store of those pairs beside the log](../facts.md), which expires with the snapshots and which erasures reach. That ends
the first two. The third is its cost.

**Test:** `test_a_restore_does_not_part_a_new_record_from_its_person` in `tests/simulation/bundle/test_recovery_records.py`.
