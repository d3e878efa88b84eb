# Keys cannot be destroyed if the cluster grows while a node is dead

**Found by.** A tester (a model), with the script `added_while_one_is_dead_keeps_keys`.

**How it shows.** n3 of three is dead, two nodes join, and n2 dies. With three of five up, no erasure completes until n2 or n3 is back.

**Cause.** The first dealing, two of three, stays until every node has a new share, and n2 and n3 hold enough of it.

**First mended in part.** An `add` that would raise the threshold gets 503 while a keeper does not answer, and names the cure: bring it
back, or remove or replace it. That ends the script. It costs such an `add` while any keeper is down. A node that dies after the
`add`, and before the new node starts, still brings the bug.

| Option | Why not |
| --- | --- |
| Drop the earlier dealing once a majority has a new one | `models/keys.py` shows that a minority's loss then destroys a living key. |
| Lay the new polynomial through the absent node's share, so that the new dealing is full | The likely fix. But shares of the two dealings then combine: the earlier one must count the carried share as never swept. A keeper that dies before its sweep then holds up destruction for good. It needs the model first. |
| Keep the fifth node from starting while a keeper is silent | No promise would then break, but only because two of four are no minority. The second loss would stop every call, where it now holds up only the completion of erasures. |

**Tried, and failed.** The earlier dealing was dropped once a new one had a higher threshold and as many shares to spare. In the
simulation the erasure then completed. But with n3 only away, the loss of the two new disks left too few shares of n1's key,
which is whole today. Stored data wins over time, so that was not kept.

The second option was checked by the rank of the shares' equations, for three nodes that grow to five. Once the old shares are
swept, no two nodes open the key. But if n2 dies before its sweep, n2 and n5 open it, though each dealing has too few shares left.
So today's count would give a false certificate, and the option needs its own. That was not built.

Any fix must use the absent node's old share. Without it, two of the other four would have to open the key, in case the rest are lost,
and must not, in case they are away. A way round the combining is to share out the key sealed under a hash of that share, two of four,
beside the usual three of four. The count would still have to know that the absent node has not swept. It was not built: it changes the
shares' format and the rule that certificates rest on, and a second loss in the seconds before the dealing would stick as it does now.

**Fix.** When a dealing raises the threshold, the dealer works out each absent keeper's earlier share from the others'. It logs that
keeper's new share, masked by a salted hash of the earlier one (`Carried`). The new dealing is then full, and the earlier one is swept.
A keeper that returns unmasks its share before it sweeps, and a restore from folders does the same. Only that keeper's disk, or
whoever has the key already, can lift the mask. So the two dealings do not combine, and the count of shares needs no new rule: the
absent keeper is unswept in both. `models/keys.py` passes with it, and catches a count that leaves the carried share out.
The cluster ends as it would have by waiting for the node: three of five.

**Left.** If the second node dies in the seconds before the dealing, the two dead disks do hold the key, and nothing can destroy it.
Removing or replacing both [ends the wait](half_replaced_never_completes.md).

**Tests.** `tests/simulation/proof/test_absent_keepers.py`, and on real nodes
`test_a_cluster_that_grew_while_a_node_was_dead_destroys_the_key_of_a_second`.

**Cost.** `OpenDealing` and a checkpoint's dealings have `carried`, about 100 bytes for each absent keeper and key.
