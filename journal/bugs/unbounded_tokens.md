# Nothing bounded a tenant's tokens

Found by a tester (a model), in this journal. It is K48, and has no script.

**How it showed.** A tenant's own admin could make any number of tokens, and every process of every node keeps them all.

**Fix.** A tenant has at most 10,000 in force. The serving process counts those that it has on their way too. The log does not
check, since a restore that unites two logs must keep every token that was issued. So calls at once to several processes may
pass the limit by what they have on their way.

**Test.** `test_a_tenant_at_its_limit_of_tokens_gets_no_more_and_still_erases`.

**What is left.** Tombstones have no limit: an erasure must never be refused, and its tombstone must stay for ever.

**Revoked tokens** (B56) each left an id in every process for good. A limit would one day stop a tenant that changes its tokens often, and
a table in `log.db` would make the state's `apply` read a disk. But no restore needs the id, since it replays the revocation itself. The id only
stops a repeated `AddToken`, which lands within seconds or never. So the state keeps two generations, each of at least 10,000 ids and
10,000 entries. A recovered token's id stays, since its proof can be sent again. The cost is that a revocation which is repeated that much later
gets 404. The test is `test_the_ids_of_revoked_tokens_do_not_pile_up_and_no_repeat_brings_one_back`.
