# Old folders that were started with `--trust-disk` wrote their log over the bundle's

**Found by** a tester (a model), with the script `trust_disk_forks_log`, in about a third of its plain runs. Its
`trusted_nodes_admit_each_other` shows the first cause alone, and `old_folders_late_bundle` the second with no `--trust-disk`.

**How it showed.** The nodes said that the bundle had forked, and kept only its tombstones. Complete erasures completed anew, so
their certificates failed. Records that an erasure had reached by a gained subject were served again. Later snapshots and tokens
were forgotten, and certificates did not list those snapshots.

**Causes.** There were two, and each was enough.

1. While the first look at the bundle waited for etcd to elect a leader, the nodes vouched for each other, and appended.
2. The node that stopped last left its `Stopping` in etcd's log, uncommitted. The cluster dropped that entry, and the copies committed
   it. So their log was no longer a beginning of the bundle's, and passed for the winner of a fork.

**Fix.** A node that starts goes by the word of others only after a look has failed, and not while it lacks entries that it has seen
in the bundle. One whose last entry alone differs from a longer bundle counts as behind. If it is trusted, it puts the bundle's entry
in that one's place in etcd, makes its databases again without that entry, and takes the rest from the bundle. There can be only one such entry, since each append names the last.

**Wrong guess.** That the stray entry was the whole cause. The script still failed with only that fixed.

**A bug of that fix**, found by a tester (a model) with `01_trusted_nodes_all_forget_log.py`. Each node at first forgot its whole log, all at
once. Where etcd had been trimmed and the bundle replaced, nothing then said where the bundle was, and the nodes never started. After a `cluster recover` they
took their own bundle for another cluster's (`02_recovered_cluster_locked_out.py`). Each now
keeps the entries before the stray one in `control/kept`, and reads them back.

The same came of a stray entry that etcd committed only after the nodes had taken the bundle's (`03_trusted_nodes_restart_forever.py`). No
node's log had it, so the first append met a fork. A trusted node that has yet to start now replaces that entry too, and forgets nothing.

**Tests.** `tests/simulation/control_log/test_stray_entries.py`, and `test_only_the_last_entry_is_replaced`.

**Cost.** A node that starts while the bundle hangs waits 3 s longer. With a stray entry each node holds its log in memory and writes it once more, and all
replicas are compared.

**Left.** With an outside etcd only the first cause is fixed. If only some of the old folders are trusted, one of the others that has
just left a fork can still append before the entry is replaced. That was read in the code, and not seen. In the simulation, one trusted node
with the bundle's log and two untrusted ones with the stray entry [waited for each other](one_trusted_node_waits.md). Those two say that they need `--trust-disk`.
