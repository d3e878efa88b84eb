# An old disk that nothing shows to be old misses a write

Two documented limits, N34 and N35, shown in the simulation.

**Triggers.** Of three nodes, n2 is down, and n1 and n3 acknowledge a write. All lose power. n2 returns, and n1 returns on a
copy of its disk that is younger than its stamp in the bundle, which is a few seconds old. n3 stays away. Or, of five nodes, a
shard's three crash, and one returns on a copy from under 200 ms before.

**What holds.** No erasure is lost. The write returns with a node that has it, unless that node has been revoked.
A shard [does not answer](../last-copies.md) without a write that added a subject to a stored record, since the log shows that one.

## The attempt

A replica that has just loaded never answered or led until it had been compared with a peer that was in sync
(`replication/startup_comparison.py`, one line). Both tests below then passed. Of 56 other tests of losses, five failed, among them
`test_a_lost_shard_holds_up_only_its_own_tenants_and_loses_nothing_if_a_replica_returns`. A shard whose last replica had merely
restarted was not searched or written again, and none of its erasures completed, though a majority was up. That trades a wrong
answer outside the failure model for two broken promises inside it, so it was taken out.

## What no fix can do

Take a write that is acknowledged while only a majority M is reachable, and that waits for nothing outside the nodes. Let R be the
other nodes and one replica r of M. R is a majority too.

- In history A, power fails just before the write. R returns, and the rest never do. That is the loss of a minority, so the
  shard must be searched within 60 s, and its erasures must complete.
- In history B, power fails just after it. R returns, with r on its disk of history A.

Every disk of R and the bundle hold the same bytes in both, and clocks may be wrong. So the nodes act alike. Whatever they wait
for, be it time, more stamps or the control log, they must go on in A, and so they miss the write in B. More witnesses among the
nodes do not help, since the write must be acknowledged without them. To answer `partial` until the rest are revoked only puts it off.

The same holds while a shard has two whole replicas and a spare, with r as either of the two. A second old disk, or an empty one, in R
changes nothing, since it can be old or empty in both histories.

## The fix

Only the bundle can tell A from B, if the write changes it before it is acknowledged. Up to four nodes, that is needed while a
shard has two members. From five up it is needed always, or whenever the write does not also reach enough other nodes. Each such
commit would wait for the bundle's store, and writes would stop while it is away. The shard in B would be lost until its node returns.
[That is now built](../facts.md): a replica that could not be compared with all its peers checks its seqnos against the bundle's.
The results of jobs are not noted there, since they can be made again.

**Tests.** `test_a_bare_majority_with_an_old_disk_misses_no_write` and
`test_a_disk_from_just_before_the_last_write_does_not_answer_alone` in `tests/simulation/replication/test_unnoticed_old_disks.py`.

On five real nodes, once each, a shard's three were killed and one returned with its `shards` and `control` folders from before the
last write. Before the fix it answered without that record. With it, it refused until its peers were back.
