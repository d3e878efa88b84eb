# Checking from outside

## The problem

A checker that shares code or beliefs with the cluster shares its mistakes. So `efface chaos` was written from the
promises and the user documents, without reading the implementation. It has its own HTTP client, since the product's
client retries and would hide what was sent, and its own certificate verifier.

## Decisions

- **Canaries instead of a lineage model.** Every id and text names its owner, and a summary holds the words of the
  records behind it. A leak is then one regular expression over a reply's raw bytes, whatever the path or the field, and
  the same expression searches the disks. The price is that vectors are not traced.
- **Record first, judge later.** What a client remembers only steers the load. The judge derives everything from the
  requests and replies, with two times for each item: possibly erased (asked) and surely erased (acknowledged).
- **Power loss on one machine.** SIGKILL leaves the page cache, so it cannot show an acknowledgement before fsync. Each
  node gets ext4 on a loop device, which is shut down without flushing. A test shows that an unsynced write is lost.
- **Routing rules instead of a firewall.** The run routes between the nodes' namespaces, so `ip rule ... blackhole` cuts
  one direction or one range of ports, and needs only iproute2.

## What went wrong in the harness

- libfaketime 0.9.10 makes Python's `time.sleep` fail with EINVAL when only the wall clock is faked. Nodes with a wrong
  clock get a `sitecustomize` that sleeps in `select`.
- Deleting a routing rule could match a narrower rule of a concurrent cut. Each cut now has its own priority.
- `pause_etcd_leader` never happened in the first four runs, because etcd wants TLS even when the cluster does not. The
  counts by kind showed it.
- The first load erased so eagerly that few summaries had a parent left: 2 in an 8 s run, and `too_idle` failed it. The
  load now gives most summaries a parent that nobody erases.

## What the first runs found

Ten runs of 150 to 400 s on three and five nodes, with and without encryption and TLS: 1,240 faults (103 of them
snapshots) and 11.65 million checked replies, in 26 minutes on about eight cores of a busy machine.

One promise was broken, 19 times in three runs (seeds 2, 4 and 5): a job's result that had been stored was answered
`stored` again when it was repeated after its input's erasure. No read or disk showed the erased data. `no_resurrection`
is the check for it.

## Planted bugs

`python -m tests.chaos.planted 25` patches one bug into the nodes and runs 25 s of faults, with seed 1.

| Bug | Violations of the expected checker |
| --- | --- |
| A stale gate | 526 leaks |
| An ungated cache | 8,334 leaks |
| A skipped door | 84 resurrections, 6,660 leaks |
| A missed nested summary | 4,469 leaks |
| An acknowledgement before fsync | 595 lost writes |
| A status that goes back | 26 steps back |

The first version of the fsync bug, which skipped it only on backups, was **not** caught. The primary had synced, and a
new primary merges from it, so no client lost anything. Only the simulation, which looks at the disks at the moment of
the acknowledgement, sees that one. The table's version skips it everywhere.
