# A leased record kept the old model's vector after `reembed`

- **Found by** a tester (a model), with the script `reembed_keeps_old_model`.
- **How it showed.** `reembed` ran while a worker with the old model held a lease. The result was `stored`, and 16 of 40
  records kept the old vector with no job waiting.
- **Cause.** `reembed` changes nothing in a chunk that waits already, so its lease stood.
- **Fix.** `Jobs.start_over` ends the leases, and forgets the failures, of every item on a page of `reembed`.
- **Test.** `test_reembed_ends_the_lease_of_a_record`
- **Cost.** The work under way on those items is done again.
