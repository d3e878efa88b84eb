# Changing `etcd_endpoints` node by node stopped the cluster

Found by a tester (a model), with the script `rolling_change_of_etcd`.

**How it showed.** With erasures arriving, each node was given a new, empty etcd and restarted. The log forked. In three runs of
eight, the cluster was not healthy two minutes later.

**Causes.** Nothing tied a node to its store. The first node filled the new etcd, the voters said that their logs went no further,
and both stores were then appended to. And a node on the lost branch saw the fork only if the store still had the entry just past
its own end.

**Options.** To refuse any change of the URLs would also refuse a new member of the same etcd. Its id does not tell two apart,
since it follows from the peer URLs, and a copy has the same contents.

**Fix.** A voter vouches for a node's appends only once it has found that node's fresh nonce in its own store
(`control/introductions.py`). So only the etcd of a majority is appended to, and the others' status says so. A node that the store
has been trimmed past compares its log with that of a peer which has the store's first entry.

**Not changed.** The tester also read that two nodes on a lost branch can fetch it from each other again. That needs a minority's
branch to win, which [the votes on each entry](../outside-etcd.md) now prevent.

**Tests.** `tests/simulation/control_log/test_changed_etcd.py`. The script holds in three runs of three, one with a copy of the old etcd.

**Cost.** On an outside etcd, a start takes a write and a read for each voter, and most voters must reach etcd for it. A node that is
moved first serves nothing until most voters have followed.
