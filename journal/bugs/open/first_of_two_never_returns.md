# A cluster of two stops when its first node's disk is swapped

**Found by.** A tester (a model), with the script `first_of_two_never_returns`.

**How it shows.** n1 of two starts on an empty folder, and the cluster never becomes healthy. With its own etcd, n2 answers 503.
The manual's section on swapping named this very node, and said to destroy the disk.

**Cause.** The voter's disk has the only member of etcd, and the only share of every key.

**Mended in part.** The manual now says not to swap that disk, and what to do instead. The cluster behaves as before.
On real nodes it came back whole once the disk was put back.

`init`, `up` and `restore` now refuse two nodes, and a removal already left three. A cluster still passes through two as it grows from
one or replaces its only node. It is then as safe as it was with one, and `efface status` asks for a third. Clusters of two that earlier
releases founded run on, with the same warning. Tests: `test_bad_input_is_named_in_one_line_and_nothing_is_written` and
`test_a_cluster_that_has_grown_to_two_asks_for_a_third`.

**Tried in the simulation, and not kept.**

| Option | What happened |
| --- | --- |
| `cluster recover` counts a node that says that its disk is empty | n2 became the voter. n1 never came back, since its key was gone and it cannot be revoked. n2 kept its own key only by dealing it again from memory, which takes an etcd that has survived. |
| That, and each of two nodes holds every key whole | The cluster came back healthy. But an erasure then completed while a disk that was taken out of n2 could still be read, with its key. `test_the_second_of_two_nodes_gets_a_new_key` shows it. |

With two disks, one alone either opens the key or does not. If it does, its loss leaves a copy that no erasure reaches. If it does not,
the loss of the other loses the key.

**[A rescue while n2 still runs](../../../experiments/rescue_of_two.patch) was tried too.** n2 writes its key down and founds a new era, and n1's share
of its own key is given up. On real nodes the cluster became healthy, found its record and completed an erasure, in one run.
The simulation showed two reasons not to keep it. The certificate called n1 `verified`, though the disk that was taken out has the person
and its own key. And if a snapshot had been taken, its key was lost, and erasures waited for an operator all the same.
Certificates would first need a way to list one lost disk of a member as `abandoned`.

**Test.** `test_the_first_node_of_two_comes_back_on_an_empty_disk` in `tests/known_bugs/test_stuck_membership.py`.
