# Rolling restarts put off the eviction of a dead node

Found by a tester (a model), with the script `restarts_reset_eviction`.

**How it showed.** One node of five was dead, and the others were restarted in turn. After three times `evict_after_s`
it was not revoked, and no erasure had completed.

**Cause.** Its absence was counted only in the voters' memory.

**Fix.** The leader marks a silent node in the log, and adds the time since its last mark, by compare-and-swap. The first
mark counts for nothing. A marked node does not renew its lease before it has logged `Present`, so the logged time has
all run against its lease. A node is lost when either count reaches the limit.

**Options.** A restarted voter could take the count from the others, but of three nodes with one dead no majority then
remembers it. A time of day in the log would make the key's lifetime depend on clocks.

**Tests.** `test_rolling_restarts_do_not_put_off_the_eviction_of_a_dead_node`,
`test_absences_do_not_add_up_if_the_node_is_back_between_them`.

**Cost.** About 60 small entries for each node that stays away.

**The same for a running node.** How long one had been sick, or had owed a receipt, was at first still counted in memory. The leader
now logs those counts too (`Waited`), and the next one goes on from them. Each names its case, with the node's incarnation, so that no
later wait begins where an earlier one ended. A sickness is struck out after ten seconds of health. They do not run against the
lease, so they need no compare-and-swap. Tests: `test_rolling_restarts_do_not_put_off_the_eviction_of_a_running_node`,
`test_sicknesses_do_not_add_up_if_the_node_is_well_between_them`.
