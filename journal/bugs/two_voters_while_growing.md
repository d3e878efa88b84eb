# A voter that is lost while there are two stops the cluster

**Found by** a tester (a model). It is part of B34.

**Cause.** As a cluster grows to three, etcd has two voters for a second or two, and the loss of either stops it. etcd
adds one voter at a time, so that moment cannot be avoided. Only a recovery mends it. The survivor has every committed entry,
but etcd's `--force-new-cluster` drops those that it does not know to be committed. One may be the third voter's promotion, and there
would then be two etcds.

We tried the ways out on plain members of etcd 3.4.16, with our timings. None worked.

| Attempt | Result |
| --- | --- |
| Make both new nodes learners, and promote them in quick succession | etcd refuses a second learner. That would also only shorten the moment. |
| With the second voter dead, add the third | It timed out. [etcd's manual](https://etcd.io/docs/v3.4/op-guide/runtime-configuration) says that every change needs a majority. |
| Kill both voters just after a write, and start the first with `--force-new-cluster` | The acknowledged write was gone in five runs of five. It could be an erasure. |
| Start the first so just after the third's promotion | It took a write alone, though the other two were a majority. The second then took none, for a reason that we did not trace, so no fork was seen. |

**Fix.** The nodes [recover by themselves](five_voters_of_eleven.md), as those of a large cluster do. The log names three voters, of which two
answer, which looks like an etcd that is slow or out of room. So a node asks its supervisor for etcd's own list, and counts as stuck
if that differs from the log's and exactly half of it answers. The rest is as before: a majority of all nodes must be stuck, and
none may be able to append. A recovery that has stopped half-way is now begun again at any size.

**Test.** `tests/cluster/test_two_voters.py`, on real nodes. The earlier expected failure ran supervisors alone, which cannot recover.

**Cost.** A voter that is away for half a minute at that moment causes a recovery, though it might have come back.

**Left.** As three nodes grew to five with one dead, a second died before etcd had promoted the new voters. That still takes
`cluster recover`. The two may only be cut off, and go on as a majority of etcd. Below 11 nodes, changes do not wait until they
are safe from such a recovery (`outnumbers_voters`), so we did not let the nodes begin one.

The expected failure allowed 20 s, but ran supervisors alone, which cannot recover. Its successor on whole nodes allows about 120 s. A tester (a model)
measured 40 to 48 s to the first erasure, in three runs.
