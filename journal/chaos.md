# Checking from outside

## The problem

A checker that shares code or beliefs with the cluster shares its mistakes. So `efface chaos` was written from the
promises and the user documents, without reading the implementation. It has its own HTTP client, since the product's
client retries and would hide what was sent, and its own certificate verifier.

## Decisions

- **Canaries instead of a lineage model.** Every id and text names its owner, and a summary holds the words of the
  records behind it. A leak is then one regular expression over a reply's raw bytes, whatever the path or the field, and
  the same expression searches the disks. The price is that vectors are not traced.
- **Record first, judge later.** What a client remembers only steers the load. The judge derives everything from the
  requests and replies, with two times for each item: possibly erased (asked) and surely erased (acknowledged).
- **Power loss on one machine.** SIGKILL leaves the page cache, so it cannot show an acknowledgement before fsync. Each
  node gets ext4 on a loop device, which is shut down without flushing. A test shows that an unsynced write is lost.
- **Routing rules instead of a firewall.** The run routes between the nodes' namespaces, so `ip rule ... blackhole` cuts
  one direction or one range of ports, and needs only iproute2.

## What went wrong in the harness

- libfaketime 0.9.10 makes Python's `time.sleep` fail with EINVAL when only the wall clock is faked. Nodes with a wrong
  clock get a `sitecustomize` that sleeps in `select`.
- Deleting a routing rule could match a narrower rule of a concurrent cut. Each cut now has its own priority.
- `pause_etcd_leader` never happened in the first four runs, because etcd wants TLS even when the cluster does not. The
  counts by kind showed it.
- The first load erased so eagerly that few summaries had a parent left: 2 in an 8 s run, and `too_idle` failed it. The
  load now gives most summaries a parent that nobody erases.

## What the first runs found

Ten runs of 150 to 400 s on three and five nodes, with and without encryption and TLS: 1,240 faults (103 of them
snapshots) and 11.65 million checked replies, in 26 minutes on about eight cores of a busy machine.

One promise was broken, 19 times in three runs (seeds 2, 4 and 5): a job's result that had been stored was answered
`stored` again when it was repeated after its input's erasure. No read or disk showed the erased data. `no_resurrection`
is the check for it.

## Planted bugs

`python -m tests.chaos.planted 25` patches one bug into the nodes and runs 25 s of faults, with seed 1.

| Bug | Violations of the expected checker |
| --- | --- |
| A stale gate | 526 leaks |
| An ungated cache | 8,334 leaks |
| A skipped door | 84 resurrections, 6,660 leaks |
| A missed nested summary | 4,469 leaks |
| An acknowledgement before fsync | 595 lost writes |
| A status that goes back | 26 steps back |

The first version of the fsync bug, which skipped it only on backups, was **not** caught. The primary had synced, and a
new primary merges from it, so no client lost anything. Only the simulation, which looks at the disks at the moment of
the acknowledgement, sees that one. The table's version skips it everywhere.

## Five longer runs, at 598f73d

Each had `--seconds 660`. They ran side by side on 20 cores, at a load average of up to 150.

| Seed | Nodes | Settings | Faults, without snapshots | Replies checked | Verdict |
| --- | --- | --- | --- | --- | --- |
| 7101 | 3 | | 178 | 2,490,480 | 4,214 false alarms |
| 7102 | 5 | | 188 | 2,483,118 | 776 false alarms |
| 7103 | 3 | no encryption, outside worker | 179 | 2,673,232 | passed |
| 7104 | 5 | no encryption | 199 | 2,565,561 | 1,786 false alarms |
| 7105 | 3 | TLS, outside worker | 79 | 1,259,994 | **a node never recovered** |

**Seed 7105.** `torn_tail` cut 253 bytes off a node's `control/log.db`. The page checksums did not report it, and the
missing bytes read as zeros, 245 of them inside a log entry. Decoding failed, and the log process crashed at each of 72
starts. The run's other violations were questions that this node did not answer.

