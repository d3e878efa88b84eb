# Without encryption, a dead node held up erasures for ever

Found by a tester (a model). It is N49, and had no script.

**How it showed.** With `encrypt=false`, a node died and was replaced. It stayed `leaving`, and no erasure of its tenants completed.

**Cause.** A node that held replicas left only by signing for them or by losing its key, and it had no key.

**Fix.** Once the operator has removed or replaced it, it has been away for `evict_after_s`, and its shards have their copies
elsewhere, it is abandoned (`Revoke.abandons`). Every later certificate lists it so, as after a restore, since its disk may still
hold anybody. A node that nobody removes is never abandoned: that outcome rests on the operator's word. Not waiting for
`evict_after_s` would put a mere restart during a removal into all later certificates.

**Tests.** `test_without_encryption_a_dead_node_that_is_replaced_holds_up_no_erasure`,
`test_without_encryption_a_node_that_is_restarted_during_its_removal_is_not_abandoned`.

**Cost.** One more field in a command. The operator must destroy that disk.
