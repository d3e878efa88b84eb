# A conditional write conflicted with its own try

**Found by** a tester (a model), with `expire_miscounts_lost_reply.py`.

**How it showed.** The reply to the deletions of `expire` was lost. It reported all records as changed and left alone,
though all were gone. A loop of reads and writes with `if_version` would have made its change twice.

**Cause.** The retry's `if_version` met the version that its own first try had made.

**Fix.** The retry is `stored` if the last write has its digest. That alone would lose updates: two threads that share
a token, and both raise a counter from 1 to 2, have one digest, and both would be told `stored`. So the client adds a
nonce to its token, and only a write with one gets that answer. The nonce has the form of a shard's part of the token,
so nodes of earlier releases accept it.

**Test.** `test_a_conditional_write_does_not_conflict_with_its_own_try`, and
`test_of_two_equal_conditional_writes_of_one_client_only_one_is_stored` for the nonce.

**Cost.** 21 bytes in each request. A caller over plain HTTP that sends no nonce is answered as before.
