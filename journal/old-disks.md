# Old and empty disks

## The problem

A node restored from yesterday's copy has a folder that is whole and consistent. Its etcd member has forgotten votes
and entries, and its replicas have forgotten erasures. Nothing inside the folder can show this.

## Options

| Way | Why not, or why |
| --- | --- |
| Wait for etcd to panic (`tocommit ... out of range`) | It does so only when a leader remembers more of it. With no leader, it votes. Kept as a second line. |
| Distrust every restart | After a power cut of all nodes, none would be left to catch up from. |
| Always ask peers | Two of three nodes could not restart while the third is away. |
| Compare with the clock | A long outage looks like an old copy, and clocks are wrong. |
| **A rising stamp, copied to memory and to peers** | A restart decides alone. Only a reboot needs peers. |

Only the last was built. The others fail on a case that we must survive, so there was nothing to measure.

## The stamp

It rises every 200 ms, and at start and stop. It is fsynced before memory or any peer sees it, so a power cut cannot
make a current disk look old. The verdict is a pure function in `cluster/etcd/verdict.py`, tested as a table.

The file is written in place, two slots in turn. Writing a new file and renaming it would stop the stamp on a full
disk. The file is made only once: a folder that is emptied under a running node must not get a fresh stamp.

Cases that the simple rule (equal is current, behind is old) gets wrong:

- **A peer stayed up, but was cut off.** It remembers a low stamp, and would vouch for any copy made since. So a peer
  vouches alone only if it heard, first hand, one of the disk's last ten stamps. Nodes also pass on what they heard.
- **The copy in memory is stale**, because the disk ran on another machine meanwhile. More than one behind, it is ignored.
- **A peer has lost its own disk.** Its silence about us proves nothing, so it does not count towards "enough others".
- **First start, or a return with an empty disk?** Nothing local can tell. A node is new only if enough peers have
  never heard of it, and it tells them its stamp before etcd starts. The price is that founding waits for three of
  three, or four of five: two blank nodes of three look just like two wiped ones whose third holds everything.
- **Everything was wiped on purpose**, as before a restore. The copies in memory say "old" on every node, and each
  would wait for the others for ever. So an empty disk starts afresh if every other control node answers and none
  remembers it. That also founded a second history on unmounted volumes, so it now holds only for a node that has
  never had data, by a file beside its settings and by [the recovery bundle](outside-witness.md).
- **A machine is restored with its memory.** The check at start passes. The first exchange of stamps shows a peer
  that knows more, and the node starts again as old. This is detection, not prevention.

After a verdict of old, the stamp leaps by 2^32, so that copies from the lost history stay behind too.

## The repair

The verdict and the retirement of etcd's folder are one write. The node then removes its old identity through the
other members, wipes the folder, joins as a learner and promotes itself. No progress is recorded between these steps:
each attempt starts from etcd's current list. Tests stop the node on each side of each step. The wipe follows the
removal, so if a majority never comes back the folder is still there for `--trust-disk`.

From the start of an emptied node to its vote takes 1.0 s (journal/etcd.md has the other cases).

The disk that it had before still holds replicas and key shares; [keys.md](keys.md#a-disk-that-is-swapped) deals with those.

## What it does not catch, or cannot mend

- A copy that is less than one stamp (200 ms) older than a crash. After a reboot the margin is what peers last heard:
  up to a second for a node outside the control set.
- A copy made within two seconds of a peer being cut off, if after a reboot that peer alone answers.
- Some files of `shards` put back by themselves, or all of it from under a second before the node stopped, while no other replica is up.
- An old disk on a single node that has also rebooted, with no newer bundle: there is no evidence anywhere. If it has not rebooted, the node
  refuses to serve until it is started with `--trust-disk`, because it has nobody to learn the lost erasures from.
- Old or empty disks on a majority of the control nodes. The cluster waits, and says so.
- After a power cut of all nodes that share no bundle, two of three are not enough: they wait for the third, or for `--trust-disk`.

## When only `shards` is old

The node passed as current, and its replicas opened before they had been compared. It served certified people for 0.9 s.

| Option | Why, or why not |
| --- | --- |
| No replica answers after a start until it has been compared | The last living replica of a shard could never answer again after a restart |
| Raise a count with each write | It doubles the fsyncs |
| Raise it soon after a write | A copy from a quiet hour passes if the node dies just after its next write |
| **Raise it every second, in `shards` and then in `control`** | Two small fsyncs a second for each store process. The second was first left out, but a power cut could then take back the evidence |

A node that finds the first count behind the second declares its replicas suspect before any opens. With that check
switched off, all six cases of `tests/simulation/test_old_shards.py` fail. A missing folder, such as an unmounted volume, counts as old.

## A copy that is younger than the count

The count leaves a second. In the simulation, a record gained a subject, she was erased, and every node lost power, all
within one count. The node whose `shards` was put back then served her record. And when its peers loaded more slowly, it
dropped one as silent, overwrote it when it came back, and dropped the other: an acknowledged write was lost.

| Option | Why, or why not |
| --- | --- |
| Note each synced write in `control`, with no fsync | A power cut takes the note back, and that is when folders are restored |
| Step out of the shard at every start | After a power cut of all nodes, nobody is left to be compared with |
| **Answer only once compared with one peer, or when none is up** | No cost but at a start. It also covers single files, and a whole disk from under 200 ms before |

A peer that is loading counts as up, so a shard answers when its second replica has loaded, not its first. A replica that
goes on alone has its old peers merged when they return, as after a start with a bare majority.

That debt was first kept in its memory. With seven nodes, spares were filled from the old copy, the replica restarted or
handed over, and the next primary overwrote both returning peers: a write on two sound disks was lost. All three replicas
had been lost at once, which the failure model excludes, but waiting would have kept the write. So the replica now logs
`Uncompared` before it answers. That does not count as a loss for the doors (`Losses.latest_at`): any staggered start
can leave a replica alone, and each would make the cluster look up every later write.

Still open: two such copies vouch for each other, and overwrite a third that was dropped while it loaded.

## Every replica is old

With none trusted, all are merged, which is right when each has lost something else. It was thought that three old copies
only lost writes. A scenario showed a certified record served again: it had gained its subject after the copies were made.
The log names the records that each erasure reached, but a door asked it only if its own process had found `shards` old.
Three old disks passed that by, and so did three old folders after a second start.

| Change | What it closes |
| --- | --- |
| A replica that loads files while it is suspect has its door ask the log | Old disks, and a restart before the merge |
| The primary logs `Salvage` before it merges, so that every door asks from then on | A restart after the merge, while the record is only hidden. Without it, that case fails with old folders |

Refusing the merge, as for three empty disks, would also stop shards whose replicas each have a different bad sector.
So the merge stays, and the primary logs an error. With no bundle and no snapshots the log names no records, and they return.
