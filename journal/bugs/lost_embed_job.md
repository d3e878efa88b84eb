# A lease that had run out swallowed the record's next job

- **Found by** a tester (a model), with the script `lost_embed_job`.
- **How it showed.** A worker died with a lease, the writer sent the vector itself, and a new job came within 10 s. It
  counted as waiting and was never offered.
- **Cause.** The job left the queue while its lease stayed on record, and that lease was taken to cover the new job.
- **Fix.** `Jobs._remove` ends the lease with the job.
- **Test.** `test_a_lease_that_has_run_out_does_not_swallow_the_next_job`
- **Cost.** None.
