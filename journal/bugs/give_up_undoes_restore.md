# A give-up brought back writes that a restore had rolled back

- **Found by** a tester (a model), as a lead with no script.
- **How it showed.** After the restore of an older snapshot, a shard was given up. 42 records from after that snapshot were there again.
- **Cause.** A restore keeps the newer snapshots, and a give-up took the newest of all.
- **Options.** Deleting the newer ones would make a restore of the wrong snapshot final. A new snapshot right after the restore
  leaves a gap, and pushes an old one out.
- **Fix.** The cluster state lists the snapshots that a restore has rolled back, and each snapshot keeps that list as it was. So
  restoring one of them makes it count again. A give-up takes a listed one only if there is no other. Damage to the one that it
  would take leads to a new snapshot.
- **Tests.** The first two in `tests/simulation/restores/test_after_give_ups.py`.
- **Cost.** Two fields in the state. A node whose checkpoint is from an earlier release knows nothing of the restores before it.
- **Not changed.** `efface restore` without `--snapshot` takes the newest, as the manual says. It is the way back from a wrong choice.
