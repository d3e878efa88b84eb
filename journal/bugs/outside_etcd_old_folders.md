# With an outside etcd, nodes on old folders served

Found by a tester (a model), with the script `outside_etcd_old_folders`.

**How it showed.** All nodes started once on folders from a backup, or on empty ones. They served without the later
writes, certified a person who had a record on the right folders, and then refused those.

**Cause.** Old nodes waited only because they could not run their own etcd. An outside one let each log its old disk.

**Fix.** An append needs the word of a majority of the voters ([fork_beats_bundle](fork_beats_bundle.md)). With an outside
etcd, a voter on an old or empty disk does not count until its start is in the log.

**Test.** `test_nodes_whose_disks_are_all_empty_write_nothing_to_an_outside_etcd`.

**Cost.** With an outside etcd, a majority of voters on old disks needs `--trust-disk`, as it does with the nodes' own.
