# Trusted folders of an earlier release brought erased records back

Found by a tester (a model), with the script `backup_of_an_earlier_release_revives`.

**How it showed.** Under e2178d0 a data folder was backed up, a record gained a person, and she was erased. After the upgrade
and all its steps, the backup was started with `--trust-disk`. Her record was served, and her erasure said `complete`.

**Cause.** Releases before 1d888f0 logged neither gained subjects nor reached records, so the log had nothing to give back.
The start was accepted all the same.

**Fix.** A trusted start takes no entry of the first format from the bundle (`cluster/bundling/site.py`): such an entry shows that
the earlier release ran on after the backup. The node waits and says why. A restore is still possible.
A node with no log at all is not refused, since that says nothing of its replicas' age. The upgrade's steps now say to destroy such backups.

**Not done.** Refusing every folder of those releases would also refuse the backup that is made for the upgrade, which is whole.

**Left.** The check does not fire if the earlier release logged nothing after the backup, or if a peer or an outside etcd
supplies the entries. Since then, [the pass at the upgrade](../upgrade-pass.md) logs those subjects.

**Tests.** The two of folders in `tests/simulation/upgrades/test_unlogged_subjects.py`.

**Cost.** A cluster whose only copy is such a backup, with no snapshot, cannot be started beside its bundle.
