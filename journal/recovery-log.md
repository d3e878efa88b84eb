# One recovery log for the cluster, with mirrors

## The problem

Each write replaced its shard's binder, and each erasure replaced the tail and then two notes. `benchmarks/bucket.py`
puts MinIO behind a relay that adds 15 ms to a GET and 30 ms to a PUT, and 150 ms more to one request in a hundred. There a
new record took 216 ms at the median, and `blocked` 336 ms at p99. PUTs grew with the writes, and one place's outage stopped
every deletion, erasure and new record. In a folder, `blocked` waited for five syncs in a row.

An acknowledgement that outlasts all disks needs one write outside the cluster. So all should share it, and the binders
and the tail become its checkpoints. The roofline is one PUT, or one sync, after the commit.

## How a writer is shut out

A restore, a move and a new primary must each know that nothing more is acknowledged behind their backs.

| Design | Verdict |
| --- | --- |
| A chain of numbered objects, each written only if absent. A reader puts a fence at the next number | The first plan, and the faster one. Not built beyond its writing side |
| Write an object of any name, and then read one small object, the gate. A reader changes the gate first | Built |
| Skip that reading while a recent look lasts | No. A machine whose clocks stood still would acknowledge after a restore |

`experiments/recovery_log.py` ran the writers alone, at 120 entries a second. Each cell has two runs, on a crowded machine,
with MinIO and the relays on the writer's own core.

| p50; p99, ms | One place | Two places | PUTs a second |
| --- | --- | --- | --- |
| The chain | 55, 53; 200, 212 | 51, 44; 90, 77 | 24 to 28 |
| The gate, one write at a time | 85, 80; 249, 263 | 80, 69; 140, 112 | 16 to 18 |
| The same, overlapping, one every 20 ms | 67, 63; 119, 187 | 68, 60; 108, 90 | 47 |
| And a late write's records go with the next too (built) | 73, 65; 167, 159 | 70, 61; 121, 88 | 47 |

**The gate costs 12 to 19 ms at the median, and nearly twice the PUTs.** I had guessed 5 to 7 ms. Overlap wins back about
half of the GET, and not all. Repeating a late write showed no clear gain in these runs. It stays since it bounds the wait for one
request that hangs for seconds, which a test pins. The gate was chosen for what it removes:

- A recorder needs no election, no entry of the control log and no recovery of a chain. A caller just asks the next voter.
- A fence does not race a busy writer for the next number, or a deletion for the last object. Forty new primaries share one swap.
- An emptied bucket or mount point acknowledges nothing. A chain's next PUT would succeed there.
- A file that is appended to cannot be fenced by a name, so folders need the gate anyway. There it is a read from the page cache.

If those 15 ms or the PUTs' price come to matter, the chain is the way, for buckets only.

## The other decisions

- **The fence is a position of the control log,** and not a term for each shard. A recorder acknowledges only after it has
  applied the log that far, and then sees for itself that a term is over.
- **In a folder each store process records for itself.** That saves a hop, and syncs cost no fee. The collector must then
  delete files that others may still append to, so it first changes the gate's epoch, which retires them all.
- **The note in the snapshots' place is the same run of entries, written at the same time.** A bare position would have to
  come second, or a crash between the two would make a sound bundle look old. So `blocked` waits for etcd and then one sync.
  A copy that lacks only the last run is now completed from the note, where it was refused.
- **Names carry a mask of their shards.** A minute is 3,000 objects, which each new primary would otherwise read.
- **A mirror that stays away is dropped through the control log.** With one of two places, a reader needs both, so a dead
  mirror would hold up every restore for good. Nothing is copied when it returns, since checkpoints cover what it has missed.
- **A lease by a mirror needs an entry of the log after the look.** A node that is cut off may not know that the mirror was
  dropped, and that no claim will come there. It is renewed after a quarter of the lease, so that costs little.
- **Erasures no longer wait 25 ms each when the bundle is slow.** Entries are only kept 25 ms apart. At 50 a second the
  median went from 103 ms to between 76 and 92, in runs that differed in load and in where MinIO kept its files too.

`models/recovery_log.py` has failover, fences, deletion, the control log's runs, forks, and a mirror's joining, leaving and
lease. It passes with one to three places, and catches 18 planted mistakes.

