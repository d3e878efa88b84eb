# A shard whose three disks were emptied came back healthy

- **Found by** a developer (a model), on seven machines ([not-landed/lost-shards.md](../not-landed/lost-shards.md)).
- **How it showed.** 3,770 acknowledged writes were missing, and status said `healthy`.
- **Cause.** Three suspects are merged, and a merge of nothing passed for a repair.
- **Fix.** A node's start tells the log which shards it has no folder of. A shard whose replicas have all come back so is lost, until
  a disk is put back or an operator gives it up, which also loads the snapshot.
- **What is left.** Three old copies that are not empty are merged, with no word of what they lack.
- **Tests.** `tests/simulation/test_emptied_shards.py`.
- **Cost.** Such a shard waits for an operator.
