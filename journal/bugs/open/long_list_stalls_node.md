# A long list of open erasures stalls the steward

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** low to medium; a stall of 4 s or more, and 503s only on a busy host. Near group 3.5, with a new trigger.

**Promise:** P4 (status is queryable), P171.

**Trigger:** a tenant on 120 shards has 10,000 open erasures (one node of three is down). `efface erasure list --json`,
or any page of 10,000. Meanwhile status calls and repeated erasures on that node stand still. New erasures and searches
do not.

**Likely cause:** `erasure/queries.py` `_list` runs `_waiting_on` (shards x custodians) for each row, in one step of the
steward's loop, though all rows of a batch have the same answer.

**Seen:** the stall in 2 of 2: 4 s at load 35, and over 10 s with a 503 for a status and for a repeated
erasure at load 60. Control: 0.1 s.

**Test:** `test_no_step_of_a_list_of_open_erasures_grows_with_both_rows_and_shards` in
`tests/known_bugs/test_stalling_reads.py`, expected to fail.
