# A shard that came back empty still held up its neighbours

**Found by** a tester (a model), on real nodes. It is another case of [this](lost_shard_holds_neighbour.md).

**How it showed.** With all nodes up and one shard's replicas emptied, another tenant's erasure waited for the snapshots.

**Cause.** The first fix asked whether a shard was lost only if some node had long been away.

**Fix.** It always asks.

**Test.** `test_a_shard_whose_replicas_came_back_empty_holds_up_no_other_tenant`.

**Cost.** None.
