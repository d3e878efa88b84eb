# A give-up deleted artifacts on a shard that had lost nothing

**Found by** a tester (a model), with the script `give_up_deletes_other_shards_artifacts`.

**How it showed.** A record was deleted and written again after the snapshot, and an artifact with a recipe was made from
it on another shard. When the record's shard was given up, the artifact was deleted for good.

**Cause.** The replay of the [facts](../facts.md) left an ordinary marker, and an artifact goes with its last parent. A
snapshot that held the marker did the same. Mostly the write that undid the deletion had no fact either, since its primary
had changed the record before.

**Fix.** Such a write always has a fact. The replay then sets the marker's `undone`, which its remote records take over, and
artifacts await such a parent. A write or a new deletion clears it. To report the marker as unknown would have left out
the artifacts of its own shard, and would have left the deleted text in those that have other parents.

At first an artifact that was rebuilt from its other parents never got the record back, since the marker was forgotten, or
its record took a new number. Such a marker now keeps its number, and stays while any artifact awaits a record.

**Test.** `tests/simulation/restores/test_lost_revivals.py`.

**Cost.** A write of a deleted record waits for the bundle. The details of records and remote records have one more field.
