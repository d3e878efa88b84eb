# A node that was revoked while it fetched its key kept it

**Found by** a model, by reading.

**How it showed.** In the simulation, a node restarted, gathered its data key, and was removed before the fetch had returned. It logged
`Lapsed`, so erasures could complete, while its steward's vault had the key.

**Cause.** `DataKeyHolder._fetch` saw the revocation and returned nothing. The steps that follow assume that no process of this boot has
had the key.

**Fix.** It starts the node's processes again, as any later revocation does. Dropping the key from the vault would have left it,
and its shares, in freed memory.

**Test.** `test_a_node_that_is_revoked_while_it_fetches_its_key_drops_it_before_an_erasure_completes`.

**Cost.** One more restart of a node that has just been revoked.
