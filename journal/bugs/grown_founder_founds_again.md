# The first node of a grown cluster founded a second one, or never came back

- **Found by** a tester (a model). Scripts: `grown_founder_founds_again`, `grown_founder_cannot_return`,
  `grown_founder_cannot_refetch_log`, `last_founder_cannot_refetch_log`.
- **How it showed.** Rebuilt from its folder in DIR while the others were paused, n1 founded a cluster, and acknowledged
  writes and erasures that were then lost. With an empty disk after its vote had passed on, or with a corrupt `log.db`, it
  waited for ever.
- **Cause.** A node's folder named only the nodes of the day on which it was written, and the note that it had run lay only on
  its machine. The log process asked only those nodes too. The only voter of two founders also took the other's silence for a no.
- **Fix.** `cluster/etcd/history.py` keeps two files beside `node.toml`: that the node has run, and whom to ask for the voters.
  `cluster add` and `cluster replace` write them into every folder in DIR before they admit a node, and a running node keeps its
  own up to date. A node that no voter answers asks those peers. Until its start is in the log, the log process uses the voters that
  the warden has noted. A node with an empty disk founds only when the other founders have answered.
- **What no fix can reach.** A copy of the only founder's folder from before the growth, on an empty machine that sees no bundle,
  has exactly the bytes of a first start.
- **Tests.** `tests/cluster/test_grown_founder.py`.
- **Cost.** At the first start of two nodes, the voter waits for the other.
