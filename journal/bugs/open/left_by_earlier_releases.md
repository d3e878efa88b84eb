# What earlier releases have left behind

Each was noted by a developer (a model) while fixing its cause for new data. All are open. The tests are in
`tests/known_bugs/test_earlier_releases.py`, and act the earlier release by patching this one.

| What is left | Why it is open | What ends it |
| --- | --- | --- |
| [Subjects that no log has](../upgrade_forgets_added_subjects.md), in a restore with no later snapshot and in a `give-up` | It needs a pass over the living cluster at the upgrade, and state to say that it has ended | A new snapshot, and deleting the earlier ones |
| [The same subjects, on trusted folders](../trusted_folders_of_an_earlier_release.md) that lack no entry of that release, or get those from a peer or an outside etcd | Nothing tells them from folders that were backed up for the upgrade | Destroying such backups |
| [Moved records that a rebuild put back](../rebuild_after_give_up_leaks.md) | Each replica could turn them into remote records at its start. That drops text by the shard map alone, so a map that a fork of etcd has set back would destroy the only copies. The owner would have to confirm each record first, as it [does for a tenant's first shard](../regrouping_brings_moved_records.md) | A snapshot, and a restore from it |
| [The key of a disk that was swapped](../../keys.md#a-disk-that-is-swapped) | The node [rotates its key by itself](../early_swap_keeps_key.md), but erasures do not wait for that | That rotation, which needs three nodes |
| [A lost shard's neighbours wait](../lost_shard_holds_neighbour.md) | It is not enough that all snapshots are from after the upgrade: their files still hold older rows, whose later subjects no log has | A replica's return, or a `give-up` |
| [Sealed snapshots count as plain](../plain_files_in_versioned_bucket.md) | The old log does not say, and a plain file that is deleted already may have left a version | Turning versioning off |
