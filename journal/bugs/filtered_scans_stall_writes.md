# One tenant's scans held up the others' writes

**Found by** a tester (a model), with `filtered_scans_stall_writes.py`.

**How it showed.** A scan in 256 parts with a `$in` of 20,000 values held other tenants' writes for up to 10 s.

**Cause.** Each step hashed the whole list, and a store ran all the steps that had come in one turn of its loop.

**Fix.** A scan tests such lists as plain sets. A store takes one step in a turn, and a serving process sends at most four of a tenant at a time. A cache of compiled filters would have kept users' values where no erasure reaches.

**Test.** `test_a_scan_in_many_parts_takes_few_steps_at_once_and_hashes_no_list`

**Cost.** A scan gains nothing from more than four parts for each serving process.
