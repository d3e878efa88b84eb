# A copy that did not end, and calls that were held with no fault

Each was seen once, in [a run at scale](../../scale.md) and in [the measurements of failovers](../../failover.md). Neither has shown again.

**What we tried.** Four runs on 12 or 15 real nodes, with 24 shards and 10,000 records, on eight shared cores of a machine whose load average
was 40 to 80. Two writers and an eraser ran throughout. After 20 calm seconds a zone was frozen for 10 to 25 s, destroyed, and replaced
node by node. Each run took two to four minutes, and none lost a write or served an erased person.

- **The copy.** The cluster was healthy within 15 s of the last new node's start, in every run. The original had millions of chunks and an overloaded holder.
  In the code, a member that is silent for 2 to 6 s is dropped, and its next copy sends all parcels again while it lacks over a quarter of a slice
  (`_send_parcels` in `shard/replication/peer_stream.py`). A large copy to a node that keeps falling silent may thus never get to the end. We did not test that.
- **The held calls.** With no fault, the longest write or erasure took 0.4 s. With the fault it took 1.7 s. The original held writes and erasures
  together, and not on a file system in memory, so a stall of the shared disk is still the likeliest cause.
