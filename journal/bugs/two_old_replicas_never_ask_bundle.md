# Replicas that were all just old agreed, and never asked the bundle

Found by a tester (a model), with `two_old_replicas_never_ask_bundle`.

**How it showed.** With one node of three away, both others' replicas were put back by a moment. The cluster was healthy without an acknowledged record.

**Cause.** A replica that agreed with a peer did not compare its seqnos with the bundle's.

**Fix.** It always asks after a start. If its peers vouch for it, it goes on after a second with no answer. Otherwise a primary's restart
would stop its shard while the bundle is away, for the sake of disks that have all gone back at once.

**Test.** `test_two_old_replicas_that_agree_do_not_answer_without_a_write`.

**Cost.** One listing and one read of the bundle for each shard at a start.
