# Lineage that is linear in the declared parents

## The problem

Each artifact listed every record that it descended from. That made the door and the purge one look-up each, but a rolling
summary was quadratic: 1,000 links of 200 records took 12 to 91 MB on disk. Each child of a roll-up stored the whole roll-up,
and posts had to be refused beyond a million ancestors. [Shared blocks](bugs/inherited_lineage.md) had mended only the memory.

## Three encodings

The figures are for that chain, and then for children of its last link. They come from one run of an experiment at commit 9481f4a,
in CPU time on a busy machine. The links' records are consecutive, or scattered over the tenant.

| | Disk, MB | Memory, MB | A late link, ms | Finding what an erasure reaches, ms | A child: ms; bytes |
| --- | --- | --- | --- | --- | --- |
| Flattened, consecutive | 12.5 | 212 | 16 | 15 | 14; 457,000 |
| Flattened, scattered | 91 | 214 | 17 | 0.3 | 17; 433,000 |
| Shared blocks of the flattened set, consecutive | 0.71 | 4.8 | 0.16 | 0.6 | 0.013; 1,100 |
| Shared blocks, scattered | 92 | 215 | 22 | 1.4 | 0.017; 1,200 |
| **Citing the parent's lineage**, consecutive | 0.07 | 1.1 | 0.11 | 0.6 | 0.055; 410 |
| **Citing**, scattered | 0.44 | 1.2 | 0.19 | 0.6 | 0.057; 410 |

Scattered records change every block at every link, so nothing is shared. We therefore follow parents, once, when something dies or
arrives (`engine/lineage/graph.py`). The gate still reads one flag.

## How a lineage is named

| Option | Verdict |
| --- | --- |
| By the parent's version | A queued build changes the parents and not the version, and a refresh changes the version and not the parents. |
| By a seqno, as at 9481f4a | A lineage of an earlier release has no such name, so its artifact had to be rewritten before it was first cited. |
| **By a hash of its content** | Chosen. Old data and old snapshots have names already, a refresh keeps the name, and no cycle can form. |

A citation also has a seqno at which the parent held that lineage. If the parent here is at least that new and lacks the lineage,
the child is dead. If the parent is older, the child is withheld until it comes. One seqno for all of a lineage's citations was the
first idea, but a stub keeps its seqno, so it could not be told from an older version.

## Where an old version's lineage is kept

A child goes by the version that it read, so that lineage must outlive the version. These options were weighed on paper.

| Option | Verdict |
| --- | --- |
| An item of its own for each cited lineage, with a number like a record's | The door and verification would hardly change. But each summary under a second level is stored twice, and each erasure in a chain leaves 500 dead numbers for ever. |
| Such an item only when the version is replaced | It takes two writes, and a power cut or a snapshot may keep the wrong one. |
| Copying the lineage into the children when the version is replaced | One post would rewrite a thousand children. |
| **In the artifact itself, for as long as a living child cites it** | Chosen. It takes one write, and there is nothing to collect. |

An artifact whose every version has a child then grows. 9481f4a refused posts beyond 8 MiB, but a rebuild cannot be refused. So beyond
2 MiB a new child takes a copy of the parent's lineage, and pins nothing more there. That child costs as much as its parent's own declaration.

## Rules that came from going through the failures

- A lineage is given up only once the change that freed it is committed, and while no snapshot is being taken. The old child might
  otherwise come back without it.
- A snapshot saves a parent again if a child has come to cite a later version (`snapshots/take/citations.py`). At 9481f4a a restore lost such a child.
- A snapshot's row that has lost its key, or is damaged, still gives its lineage to a restore, since its children may be alive.
- Being dead is not final in the graph. A replica may get an older record or parent from its primary, and a retained lineage is never sent
  again by itself. So the graph counts each lineage's causes, and takes them away too.
- A merge may meet a child before its parent, so it offers the refused ones again (`shard/replication/second_offers.py`).
- A redaction takes the `meta` of every descendant, also of one that is waiting for a rebuild. So a dead lineage stayed while such an artifact descended from it, until
  [every erasure came to take the `meta`](bugs/artifact_meta_keeps_erased_words.md).

Verification shares no state with the graph. It judges each stored lineage by its own records, and follows the citations from there
(`engine/lineage/tracing.py`). That found the one real mistake, in the twentieth random schedule: an erasure hid all descendants but did
not mark their lineages dead, so a child that reached the replica afterwards passed the door. The scripted tests had all passed.

## What it gains and costs

These are single runs of the commits before and after, with three nodes on two cores of a busy machine.

| | Flattened | Citing |
| --- | --- | --- |
| `python benchmarks/chains.py --scattered`: the chain's lineage on disk; in memory, MB | 90.8; 29.7 | 0.46; 1.4 |
| The same: CPU of rebuilding a link on all nodes, ms | 55.5 | 15.8 |
| The same: the last link's return after an erasure in the first, s | 42.0 | 12.8 |
| Of 8 erasures 10.8 s apart, those after which the last link came back | 0 | 7 |

A link still costs about five plain summaries. Lineage is no longer in its profile. It reads 200 records that no other build shares, and
is stored and indexed by itself.

The burst costs about what it did. In `python experiments/benchmarks/burst_steps.py`, three alternating runs, hiding first rose from 3.0 to 4.8
CPU-seconds a reference burst to 4.9 to 5.9. Most of that was cutting each artifact's key out of its lineage's name. With a table
for it, hiding takes 0.6 to 1.8 more than before, and all steps up to the receipt 2 to 7% more. Rebuilding is cheaper, since a second-level summary no longer
lists 4,000 records: 0.35 to 0.53 s against 0.58 to 0.61 in a simulated burst on 10,000 records. No full-size burst has compared the two.

Each link of a chain is built from the one before, so the built-in workers' batches held one link, and each waited for a commit.
They now wait once for 64 results. On 400 links that took the return of the last from 4.3 to 3.4 s, in one run each. With a real model
a link takes seconds, whatever the cluster does.

A child now depends on its parent's row in a snapshot. If both copies of the index of the parent's file are lost, the child
comes back without content, as it does when one of its records is lost.
