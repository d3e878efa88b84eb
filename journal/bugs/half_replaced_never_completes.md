# No erasure completed after half of the nodes were replaced

**Found by** a tester (a model), with the script `half_replaced_never_completes`.

**How it showed.** Two nodes of four died and were replaced. With four members up, erasures waited for a key for good.

**Cause.** Two shares of four give a key back, and the two dead disks had them. The count was right, but nothing could end the wait.

**Fix.** If removed nodes' shares keep a revoked key alive whatever the members do, the leader logs `AbandonShares` for them, after
two minutes and once their leases have ended. Every later certificate lists them as `abandoned`, as after a removal with
`encrypt=false`. To count their shares as swept would have given `revoked` for a disk that can still be read. Nothing is abandoned
while one of them is a member, since it may come back and sweep.

**Tests.** `test_erasures_complete_once_two_dead_nodes_of_four_are_replaced`, in the simulation and on real nodes.

**Cost.** One more command, and `abandoned_keepers` in a checkpoint.
