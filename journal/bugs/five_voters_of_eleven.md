# Five lost voters stopped a large cluster until an operator came

Found by a tester (a model), in the manual. It is N46, and has no script.

**How it showed.** With five of nine voters lost, six of eleven nodes answered 503 until `efface cluster recover`.

**Cause.** Only the operator could begin a recovery, though [its safety](../recovery.md) never rested on the operator's word: it
allows for voters that are only cut off.

| Option | Why not, or why |
| --- | --- |
| Every node votes | [It needs relays](../not-landed/relays.md), and did not land. |
| Recover whenever appends fail | A full disk or a missing program would then make nodes secede, which stops the searches that still worked. |
| Recover when a majority of all nodes is out of touch with the voters | Chosen. Those nodes serve nothing anyway. |

**Fix.** `placement/stranding.py`. A node that has been out of touch for 30 s asks all the others. If a majority says the same, and no
majority of the voters answers, the first of them begins the recovery. Each next one tries 20 s later. Nodes that have seceded
count too, so a recovery whose node dies is finished by another. A cluster of up to ten nodes that has its voters never begins one.

**Tests.** `tests/simulation/test_stranding.py`, and on real nodes `test_six_of_eleven_nodes_go_on_by_themselves_and_take_the_voters_back`.
The test that showed the bug keeps its 60 s. It now gives a call up after 5 s and sends it again, since in the simulation a call
that meets its node's restart gets no answer.

**Cost.** In the simulation, calls fail for 48 s. Five voters that are away for over 30 s make every node load its replicas again,
even if they are back a moment later.

**A case beside it.** As a cluster grows to three, etcd has two voters for a second or two, and the loss of either stops it. etcd
adds one voter at a time, so that moment cannot be avoided. The two nodes that are left are in touch with each other, so only the
second option would mend it unaided. It stays with `cluster recover`.
