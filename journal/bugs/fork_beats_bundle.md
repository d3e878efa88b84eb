# One node's short log replaced the majority's

Found by a tester (a model), with the scripts `fork_beats_bundle`, `fork_forgets_archive` and `fork_loses_tenant`.

**How it showed.** One node missed some entries, an outside etcd was restored from a backup, and that node was the first to
reach it. The others gave their logs up. A tenant with acknowledged writes was gone, or the cluster forgot its archive
and certified erasures without it. The cluster was healthy.

**Cause.** A node took the store's word for where the log ends. The bundle was compared only at a start, and no peer was
ever asked. Of the log that lost, only tombstones were carried over.

**Fix.** A node asks the voters for entries past its own, and appends only once a majority has none (`control/tips.py`).
With an outside etcd it asks before every append. With the nodes' own, which cannot go back while they run, it asks until
its start is in the log. A voter that has not yet compared its log with the bundle does not count.

With an outside etcd a node also syncs each entry. Otherwise a power cut and a restore of etcd together left the last
entries nowhere (`test_a_power_cut_after_which_an_outside_etcd_is_restored_loses_nothing`).

Carrying more kinds of command over was rejected: most name positions or epochs of the lost log, and a tenant that is
made again may get other shards. Asking only at a start misses a node that was frozen. A fork is still possible if the
store is restored between a node's question and its append, and other nodes have appended in that time too. It is then
handled as before.

**Tests.** `test_a_tenant_is_kept_when_the_one_node_that_missed_it_is_first_at_the_restored_etcd`,
`test_the_voters_keep_a_node_that_lags_from_writing_on_top_of_the_loss`. The two tests of what lies behind this check
now switch it off.

**Cost.** With an outside etcd, one more round trip to the voters and a sync on every node for each entry, and no entry
without a majority of the voters. Every read and erasure needed that majority already.
