# Overlapping writers stopped all erasures

Found by a tester (a model), with the script `overlapping_writers_stop_erasures`.

**How it showed.** With transactions of 24 s that overlapped, no row was ever deleted.

**Cause.** Each round waited 10 s for those that were open, before it deleted, and then began anew.

**Fix.** It deletes first, and then waits for the transactions that are open at that moment, and no later ones.

**Test.** `test_a_purge_waits_for_no_transaction_that_began_later`.

**Cost.** Later tasks wait as long.
