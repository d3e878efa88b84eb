# `--trust-disk` put an old folder into a cluster that ran without it

It was a documented limit (N5), with no script.

**How it showed.** With real etcd members: one of three was started on an old copy with the flag, as when it is left in a
unit file. It ran its old member with a vote, and its start was logged as that of a current disk. So its replicas counted
as whole, and the newer disk's key was not revoked.

**Cause.** The flag overruled every verdict, also where nothing needed overruling.

**Fix.** A node whose disk is known to be old asks the other voters. If a majority of all voters has passed its own check
and runs, the flag is ignored, and the node catches up like any old disk. Asking only whether they know a later stamp was
rejected: nodes that all start from backups of different ages would each give way to the others.

**What no fix can reach.** With no such majority, the flag is the operator's word that the newer folders are lost. What only
those hold is then gone, whatever the node does. The bundle gives the erasures back.

**Test.** `test_an_old_disk_is_not_trusted_while_a_majority_runs_without_it` in `tests/etcd/test_old_disks.py`.

**Cost.** Up to a second more at such a start.
