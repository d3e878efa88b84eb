# One cut link failed every erasure of an address with a capital I

**Found by** a tester (a model), on real nodes. It came with the check of capitals.

**How it showed.** Through a node that could not dial one other, 16 of 16 such erasures got 503.

**Cause.** The check used a call that asks one replica once, and always the same.

**Fix.** [The new check](capitals_past_five_i.md) reads as any other read does, from the next replica if one is silent. The
other call now shuns a replica that fails it.

**Test.** `test_capitals_are_erased_through_a_node_that_cannot_dial_one_replica`.

**Cost.** None.
