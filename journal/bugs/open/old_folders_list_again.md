# Old data folders list an erased person again

Open. Found in the simulation, in a search for more of [the list's leaks](../list_in_snapshots.md).

**How it shows.** Ada's erasure lists Ben as a bystander, all data folders are copied, and Ben is erased. The nodes start
from the copies with `--trust-disk`. Ben's keyed digest is in the replicas' list again, sealed under each node's key, until
the tenant's next erasure. The list names no record of his. By the code, any old copy that a shard goes on from does the same.

**Cause.** Only the purge of an erasure takes people out of the list (`erasure/reached.py`).

**Why it is open.** The door cannot take them out: an open erasure's target must stay until the primary has logged that he
was listed, or his certificate says that nothing was found. A new primary could take out those whose erasure its shard no
longer owes. That is a new write at each takeover, and was not tried for lack of time to test it.

**Test.** `test_old_folders_that_are_trusted_list_no_erased_person_again`, expected to fail.
