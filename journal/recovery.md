# Making the control store anew

## The problem

Above nine nodes, five voters can be lost while a majority of all nodes, every key and a replica of every shard live. The
voters may also be only cut off, and then run on with an etcd quorum of their own. `models/restart.py` has the rules for
that: stop vouching, claim the bundle, wait out the last look, revoke nothing.

## Choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| Who does it | One node's log process, asked over HTTP | The command itself, which would need a node's credentials and a way to every private port |
| How the new etcd begins | With that node as its only member. The overseer and the learners then grow it, as in any cluster. | Nine founders at once. A founder's client could then reach a survivor that still runs its old member, and begin the new log in the old etcd. |
| What the new etcd holds | Only the entries from the recovery on | The whole log, appended one entry at a time, as after a restore of etcd |
| Keeping the two sides apart | An *era* in the handshake. Only supervisors talk across eras, to pass the newer one on. | A check in each call. Positions and terms of two logs look alike, so one forgotten check would mix replicas. |
| Two attempts at once | A node secedes only for a higher era than before, and syncs that. So an era's number is a ballot. | A lock, which would need the store that is lost |

These were settled by reasoning; none of the alternatives was built. The price of one founder is some seconds in which
its loss means running the command again.

A node of the old side finds at its start that its log runs past the point where the eras part. It then does what it does
after any fork: it keeps its tombstones, forgets the rest, and has its replicas compared.

The bundle's tail says whose recovery made the latest claim. Without that, a second attempt could not tell the first
attempt's claim from a restore's, and would either be refused for ever or shut out a restored cluster.

## What went wrong

- A node restarts when it sees the bundle taken over. That ended the recovery in the node that had just claimed it.
  A node that has seceded now stays up.
- An attempt lives in memory, and a node that has been out of touch for long restarts to drop its key. With a short
  `evict_after_s` that fell into the wait, and the command hung. It now asks again when no node says that it is at work.
- The command first asked any node. On the smaller side of a partition that gives a refusal, so it now asks each in turn.
- Cut-off voters that held a whole shard could create a tenant and acknowledge its writes. The new store had never heard
  of it, so they destroyed its files when they rejoined. A range's source likewise gave up 8 of 20 records for a flip that
  was then forgotten. Both now wait until the bundle or a majority of all nodes has the entry, as a change of members did.
  This was found by writing the test for a case that had been noted as untested.

## A restore begins its store the same way

A restore used the path for an etcd that has gone back: each node appended the lost log, one swap an entry. `efface chaos`
found seven restored nodes that served nothing for 121 s, with 3,970 entries. The store now begins at the restore's entry.
Two drills from one cluster with 4,000 entries, three nodes on eight cores, one run each: healthy after 27.2 s, and 5.6 s.

That alone left a node that was added later stuck in the simulation. After its first page of the log it asked only the
voters which that page named, and those were lost. Until it has booted, a node now also asks the voters in its own file,
and it stays with a peer that answers.

## A recovery, measured

`experiments/benchmarks/recovery.py`, one run, with 21 nodes on six cores of a machine under other load. Five voters and five others
lost their disks, and seven tenants had 40 records each.

| Step | Seconds |
| --- | --- |
| Founding, until healthy | 30.4 |
| The command, until nine nodes voted. Ten seconds are the wait. | 27.4 |
| The ten rejoin on empty disks, and 35 open erasures complete | 12.0 |

All 210 living records were read, all 70 erased ones were refused when sent again, and 35 certificates were unchanged.
