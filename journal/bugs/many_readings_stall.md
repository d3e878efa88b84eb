# Tickets full of addresses in links failed other tenants' writes

**Found by** a tester (a model), on real nodes. It came with the fix of `preview_never_answers`.

**How it showed.** A batch of 2 MB got 503, as did another tenant's writes.

**Cause.** The estimate of a record's effort took 10 µs for each `@`, but an address in a link has up to 81 readings.

**Fix.** A chunk with over 16 addresses is taken for a list of links, at 400 µs each. The tester's batch is then stored in 27
s, and the neighbour waits 1 s at most.

**Test.** `test_a_batch_of_tickets_full_of_links_goes_in_short_calls`.

**Cost.** Batches of such chunks are committed in smaller parts than most of them need.
