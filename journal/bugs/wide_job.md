# One lease took sixteen times the size of its vectors

- **Found by** a tester (a model). Script: `wide_job`.
- **How it showed.** The lease of a summary with 10,000 parents of 1,024 dimensions, 39 MB, took 628 MB in a serving process.
- **Cause.** All vectors became lists of floats, at 32 bytes a number, and were then written as JSON in one step.
- **Fix.** The reply is written 256 KiB of inputs at a time into one buffer. The peak is now 239 MB, of which the reply itself
  is 206. A neighbour's search waited 137 ms at most.
- **Not done.** Fewer digits, or base64, would shrink the reply. Both change what workers get.
- **Test.** `test_a_lease_takes_memory_in_proportion_to_its_inputs` in `tests/cluster/test_wide_jobs.py`.
- **Cost.** None measured. The reply's bytes are the same.