**The false alarms.** A clock that jumps past 02:00 starts the nightly job. `only_written_data_is_served` knew only the
artifacts that the load had posted, and took `nightly/...` for another tenant's. Judged again with a checker that
requires every record quoted in such a summary to be the tenant's own, the same three histories pass.

**In the logs only.** After partitions, the log process reports an unhandled `RuntimeError` from a TLS write to a closed
connection ([explained since](assumptions.md#libraries)). Around faults, the archivist reports `cannot use .../drafts/...: No such file or directory`, and one snapshot
failed with those words. Copies of the bundle and snapshots from the ends of 7101 and 7104 both restored to a healthy cluster.

## What chaos does not ask, checked with a script

Three and then five nodes went through 24 faults each: kills of one or all, pauses, and empty and old disks.

| Promise | Result |
| --- | --- |
| `if_version` has one winner | 31,709 conditional writes stored by eight clients; no version had two winners, none was lost, and none refused at its first try was kept |
| The event feed resumes on any node | 22,632 events, with each page from a random node, equal to every node's whole feed |
| The audit trail is the same everywhere | It was |
| A revoked token works nowhere | 3,976 answers, all 401 |

A suggestion can be wrong without `partial`. On two shards with 8,000 phrases of count 3, the one phrase of count 4 was
passed over at `k=1` in six tenants of eight.

## Eight runs, at 05534b5

Each had `--seconds 660`. They ran side by side on 32 cores, at a load average of about 150. None was repeated.

| Seed | Nodes | Settings | Faults, without snapshots | Replies checked | Verdict |
| --- | --- | --- | --- | --- | --- |
| 7105 | 3 | TLS, outside worker | 130 | 1,921,303 | **a rebuild failed; a disk stayed full** |
| 7201 | 3 | | 168 | 2,551,671 | **a rebuild failed** |
| 7202 | 5 | | 201 | 2,374,066 | passed |
| 7203 | 3 | no encryption, outside worker | 161 | 2,323,414 | passed |
| 7204 | 5 | no encryption | 195 | 2,424,252 | passed |
| 7205 | 5 | TLS, outside worker | 185 | 2,186,947 | passed |
| 7206 | 3 | no encryption | 162 | 2,418,821 | passed |
| 7207 | 3 | TLS, no encryption | 167 | 2,186,662 | passed |

**The rebuilds (the product).** Both overlapped a node's absence past `evict_after_s`, and ended after 16 s with `n3 could
not be rebuilt: shard 0 does not have all its replicas in sync` (n2 and shard 3 in 7105). The manual says that a shard waits.

**The full disk (the harness).** `Disk.make_room` does not sync its unlink, and a `power_loss` 0.4 s later brought the
filler back. n1 never started again, and a stuck run reads everything only once. That left n1's questions and all
consistency proofs unanswered, 7 certificates unfetched and 7 erasures open that were 2 s old when last seen. On the other
nodes every record was there, but 229 summaries were not, up to 267 s after an erasure. The outside worker was still
handing in results, so a backlog is likely, and not proven. The run's five torn tails stopped no node.

**The checker for nightly summaries** flags one that is empty or quotes a foreign or unknown record. It no longer flags a
record's id in a hit's `artifact` field; a separate pass over these eight histories found none in 3.9 million such hits.

## Five runs, at 9b7258c

They follow the fixes of 2fa09fe. Each had `--seconds 270`, side by side at a load average of about 80. None was repeated.

| Seed | Nodes | Settings | Faults, without snapshots | Rebuilds | Replies checked | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 7105 | 3 | TLS, outside worker | 68 | 2 | 697,720 | passed |
| 7201 | 3 | | 71 | 2 | 819,107 | passed |
| 7301 | 5 | no encryption | 74 | 1 | 829,068 | passed |
| 7302 | 3 | only `rebuild`, `away`, `cut_off_past_eviction` | 13 | 0 | 756,044 | passed |
| 7303 | 3 | the same, and `snapshot` | 14 | 5 | 785,184 | passed |

Only 7303 tests the rebuild's fix: two rebuilds overlapped `cut_off_past_eviction`, and each was done after 34 s. None
overlapped `away`. Seeds 7105 and 7201 had failed 346 s and 620 s in, which these runs do not reach. Without `snapshot`,
`--fault rebuild` does nothing and the run still passes, as 7302 did. No run tested the fix of `full_disk`.

2fa09fe weakens no check. A hit's `record` must be a written record, and its `artifact` must not be one.

## Twelve runs, with tenants spreading and rebuilds cancelled

A list of every promise in the manual showed four with no judge on real processes. From the third run on, the fault
`spread` moves a live tenant's records, three rebuilds in ten are cancelled, and two checkers are new:
`swapped_disks_are_revoked` and `artifacts_go_with_their_record`. `empty_disk` and `old_disk` keep the node down for a
moment, so that some erasures are blocked meanwhile. Against 0.1.0's nodes the first checker objects to 6 certificates of 6.
Here it had 8 to judge, and the second had 44 records.

The runs had `--seconds` from 150 to 220 and went two at a time, at a load average between 10 and 150. None was repeated.

| Nodes' commit | Seed | Nodes | Settings | Faults, without snapshots | Replies checked | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 1585b4e | 951656192 | 3 | no encryption, outside worker | 60 | 707,248 | passed |
| 1585b4e | 157066606 | 5 | TLS | 70 | 887,389 | passed |
| 1585b4e | 660068096 | 3 | 9 kinds of fault | 58 | 378,399 | passed |
| 1585b4e | 61971866 | 5 | 10 kinds of fault | 57 | 493,661 | passed |
| 3064c5a | 280239239 | 3 | TLS | 37 | 472,606 | passed |
| 3064c5a | 919807995 | 5 | no encryption | 64 | 545,309 | passed |
| b35cc5d | 1073687825 | 3 | no encryption, 7 kinds of fault | 60 | 361,420 | passed |
| b35cc5d | 1073360230 | 5 | outside worker, 9 kinds of fault | 92 | 338,290 | **a summary did not come back** |
| 4942317 | 395142014 | 5 | outside worker, 9 kinds of fault | 119 | 394,941 | passed |
| 4942317 | 363454545 | 3 | TLS | 64 | 642,230 | passed |
| 4942317 | 563024376 | 3 | no encryption | 73 | 778,188 | passed |
| 4942317 | 392110825 | 5 | TLS, outside worker | 86 | 832,413 | passed |

**The summary (the harness).** A client asked once for its own tenant's erasure, during a power cut, and left the tenant.
The erasure never happened, so its summaries were owed, but the final worker served only the shared tenants. Started again
from the kept disks, the cluster had the job waiting, and one lease built the summary. The final worker now serves every
tenant whose erasure got no reply. No checker changed.

**The logs of runs that passed** showed two flaws. An archivist that had been replaced reported objects as missing, which
b2df67e ended. The end of a cancelled TLS dial was logged as an error eight times, past a filter that had been tested only
with a stand-in for uvloop's transport; b35cc5d ended that.

All six planted bugs were caught at 3064c5a, in 25 s each.

## Five runs, at 6f2ff30

Each had `--seconds 660 --rate 1200`. They ran side by side at a load average of 60 to 80. None was repeated.

| Seed | Nodes | Settings | Faults, without snapshots | Replies checked | Verdict |
| --- | --- | --- | --- | --- | --- |
| 331439428 | 3 | | 201 | 2,117,360 | passed |
| 452392345 | 5 | TLS | 250 | 1,989,056 | **30 certificates with an unexplained `revoked`** |
| 1026417459 | 3 | no encryption, outside worker | 187 | 2,048,740 | passed |
| 341723512 | 5 | no encryption | 253 | 2,345,100 | passed |
| 90486315 | 3 | TLS, outside worker | 190 | 1,953,190 | **58 of the same** |

**The revocations (the checker).** In both runs `torn_tail` zeroed the second slot of `etcd/notes`, which held a stamp that
was synced and that peers had heard. What was left is the same as an older copy of the disk, so the node said that its
folder was old and revoked itself. That is the safe answer, and the certificates were true. A write torn by a power cut
cannot cause it, since a stamp is shown to nobody until it is synced. The checker dated from before nodes revoked
themselves. At c0057a1 it accepted a revocation after any damage to that one file, and both histories passed when judged
again. That was too loose, since damage to the older slot changes nothing. The fault now records whether the stamp fell.
These two histories lack that mark, so today's judge still objects to them.

**In the logs only.** During `full_disk`, processes end with SQLite's `FullError` or `IOError` and are started again. In
seed 90486315 a node that returned after its eviction was revoked a second time, 1.5 s after the first, which cost it one more
restart. The cause was not looked into.

All six planted bugs were caught, in 25 s each. A script also drove the real clients against three nodes for 120 s, through
12 pauses, kills and stops and a crowd of 700 writers. It checked `if_version`, revoked tokens, the event feed, a rebuild and
a restore, and found no violation.

## Ten more runs

All had `--rate 1200`. The nodes of c0057a1 are those of 6f2ff30. Those of 09cc805 and 6e8250c pace requests only under real
load, and wait 12 ms, not 4, before they ask a further witness. None was repeated.

| Commit | Seed | Nodes | Seconds | Settings | Faults, without snapshots | Replies checked | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c0057a1 | 527660244 | 3 | 420 | TLS, outside worker | 117 | 1,404,209 | passed |
| c0057a1 | 362864252 | 5 | 420 | TLS | 159 | 1,683,733 | passed |
| c0057a1 | 567310542 | 3 | 420 | 5 kinds of fault | 91 | 1,508,557 | **a summary did not come back** |
| c0057a1 | 964443517 | 5 | 420 | outside worker | 160 | 1,766,095 | **two did not, and a lease got 401** |
| 09cc805 | 80626748 | 3 | 360 | no encryption, outside worker | 85 | 552,786 | passed |
| 09cc805 | 349943002 | 3 | 360 | 3 kinds of fault | 50 | 570,064 | passed |
| 09cc805 | 164145418 | 5 | 360 | TLS | 92 | 574,809 | passed |
| 09cc805 | 99882936 | 5 | 360 | outside worker | 84 | 679,180 | passed |
| 6e8250c | 192187475 | 3 | 270 | outside worker, 5 kinds of fault | 52 | 572,491 | passed |
| 6e8250c | 136205389 | 5 | 270 | outside worker | 65 | 588,474 | passed |

**The summaries and the 401 (the harness).** In each run a client left its own tenant and revoked that tenant's worker token,
and the history has no request for the tenant's erasure. A call that finds no connection is not recorded, and one erasure in
three is tried only once. So the final worker did not know of the tenant, and the judge saw no reason for the 401. Started
again from the kept disks, both clusters had the jobs waiting, and leasing them built all three summaries. The final worker
now serves every tenant that is not surely erased, and a token is revoked only after the acknowledgement. No checker changed.

## On separate machines

Before release 0.1.0 there were four runs of `efface chaos --cluster`, two on three nodes and two on five, with TLS and a snapshot in an
S3 bucket. All passed, with 6.4 million replies and 14,609 erasures checked. Each had power losses of a minority and of all
nodes, partitions, an eviction, a 12 s pause, clocks 7 hours ahead and 3 hours behind, 25 to 45 ms of delay with lost,
reordered and duplicated packets, and a machine destroyed and replaced by an empty one.

At 6e8250c, seed 875425602 ran for 4 minutes on five machines of 2 cores, with TLS and `evict_after_s=20`. It passed, with 835,517
replies and 1,044 erasures. It had six power losses (two of all nodes), four partitions (two one-way, one past eviction), pauses of
7 and 12 s, and 24 s of 15 to 25 ms of delay with lost, reordered and duplicated packets, during which a rebuild read from an S3 bucket.
The same faults at 6f2ff30, with seed 1653730431, passed too, with 777,245 replies and 906 erasures.
Each start removed the node's stamp from shared memory, as a reboot would. The logs had no error.

Seven and nine machines of 2 cores came next, with TLS, the bundle in SeaweedFS and real power loss.
[The earlier figures](earlier-scale-figures.md#faults-on-separate-machines-measured) list the faults, which were the same in all four runs. Those
at 010dc3a had the older load, to which the newer checkers do not apply.

| Commit | Seed | Nodes | Replies checked | Erasures | Verdict |
| --- | --- | --- | --- | --- | --- |
| 010dc3a | 903982078 | 7 | 1,191,176 | 1,446 | passed |
| 010dc3a | 782669794 | 9 | 1,226,121 | 1,244 | **failed `custodians_are_truthful`** |
| 4f63a15 | 536570681 | 9 | 1,235,673 | 1,253 | passed |
| 4f63a15 | 1400595401 | 7 | 1,052,648 | 1,236 | passed |

In the failed run the judge had not been told of the emptied disks. Judged again with `--lost-disk`, that checker passed.

## Restores, minorities, write order and health

The recovery bundle, nine voters, sick nodes, `seen`, merges and spellings each came with a promise that only the code's own
tests judged. This time the implementation was read too, after the documents, to find causes and to aim faults.

### Decisions

- **One history across a restore.** The new nodes get the next numbers, and the clients go on reading the old ones. So every
  earlier checker judges the restored cluster too, with one change: a write is owed only if it was acknowledged before the
  snapshot was asked for, or by the new cluster.
- **A fault that stays until the rest serve.** A minority that is out for a drawn time of a few seconds proves nothing about
  availability, since the judge allows any 503. These faults end only when each other node has passed three probes in a tenant
  on every shard, or after 60 s. Such rounds are long, so they get half the time, and brief faults keep the rest.
- **Versions tell the order of writes.** A try is fenced from its reply, or from when its `seen` was given. Content with a
  higher version than a write that started after all its tries were fenced has landed late. A proxy is played by making a
  request, writing something else, and sending it then.
- **Every spelling holds the canary in lower case,** and varies the rest of the address. So the one regular expression still
  finds a leak, and the judge needs no folding of its own.
- **Health is asked on the same connection as a search,** so both answers come from one process at one moment.
- **New kinds of call have their own loops,** so they take no turns from the earlier ones.

### Every run

They went two to four at a time on ten cores of a machine whose load average was 45 to 100, with `--rate` 600 or 800, and
most with one serving and one store process. Seeds 101 to 104 had the earlier load and checkers. Seed 113 ran twice, and
drew no restore the second time, since the draws depend on timing.

| Nodes' commit | Seed | Nodes | Seconds | Settings and faults | Faults, without snapshots | Replies checked | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f33f7fd | 101 | 3 | 150 | | 31 | 292,814 | passed |
| f33f7fd | 102 | 7 | 150 | | 45 | 458,413 | passed |
| d5fc785 | 103 | 5 | 240 | no encryption, outside worker | 39 | 256,659 | passed |
| d5fc785 | 104 | 9 | 240 | TLS | 48 | 313,242 | passed |
| d5fc785 | 105 | 3 | 30 | `restore_frozen`, `kill` | 2 | 32,742 | one false alarm |
| d5fc785 | 106 | 3 | 100 | wrong storage, absent bundle, stuck stores | 4 | 54,788 | too idle |
| 5cce8c3 | 107 | 7 | 170 | minorities | 7 | 406,432 | **a node never recovered;** unhandled errors |
| 5cce8c3 | 108 | 3 | 150 | TLS; `restore_lost`, old shards and bundle, bare majority | 7 | 126,883 | passed |
| 50c1331 | 109 | 5 | 150 | no encryption, outside worker; `restore_living`, stuck processes | 26 | 169,034 | **lost nodes not listed;** unhandled errors |
| ea368e0 | 110 | 3 | 240 | | 22 | 335,178 | **unhandled errors;** 40 false alarms |
| ea368e0 | 111 | 9 | 240 | minorities | 11 | 357,195 | **unhandled errors** |
| 577fb8c | 112 | 3 | 200 | no encryption; `restore_lost`, absent bundle, old storage | 40 | 206,332 | passed |
| ee44c25 | 113 | 7 | 240 | `restore_frozen`, minorities, old shards | 31 | 383,303 | **no service for 121 s after the restore** |
| 547bc49 | 114 | 5 | 240 | TLS, outside worker; drew `restore_living` | 24 | 264,695 | passed |
| af64da4 | 115 | 9 | 240 | drew `restore_lost` | 25 | 418,083 | **no service within 60 s of the restore** |
| af64da4 | 116 | 3 | 200 | `evict_after_s=60`; stuck processes, old shards, cuts | 38 | 276,201 | passed |
| b1096ce | 113 | 7 | 240 | as before | 39 | 486,833 | passed |
| 3972bd8 | 117 | 3 | 200 | `restore_living`, old bundle, lost disks | 14 | 317,841 | passed |
| 3972bd8 | 118 | 7 | 55 | `--cluster`, TLS; three nodes killed for 8 s, one emptied | 1 | 119,839 | passed |
| 7a7593a | 119 | 9 | 150 | `restore_lost`, minorities | 5 | 208,594 | **a bystander's record was lost** |

That is 20 runs, 459 faults and 5.49 million replies. None showed a leak, a resurrection, a late write, a status that went back,
a revoked token that worked, a closed node that served, or a false `healthy`.

### What they found in the cluster

- **A refused write cost a record at the next restore (119).** An update that added a person raced that person's erasure, and
  got `has_erased_subject`. Its subjects had been logged by then. After the restore the record, which was in the snapshot
  and which nobody had asked to erase, was erased. Fixed in 8458582, which retracts such subjects. It showed in one restore
  of nine, so a passing run says little about the fix: `tests/simulation/restores/test_refused_subjects.py` is its test.
- **A restore was down for as long as its log (113, 115).** Every new node appended the whole log to the new etcd, one entry at a
  time: 121 s for 3,970 entries on seven nodes, and 26 to 38 s on three and five. Once etcd began at the restore's entry, three
  nodes served after at most 10 s, and nine after at most 31 s.
- **A tenant that only the lost cluster knew got certificates with no custodians (109).** Its creation had not reached the
  bundle. It held no record in this run, but the restored cluster could not know that. Fixed in 6e4c736.
- **A node that had kept a lost shard's replica never started again (107).** Its steward took a file for a folder, and ended
  every two seconds. Fixed in a428fec.
- **Each write whose client gave up logged an `AttributeError`.** No checker saw it, since no reply was wrong. It was found by
  reading the logs of seed 105, and `no_error_goes_unhandled` dates from then.

### What went wrong in the harness

- Seed 105: a restored record had its snapshot's version, and the lost cluster's higher one was taken for a late write. What the
  lost cluster showed is now compared only with its own writes.
- Seed 106 was down or without its bundle for most of its time, and no added subject was erased. Merges, which take records
  out of the load, now come half as often, and do not count towards the least number of erasures. In that run stuck stores
  also silenced nothing, since searches need no store until there is a tombstone to apply. The fault now sends one.
- Seed 110: a disk stayed out past its eviction, so its node was rightly missing from later certificates. That is now allowed only
  after `evict_after_s`, and if an earlier certificate of the same swap shows the revocation.
- With `--cluster`, a node that returned on an empty disk before its eviction was truly `revoked`, and the judge could not know
  why. `--lost-disk` tells it. Seed 118 has 162 violations without the option, and none with it.
- The test of `--cluster` gave its load 8 s. On a busy machine that rebuilt two summaries, and `too_idle` wants three. It now
  runs until 150 erasures are complete.

### Planted bugs, at ea368e0, in 25 s each

| Bug | Violations of the expected checker |
| --- | --- |
| A stale gate | 138 leaks |
| An ungated cache | 1,428 leaks |
| A skipped door | 39 resurrections, 4,087 leaks |
| A missed nested summary | 388 leaks |
| An acknowledgement before fsync | 169 lost writes |
| No fence for late writes | 59 late writes |
| A revoked token that is remembered | 274 uses |
| A status that goes back | 3 steps back |

No bug has been planted for the checkers of restores, the bundle, outages and health. Each has a bad history in `tests/chaos`.

## After the new index, at 4f63a15

The index had just been rewritten, and the faults above fixed. The runs went one or two at a time on twelve cores of a machine whose load
average was mostly 40 to 110, from a copy of the source that nothing changed. None was repeated. Those marked ¹ had two serving and two
store processes and `--rate 800`, and the rest one of each and `--rate 600`.

| Seed | Nodes | Seconds | Settings and faults | Faults, without snapshots | Replies checked | Longest wait for service, s | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1910546473 ¹ | 3 | 240 | drew `restore_frozen` | 27 | 308,049 | 13.5 | passed |
| 1589119206 | 5 | 150 | no encryption; `restore_living`, stuck processes | 6 | 257,324 | 10.4 | passed |
| 119 | 9 | 150 | `restore_lost`, minorities | 6 | 239,908 | 14.6 | passed |
| 233969639 | 7 | 170 | minorities | 12 | 383,233 | 14.8 | passed |
| 1712963898 | 9 | 240 | drew `restore_living` | 28 | 765,101 | 11.7 | passed |
| 953920697 | 7 | 120 | `restore_frozen` | 1 | 351,444 | 9.4 | passed |
| 592428616 | 5 | 240 | TLS, outside worker; drew `restore_lost` | 33 | 541,922 | 11.8 | passed |
| 1900781412 | 3 | 200 | wrong storage, absent or old bundle, old shards, partitions, killed processes | 49 | 336,347 | 0.3 | passed |
| 1515994599 ¹ | 3 | 120 | swapped disks, torn tails, rebuilds, spreading | 15 | 348,527 | | passed |

That is 9 runs, 177 faults with 6 restores among them, and 3,531,855 replies. The last run was added because the others had drawn no
`torn_tail`, made one rebuild, and given `swapped_disks_are_revoked` no certificate to judge. It gave it 108. No run drew `gone`.

| Planted bug, in 25 s | Violations of the expected checker |
| --- | --- |
| A stale gate | 729 leaks |
| An ungated cache | 5,774 leaks |
| A skipped door | 109 resurrections, 10,203 leaks |
| A missed nested summary | 1,729 leaks |
| An acknowledgement before fsync | 514 lost writes |
| No fence for late writes | 167 late writes |
| A revoked token that is remembered | 655 uses |
| A status that goes back | **Missed** |

The last run ended with no violation at all, and was not repeated. That bug gave 26 violations at first and only 3 at ea368e0, so
25 s may be too short for it; the cause was not found. `status_is_monotonic` does work: it objected 38 times to the stale gate.

### Tests that were changed along with the code

Each was compared with its earlier form. Three had lost a case that the code still passes, and have it again:

- `test_large` erased a quarter of a group to check the group's centroid, where it had erased one row. Centroids now have 4 bits, and
  row 17 leaves no mark in its group's, though row 18 does. The test now erases single rows until one shows.
- `test_buckets` tried unfit buckets only as the bundle, and left the versioned one to tests that skip without MinIO.
- `test_pacing` had made its one quick client four times slower.

The simulation's planted bug "a key that is kept on a new disk" now draws only disk swaps. The usual schedules still catch it, at 5
seeds of the first 60, and first at seed 31.
