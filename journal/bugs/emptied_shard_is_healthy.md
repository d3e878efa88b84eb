# A shard whose three disks were emptied came back healthy

- **Found by** a developer (a model), on seven machines ([not-landed/lost-shards.md](../not-landed/lost-shards.md)).
- **How it showed.** 3,770 acknowledged writes were missing, and status said `healthy`.
- **Cause.** Three suspects are merged, and a merge of nothing passed for a repair.
- **Fix.** A node's start tells the log which shards it has no folder of. A shard whose replicas have all come back so is lost, until
  a disk is put back or an operator gives it up, which also loads the snapshot.
- **Tests.** `tests/simulation/replication/test_emptied_shards.py`.
- **Cost.** Such a shard waits for an operator.

## When only a shard's folder or its segments are gone

- **Found by** a tester (a model), with the script `emptied_shard_is_healthy`, and by damaging each kind of file of a lone node.
- **How it showed.** The cluster was healthy, whole searches found nothing, `give-up` was refused, and the next snapshot was empty.
- **Cause.** Only a start with no `shards` folder at all counted. What a manifest showed made a replica merely suspect.
- **Fix.** A replica that finds a synced segment missing or empty tells the log, and counts as emptied. It keeps that in its manifest
  until it is whole again, so a restart does not forget it.
- **Later.** [Damage within files, and old disks](silent_salvage.md), count too.
- **Test.** `test_a_shard_that_lacks_a_file_on_every_replica_is_lost_until_it_is_given_up`.
- **Cost.** A shard also waits for an operator if each replica lacks another file. `give-up` merges them, and then loses nothing.
