# Two recorded waits that did not repeat

**K43: a node on an empty disk cannot find the cluster once most founders are gone.** On real nodes, two of three founders were
replaced, and the third was started on an empty data folder. The cluster was healthy again within a minute. `etcd/history.py`
keeps today's peers outside the data folder.

**K25: with one replica lagging and another node gone for good, a shard waits.** In the simulation, with three and five nodes, one
replica was dropped or given older files, and the primary or the other follower was lost. Writes and erasures went on. With five
nodes they also did if the lagging node had an empty disk. They waited in two cases:

- Of three nodes, one was gone and one had an empty disk. That is a majority lost.
- The node that was gone had the only whole copy, since one replica was dropped and the other's files were put back. The shard is
  then lost, and going on would lose acknowledged writes, so it waits for that node or for `give-up`.
