# A batch that took over 15 s was never stored

**Found by** a tester (a model), with the script `long_batch_never_ends`.

**How it showed.** 1,000 artifacts that each cite roll-ups of 200,000 records ended in `Unavailable` after 76 s, with a part
stored. There was no fault.

**Cause.** The client gives a try 15 s, and each try began at the first item, where a repeat costs as much as a store.

**Fix.** After 7 s a node answers what it has stored, and calls the rest `unavailable`, which the client sends again. A
request with no `seen` is left to run, since its sender may never retry.

**Test.** `test_a_batch_that_outlasts_the_clients_patience_gets_further_at_each_try`.

**Cost.** The rest of a long batch is sent several times.
