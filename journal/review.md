# A reading of the server against its invariants

## How

A model that had written none of the code read `control`, `gate`, `keys`, `shard`, `jobs`, `erasure`, `snapshots`,
`oversight`, `serving`, the routes and schemas, and `node/roles.py`. Of `storage`, `index` and `net` it read the Python
that the rules call. It did not read the C kernel, `etcd`, the client or the command line. It also sent about 60 odd but
valid requests and ten records of 16 MiB to three real nodes, and ran a duplicate finder and `vulture`.

## What held

| Question | Answer |
| --- | --- |
| One door? | Yes. `Shelf.put` has one caller, `Slice.admit`, and `Slice.load` screens the files in the same way. Writes, replication, merging, moves, job results and snapshots all end there. |
| One gate? | Nearly. Searches, reads, lineage, suggest and snapshots asked it. Job inputs, and the records that one shard hands another for them, relied on the primary being writable, which amounts to the same. They now call `Replica.pass_gate` too. Levelling and moves export the dead in their buried form, and meet the receiver's door. |
| One place where status changes? | Yes. `Book.advance` only moves forward, and only the ledger drives it. |
| Is every holder of content a custodian? | Yes. ARCHITECTURE.md lists them. |
| Does a role or a tenant's token reach too much? | No. Two calls judged tokens by old state; see below. |
| Personal data in logs, metrics or etcd? | None seen. Exceptions are logged as types and frames. |
| Repeated or dead code? | Two status types and one size formula stood twice, and now stand once. `vulture` found only callbacks, commands and public names. |

No leak and no lost write was found.

## What was fixed

[bugs.md](bugs.md) has each with its test. Most had one shape: each request was within its limits, and what they added up
to had none. The simulation could not see that, since its records are tiny and its network has no largest frame.
`tests/simulation/availability/test_limits.py` now looks at sizes.

- Catch-up, moves and snapshots took 16 items at a time whatever their size, and a repeated write sent all its stored
  records as one change. Either could exceed a frame, and would then have been tried for ever.
- A record's subjects could grow until storage refused it, and with it every batch that held it.
- A job read all its parent records in one turn of the loop.
- Embeddings always went before rebuilds, and an erased tenant's jobs stayed queued.
- `/v1/cluster` and `/metrics` could take a revoked token on a node that merely lagged.
- Suggest missed phrases that go on with U+10FFFF, and a node's name could end in a line break.

Seven more were only noted then, and have been fixed since: a job's texts and vectors are cut at the shard that owns them,
the archive asks for gone artifacts in pages, replies have an allowance in bytes, a summary that waits for an embedding
reads nothing, suggest says `partial` when it may have missed a phrase, and the log orders an added subject
([lineage-placement.md](lineage-placement.md)).

## A second reading, of what changed after 0.1.0

Another model that had written none of the code read subject links, snapshots and the rebuild in place, self-revocation,
marks and rounds, near looks, paced work, reply allowances, jobs, the client and all of `columns`. Of the index's C it
read the heap, rows, keys, lists, routes, vector search and inspection, and not the codes, scans, training or words.

There is still one door, one gate and one place where status changes. The duplicate finder and `vulture` found nothing to
remove. The 149 tests of `columns`, `index` and `shard` pass under the address and undefined-behaviour sanitizers, without
their checks of alignment and leaks; the address sanitizer does not see the bounds of blocks inside the arena.

It found no leak. It reproduced and fixed five bugs, which [bugs.md](bugs.md) has with their tests:

| Bug | In 0.1.0 too? | What else was considered |
| --- | --- | --- |
| A write that timed out on a frozen node undid a later, acknowledged one | Yes | A close without a reset, which a node cannot tell from a client that has only finished sending. An id for each write would close the gap that is left, and changes the API and the stored heads |
| A repeated erasure took a record that never had its subject, and two writes were stored as one version | No | Only correcting the reply, which was tried first; the simulation then found the record taken after its purge. Refusing a link when any erasure of its tenant came since it was planned, which a burst would starve |
| An acknowledged artifact was lost with two of its three disks | The same code; not run there | |
| Rounds kept failing after a fork of etcd | Yes | Passing that witness over, which leaves the cluster one failure short, unseen |
| One failed read of the log stopped a serving process for good | No | |

Three smaller things were fixed from reading. A link between nodes that has gone silent is now reset, so that its kernel
does not deliver an old write after a cut has healed. Settling links after a failover stored up to 512 whole records again
in one turn of the loop, and now takes a batch. A verification that broke off between the files and the index kept its
notes, so that the next did not look for the same dead artifacts there.

It also compared each changed test and checker with its earlier form. Three had become weaker, and were restored:

- Two of the steps at which the simulation aims faults named calls that had gone, and none named a snapshot's errand. A
  test now checks the names.
- The scenario of a primary that lags the log delayed a call that now comes after the write, so that nothing lagged.
- The client's test of a node that hangs up no longer bounded how often that node was asked.

With the steps corrected, 3 of 1,000 schedules failed. Two were the second and third bugs above. In the other, the check of
a disk that was taken out used the share on an old image of another keeper, which never started again. Images of a majority
are [beyond proof](../docs/proof.md), so the checks of keys now leave such an image out. After these changes, 620
schedules passed.

## What was left

These come from reading, and none was reproduced. None shows erased data.

| What | When it matters | What would fix it |
| --- | --- | --- |
| A write that its node has already passed on is not called back when the client gives up | The way from that node to the primary is cut. The node gives up after 12 s and resets the link 3 s later; the cut heals between the two, in the same term, after the retry and a later write. Or a client that closes without a reset meets a frozen node without TLS. The old write then wins, unless it had `if_version` | An id for each write, kept with the record |
| Saving one slice is one errand, which is given up after an hour | A slice that takes longer, as tens of millions of chunks might at an eighth of a core, fails every snapshot. Its shard's erasures wait for each try | Commit a slice file by file |
