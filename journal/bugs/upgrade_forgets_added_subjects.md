# A snapshot from before the upgrade parted a record from a person

Found by a tester (a model), with the script `upgrade_forgets_added_subjects`.

**How it showed.** Under e2178d0 a record gained a person after a snapshot. The cluster was upgraded, and later restored from
that snapshot. The person's erasure completed, and the record was served.

**Cause.** That release logged no subjects, and the upgrade only took a new snapshot. The older ones stayed restorable.

**Options.** Refusing every such snapshot takes backups away. Logging at the upgrade needs a pass over the living cluster, and
state to say that it has ended, and does nothing for a cluster that is lost before its upgrade.

**Fix.** For a snapshot of such a release, `efface restore` compares the heads of all snapshots, across shards
(`snapshots/restore/unlogged.py`). It logs the subjects of each record whose rows differ, before the entry that founds the new cluster.
They count as older than every tombstone, so an erasure that is still open reaches them too. If the cluster took snapshots after its
upgrade and none of them can be read, the restore is refused before it claims anything.

**Left.** If no later snapshot was taken or kept, nothing knows of the change. A `give-up` that falls back on such a snapshot
does not compare. Both were ended later by [the pass at the upgrade](../upgrade-pass.md).

**Tests.** `tests/simulation/upgrades/test_unlogged_subjects.py`.

**Cost.** Such a restore reads the heads of all snapshots twice, and keeps each record's key and subjects in memory. `LogSubjects` has one more field.