## What it gives

`benchmarks/bucket.py`, with two places, 15 s a phase and files in memory. All nodes, MinIO and the load shared four cores of
a machine whose load was 50 to 85 on 32, and each figure is one run. Other runs on three nodes, while other work filled those
cores, gave medians of up to 123 ms for a new record and a p99 of up to 219 ms for `blocked`.

| p50; p99, ms | Before, one place | Three nodes | Seven nodes |
| --- | --- | --- | --- |
| New record, 40 a second | 216; 462 | 67; 106 | 84; 167 |
| `blocked`, 50 a second | 196; 336 | 76; 109 | 87; 193 |
| PUTs a second to the bundle, at 40, 120 and 240 writes | 81 at 40 | 34, 53, 54 | 33 at 40 |
| 120 writes a second while the recorder's node is killed | | 74; 429, none failed | |
| The same while it is frozen | | 81; 509, none failed | |

The worst of those writes took 0.8 s. That node also led a third of the shards, whose failover is in the figure. In the
simulation, the loss of the recorder alone costs under 0.1 s, and a frozen one under 0.3 s.

With the bundle and the snapshots away for five minutes, all 6,000 new records, 1,500 deletions and 1,500 erasures were
acknowledged at the first try, in 75 ms at the median. The cluster was then killed, and a restore undid none of them.

One recorder took 5,000 entries a second on 0.6 core, without the calls that bring them. At 20,000, on one core that it
shared with MinIO, entries failed. The target sends about 500, for which it took 0.25 core. Most of that is the 200
requests a second to two buckets, whatever they hold.

## Whether it limits a large cluster

At 120 writes and 50 erasures a second, seven nodes once gave a write's p50 of 185 ms and a `blocked` p99 of 481.
**The recovery log was not the cause.** With the relay's delays, seven simulated nodes give 70 and 107 ms. Real ones use 3.7 cores for that load
(stores 1.1, etcd 0.6, log processes 0.6, the buckets and the load 0.65), and had shared four. On eight crowded cores they gave 90 and 209 ms.

`benchmarks/recorder.py` sends entries over TLS to one recorder with two places. One run of 4 s each, on a crowded machine:

| Entries a second, and their bytes | 500; 300 | 500; 100,000 | 2,000; 7,000 | 5,000; 300 | 10,000; 300 | 20,000; 300 |
| --- | --- | --- | --- | --- | --- | --- |
| p50; p99, ms | 61; 87 | 71; 100 | 66; 94 | 63; 88 | 73; 160 | 1,585; 2,448 |
| Cores of its process | 0.35 | 0.49 | 0.45 | 0.49 | 0.73 | 1.02 |

So it takes twenty times the target's 500. An entry costs about 40 µs, and the rest is for the requests to the buckets.

**A place got 75 PUTs a second in a failover,** for two reasons.

- Erasures kept away from a recorder for a minute after one late answer, while writes returned to it in 2 s. So two recorders wrote. In the simulation,
  a stall of 1 s left 80 to 86 PUTs a second to the end of the run. Both now use one router, which tries again after 125 ms and doubles that. The second
  after the thaw has 80, the next 67, and then there are 50 again.
- Checkpoints and purges are PUTs too. In a real failover just after erasures, the mirror got 48 a second and the bundle 72. That is not cured:
  a purge rewrites a sheet for each person, whatever the recorder's pace.

## What stands in the way

- Seven nodes missed the aims of 70 ms and 130 ms on crowded cores. They have not been timed on idle ones.
- Only a later entry or a checkpoint shows that a shard's last segments were deleted. So with no mirror they are [written twice](bugs/last_entry_in_one_object.md).
- That restore, with the check of its 3,000 records, took 221 s. It reads the outage's 8,000 or so segments several times, 16 at once.
- A node with no majority reads every run of the last half minute for each question about a token.

## Wrong on the way

- The first runs gave 100 ms for a new record. The load sent no `Efface-Recent`, so each call also waited for a look.
- The mirrors' state first began at a position that 0.3.0's checkpoints lack. A node that replayed the log would have ignored
  every change of the mirrors. The test that compares a replay with an old checkpoint found it.
