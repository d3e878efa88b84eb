# `ValkeyCache.put` failed for a user without `INFO`

Found by a tester (a model), with the script `valkey_put_needs_info`.

**How it showed.** With the usual ACL `+@all -@dangerous`, the application could store nothing.

**Cause.** `put` asked `INFO` for the server's run, to know that the set of erased keys was not an old snapshot's.

**Fix.** Such a user calls a script by its digest. Only the purger loads it, after it has taken away any mark of an
earlier run. Since Redis 7, scripts are neither saved nor sent to replicas.

**Test.** `test_a_user_without_info_puts_but_not_into_a_set_from_before_a_restart`.

**Cost.** Such a user's `put` takes two calls, and the first shows in `ACL LOG`.
