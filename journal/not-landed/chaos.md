# Checking from outside

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [chaos.md](../chaos.md) or rewrote there.

## Slow nodes, and the bug that was missed

**The status that goes back** shows only while a node's steward is behind its serving processes. A cut makes the node's rounds fail, so it answers
503 and shows nothing. That left `pause_child`, which comes a few times in 25 s and picks the steward one time in eight. The new fault `stutter`
stops every process of a node in turn. It gave 38 and 43 violations, against 1 for the old faults on the same day.

**Slow links without netem.** The kernel at hand lacks it. Packets are routed into a tun device, and a small process delays, drops or rations them, and
sends them on through a raw socket. A rule in the router would not have caught replies to clients, whose address is local, so it runs in the node's namespace.

**Slow disks** are a cgroup's limit on the node's own loop device. With cgroups v1, on which alone it was run, the file system's journal is not charged,
so the fault is milder than a real device of that speed.

A run of 90 s with only the new faults (seed 3, three nodes) drew ten, of seven kinds, and passed with 235,490 replies checked.

## After the new catalog, files, lineage and purge

**Every vector had 16 dimensions,** so no run could meet an index frame, which begins at 128, or the codes and rows that are used above 192.
An option would have left the default run as blind. Now every second tenant has 256, and the seed says which.

Seeds 701 to 707 ran on four cores while the code still changed, and the rest on eight each. The load average was 20 to 60. All had one
serving and one store process and, but for 701, `--rate 600` and a copy of the source that nothing changed. No run failed. Seeds 721 to 723
repeat 711 to 713, shorter, since fixes to searches, repair and snapshots had landed meanwhile.

| Commit | Seed | Nodes | Seconds | Settings and faults | Faults, without snapshots | Replies checked | Longest wait for service, s | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30a0d82 | 701 | 3 | 120 | 16 dimensions only; `--rate 300` | 14 | 208,314 | 2.5 | passed |
| ee3fdef ¹ | 703 | 3 | 150 | no encryption; lost and damaged disks, killed processes | 16 | 285,185 |  | passed |
| ee3fdef ¹ | 704 | 5 | 200 | TLS; drew `restore_living` and `gone` | 19 | 158,487 | 17.4 | passed |
| 713d482 | 705 | 5 | 170 | `evict_after_s=200`; slow and lost disks, slow links | 21 | 275,736 |  | passed |
| c336f62 | 706 | 7 | 170 | minorities | 11 | 270,421 | 9.2 | passed |
| cc99bce | 707 | 3 | 170 | outside worker; `restore_lost`, old shards, power losses | 18 | 210,621 | 9.1 | passed |
| acf4ed9 | 711 | 3 | 240 |  | 26 | 449,201 | 2.6 | passed |
| acf4ed9 | 712 | 5 | 240 | TLS; drew `restore_living` | 29 | 485,799 | 8.1 | passed |
| acf4ed9 | 713 | 7 | 170 | minorities | 10 | 478,075 | 8.3 | passed |
| acf4ed9 | 714 | 9 | 200 | drew `gone` | 28 | 494,590 | 0.4 | passed |
| 7537fa8 | 715 | 3 | 180 | no encryption; `restore_frozen`, old and damaged disks | 18 | 334,944 | 7.1 | passed |
| 2c919ea | 716 | 5 | 180 | slow disks, links and processes | 28 | 398,991 |  | passed |
| 2c919ea | 717 | 5 | 100 | outside worker; `restore_living`, kills | 11 | 224,464 | 8.8 | passed |
| 2c919ea | 719 | 9 | 120 | `restore_lost`, minorities | 5 | 226,248 | 15.0 | passed |
| 7dad7bc | 721 | 3 | 180 | drew `restore_lost` | 13 | 274,443 | 11.5 | passed |
| 7dad7bc | 722 | 5 | 150 | TLS | 28 | 279,790 |  | passed |
| 7dad7bc | 723 | 7 | 120 | minorities | 7 | 225,933 | 10.1 | passed |

¹ Before it was rebased.

| Planted bug, at acf4ed9, in 25 s | Violations |
| --- | --- |
| A stale gate | 440 of `no_leak_after_blocked` |
| An ungated cache | 4,473 of `no_leak_after_blocked` |
| A skipped door | 148 of `no_resurrection`, 9,397 of `no_leak_after_blocked` |
| A missed nested summary | 2,465 of `no_leak_after_blocked` |
| An acknowledgement before fsync | 505 of `no_lost_write`, 16,066 of `searchable_within_60_s` |
| No fence for late writes | 81 of `no_late_write_lands` |
| A revoked token that is remembered | 335 of `revoked_tokens_stay_revoked` |
| A status that goes back | 35 of `status_is_monotonic` |

**What these runs cannot see.** While they passed, the simulation showed two leaks: a snapshot that kept an erased record after a restore,
and three old copies of a shard that served one. The judge does not open snapshots, and a round never loses three disks. Their tenants are also
far too small for the purge that reads only the erased rows' lists, or for a search in steps. No run has lost two replicas for good
beside a third that is slow, which loses the shard.

### Tests that were changed along with the code

Each was compared with its earlier form, and the doubtful ones were run in it. Four then failed, each because its scene no longer came about
or a safe refusal came first, and none for a broken promise.
These had become weaker, and have their check again. The code passes them all.

| Test | What it had lost |
| --- | --- |
| A note that outlived its ticket | It accepted a note that was gone, or whose parents looked right. Now it must be rebuilt, with none of its earlier words |
| Tenants spread under faults | A spread after the faults had ended could satisfy its count of moves |
| Twice the peak | The longest turn was judged only after 0.5 s |
| A batch of searches that fails | Nothing checked that the error's text stays out of the log |
| Large inputs read in steps | It forced the steps, whatever limit the caller gave |
| The catalog's table | Nothing noticed a new field of a head |

Scores above 192 dimensions are now held to about 0.001, where it was 0.0001. That is a change of the product, and the manual states it.
