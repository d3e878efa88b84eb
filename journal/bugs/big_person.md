# One person with 500,000 records stalled other tenants

- **Found by** a tester (a model). Script: `big_person`.
- **How it showed.** A preview, a page of lineage and the erasure each held other tenants' writes for 2 to 5 s.
- **Cause.** Each went through all the person's records in one step. The erasure also took their phrases out of the suggest
  list one by one, in the step that applies the tombstone.
- **Fix.** Previews and pages take 1,024 heads to a step. An erasure removes 4,096 phrases at once, and marks the other
  records as `leaving`. The purge removes those, and so does any suggestion, in steps, before it is answered.
- **Tests.** `test_no_step_of_a_preview_or_a_page_grows_with_the_person` and
  `test_an_erasure_removes_many_phrases_in_steps_and_none_is_suggested_meanwhile` in `tests/simulation/reads/test_heavy_reads.py`.
- **Cost.** The first suggestion after such an erasure waits for the removal. Each suggestion takes a task in the store.

## The erasure itself

- **How it showed.** The records were hidden in the step that applies the tombstone: 2 s for 500,000. A million or so could
  cause a failover.
- **A wrong guess.** Steps seemed to need every user of a slice to wait or to finish the hiding. But the door knows the
  tombstone from the first step, so a slice that is half hidden is like a replica that lags. Copies and calls under way are safe.
- **Another.** With 8,192 in every step a neighbour's write still waited 2 s, since it takes dozens of turns of the loop.
- **Options.** Holding the store behind the log makes every tenant's writes wait. Holding back the position that it shows to
  the gate makes all tenants wait that have a later erasure.
- **Fix.** A slice hides 8,192 records at once, and then 512 in a step (`shard/hiding.py`). Meanwhile the board names its tenant for that shard, and
  the gate is shut for it. The tenant's new calls wait for 2 s, and then get 503. Its jobs are put off. The census and the purge
  finish the hiding before they begin.
- **Tests.** `tests/simulation/erasure/test_large_erasures.py`. The simulation's schedules also ran with one record to a step, and pauses between.
- **Cost.** With 500,000 records, three nodes on four cores, one run: the tenant's first search takes 6.3 s, and a neighbour's
  slowest write 0.5 s. The gate reads one more shared number. [Two at once](third_tenant_refused.md) shut the gate for all, at first.
- **It came back** at 0.3.0, with neighbours' writes over 750 ms. The steps of hiding, of previews and of pages ran outside the scheduler, so a write met one in each of its turns.
  They now give way to small writes, as large writes do ([scheduler.md](../scheduler.md)). In one run each on four crowded cores, the slowest write
  beside the preview, the page and the erasure fell from 609, 1,059 and 956 ms to 239, 414 and 699. The tenant's own first search rose from 4.2 to 9.5 s.
- **Left.** One native call still lists the person's keys, in her count and a few times in her purge.
- **It came back,** since the steps [did not give way to writes](../purging-in-groups.md#a-very-large-person).
