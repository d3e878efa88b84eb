# Valkey forgot which keys were erased

Found by a tester (a model), with the script `valkey_forgets_erased_keys`.

**How it showed.** After an eviction or a restart, `put` stored an attested person's entry.

**Cause.** The set of erased keys was written once.

**Fix.** The set holds a mark that it is whole in this run of the server. `put` refuses without it, and the purger fills
the set from the cluster's confirmed tasks.

**Test.** `test_put_refuses_keys_while_the_set_of_erased_ones_may_lack_some`,
`test_a_server_that_has_lost_everything_is_told_the_erased_keys_again`.

**Cost.** `put` fails from a restart until the purger's next round.
