# A cluster of two stops when its first node's disk is swapped

**Found by.** A tester (a model), with the script `first_of_two_never_returns`.

**How it shows.** n1 of two starts on an empty folder, and the cluster never becomes healthy. With its own etcd, n2 answers 503.
The manual's section on swapping named this very node, and said to destroy the disk.

**Cause.** The voter's disk has the only member of etcd, and the only share of every key.

**Mended in part.** The manual now says not to swap that disk, and what to do instead. The cluster behaves as before.
On real nodes it came back whole once the disk was put back.

**A likely fix,** which was not tried, has two parts.

| Part | Its price |
| --- | --- |
| Each of two nodes holds every key whole | The second node's swapped disk could then no longer be revoked. Today it is. |
| `cluster recover` counts a node that says that its disk is empty | Its earlier disk is a whole majority of the voters, and may run elsewhere. Only the bundle would shut it out. |

**Test.** `test_the_first_node_of_two_comes_back_on_an_empty_disk` in `tests/known_bugs/test_stuck_membership.py`.
