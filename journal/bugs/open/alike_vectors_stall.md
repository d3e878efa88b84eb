# A search among alike vectors on disk holds a serving process

Found by a tester (a model), with the script `alike_vectors_stall`. Open. It came with [a fix](../recall_past_memory.md).

**How it shows.** With 45,000 alike vectors on disk, one search holds the loop for 1.8 to 2.4 s on a busy machine, against
0.12 s before. With eight such searchers, another tenant's erasure took 3 to 4 s to be acknowledged. No call failed.

**Cause.** A search reads up to 32,768 rows in one step. One that reaches the bound does so twice.

**Tried.** The earlier bound of 8,192 ends the stall, but every search of 20,000 such rows is then `partial`. We kept the whole
answer. The cure is to read in steps, with the gate checked again after each. That was not built.

**Test:** `test_no_step_of_a_search_reads_tens_of_thousands_of_rows_from_disk`, expected to fail.
