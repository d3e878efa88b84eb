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
  up to a second for a node outside the control set. Its replicas are still compared before they answer (below).
- A copy made within two seconds of a peer being cut off, if after a reboot that peer alone answers.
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
switched off, all six cases of `tests/simulation/erasure/test_old_shards.py` fail. A missing folder, such as an unmounted volume, counts as old.

### Counting changes, not seconds

The count left a second, and a test that ran fast enough met it. It also said nothing of single files.

| Option | Why, or why not |
| --- | --- |
| Raise both counts with each commit | Two more fsyncs, and `cp -r` of a running node can still pair old segments with a new count |
| Only compare with peers before answering | The last living replica would believe an old folder, and nothing could say that it is old |
| **A manifest in `control`: each segment and its synced slots** | One more fsync a commit. It shows an old folder, an old, short or missing file, and a missing tenant, exactly |
| **And compare before answering** | For a whole disk that is too young for its stamp to show |

A bad entry of the manifest accuses nobody: a power cut can leave zeros at its end, and all nodes would then be suspect at once.

A replica needs as many disks as a write has, its own among them: one peer up to four nodes, and two from five. With one,
two young copies vouched for each other and overwrote the third, which was still loading. A peer that is loading counts as
up. A replica that goes on alone logs `Uncompared` first, so that whoever leads later merges its peers and does not overwrite them.
[not-landed/old-disks.md](not-landed/old-disks.md) has the cases that led to that, and to `Salvage`.
