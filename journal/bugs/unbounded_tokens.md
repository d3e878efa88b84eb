# Nothing bounded a tenant's tokens

Found by a tester (a model), in this journal. It is K48, and has no script.

**How it showed.** A tenant's own admin could make any number of tokens, and every process of every node keeps them all.

**Fix.** A tenant has at most 10,000 in force. The serving process counts those that it has on their way too. The log does not
check, since a restore that unites two logs must keep every token that was issued. So calls at once to several processes may
pass the limit by what they have on their way.

**Test.** `test_a_tenant_at_its_limit_of_tokens_gets_no_more_and_still_erases`.

**What is left.** Tombstones have no limit: an erasure must never be refused, and its tombstone must stay for ever. A revoked token
leaves its id, so that no restore brings it back. A limit on those would one day stop a tenant that changes its tokens often.
