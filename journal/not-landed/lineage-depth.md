# Lineage that is linear in the declared parents

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.

## The problem

Each artifact listed every record that it descended from. That made the door and the purge one look-up each, and a rolling
summary quadratic: 1,000 links of 200 records took 215 MB on each node. A thousand children of one roll-up of 200,000
records took 600 MB and 11 to 16 s to post.

## Three encodings

`python -m experiments.deep_lineage`: that chain, and then children of its last link. One run, in CPU time on a busy machine.
The links' records are consecutive, or scattered over the tenant.

| | Disk, MB | Memory, MB | A late link, ms | Finding what an erasure reaches, ms | A child: ms; bytes |
| --- | --- | --- | --- | --- | --- |
| Flattened, consecutive | 12.5 | 212 | 16 | 15 | 14; 457,000 |
| Flattened, scattered | 91 | 214 | 17 | 0.3 | 17; 433,000 |
| Shared blocks of the flattened set, consecutive | 0.71 | 4.8 | 0.16 | 0.6 | 0.013; 1,100 |
| Shared blocks, scattered | 92 | 215 | 22 | 1.4 | 0.017; 1,200 |
| **Citing the parent's lineage**, consecutive | 0.07 | 1.1 | 0.11 | 0.6 | 0.055; 410 |
| **Citing**, scattered | 0.44 | 1.2 | 0.19 | 0.6 | 0.057; 410 |

Sharing blocks keeps the one look-up, and is fine while each link touches few blocks. Records that are scattered change every
block at every link, and nothing is shared. So parents are followed, once, when something dies or arrives. The gate still
reads one flag.

On three real nodes the chain with its 200,000 records had 8.5 MB of lineage in memory and 4.9 on disk, most of it the
records' own subjects. A thousand children of its last link were stored in 0.5 s and added 0.8 MB. Erasing a person of the
first link was blocked in 25 ms and certified in 1.4 s. The reference shape, at a twentieth of its size, takes 8.1 bytes a
chunk in memory and 7.1 on disk (`tests/shard/test_footprint.py`).

## Where an old version's lineage is kept

A child keeps the lineage of the version that it read, so that must outlive the version. These were weighed on paper.

| Option | Verdict |
| --- | --- |
| An item of its own for each lineage that is cited, with a number like a record's | The door and verification would hardly change. But each summary under a second level is stored twice, and a dead number is remembered for ever: 500 of them for each erasure in a chain |
| Such an item only when the version is replaced | Two writes, and a power cut or a snapshot may keep the wrong one |
| **In the artifact itself, for as long as a living child cites it** | Chosen. One write, and nothing to collect |

The price is that an artifact which is often replaced, and whose every version has a child, is rewritten with all of them.
That is refused beyond 8 MiB. A rebuild from the same parents keeps its lineage, so a refresh adds nothing.

Four rules came from going through the failures:

- A lineage is named by a seqno, not by the version. A build that is queued changes the parents and not the version. And a
  name is then later than all that it cites, so there is no cycle, and sorting by name puts parents first.
- If the parent here has a later seqno than the name, and lacks it, the child is dead. If it has an earlier one, the child waits.
- A lineage is given up only when the change that freed it is committed, and no snapshot is being taken. The old child might
  otherwise come back without it.
- A lineage of an earlier release is given a name before it is first cited. A snapshot's index has no versions to name it by.

A snapshot is not of one moment. An artifact that is written while it is taken may cite a lineage that it lacks, just as
it may name a record that it lacks. A restore rebuilds that artifact if it has a recipe, and otherwise loses it. The next purge
of the archive takes its key, so such a row is never reused by a later snapshot.

## A chain under erasures

`efface bench --chain 1000 --burst-s 54`, three nodes on three shared cores, one run: the newest link was there in 37% of
the looks (9% before), and took at most 9.2 s to come back. A link cost 12.6 ms on the three nodes together, with the profiler
running; a plain summary in a batch cost about 3.6. Links go one at a time, and each has 8,000 bytes of text to index.

A wrong guess: that the wait for the replicas after each link set the pace. Without it 1,000 links took 10.0 s against 9.7.
