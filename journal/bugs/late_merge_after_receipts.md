# A late merge changed what an erasure had reached

**Found by** a tester (a model), with `late_merge_after_receipts` and `late_artifact_replaces_acknowledged`.

**How it showed.** A write that added bob to a record was on the primary alone at a power cut. The other two went on, bob was
erased, and they served the record and signed. When the old primary returned, the record and its summary vanished, and the erasure
completed with their text still on two disks. An uncommitted post destroyed somebody else's artifact in the same way.

**Cause.** A shard that may have gone on with an old disk merges the other holders when they return, and the highest seqno won.
That was the stub of the uncommitted write.

| Option | Verdict |
| --- | --- |
| Merge nothing late | An acknowledged write that an old disk has lost would never return |
| Sign nothing while a holder is unmerged | The record would still be served after `blocked` and then taken. One lost node would hold up erasures |
| Give every record its logged subjects before going on | It walks the whole shard at each such start, and does nothing for artifacts |
| **Take only what a write that came this late would store** | Chosen |

**Fix.** `replication/late_merge.py` takes no dead item over one that the shard has. The exception is a record with a later version.
A write commits new subjects under the old version first, so that version proves that the person was in it. For this to hold,
subjects now wait for the commit of the version that they go onto.

The late merge no longer adds logged subjects. It did that for damaged replicas, which [are now lost](silent_salvage.md) instead.
That fix also ends three other finds of this tester, in which a merge of damaged replicas went on: `salvage_forgets_added_subject`,
`late_merge_misses_newer_artifact` and `emptied_then_erasure_is_merged`.

**The same mistake elsewhere.** A shard may be made whole from a former primary and a spare. That primary's uncommitted subject then
takes effect, since it may hold the only copy of the record. The erasure completed on the earlier receipts of the two replicas that
were away. Such a regrouping, and a `give-up` that keeps copies, now void the shard's receipts, so they sign again or are revoked.

**Tests.** `tests/simulation/replication/test_late_merges.py`.

**Cost.** A write that adds a subject to a record with a write under way waits for one more commit.

**Left.** Where a disk [really was old](bare_majority_with_old_disk.md), the record goes only when its holder returns, and the
others' files keep it until the next sweep.
