# A long list of open erasures stalled the steward

- **Found by** a tester (a model), on real nodes.
- **How it showed.** A tenant on 120 shards had 10,000 open erasures. A page of them held that node's status calls for 4 to 10 s.
- **Cause.** `erasure/queries.py` worked out what each row waits for, over all shards and custodians, in one step.
- **Fix.** That is done once for each batch, whose erasures all wait for the same. A page is made 64 rows to a step, since
  each row may be a batch of its own.
- **Test.** `test_no_step_of_a_list_of_open_erasures_grows_with_both_rows_and_shards` in `tests/simulation/reads/test_heavy_reads.py`.
- **Cost.** A row's `waiting_on` may be a moment newer than its state.
