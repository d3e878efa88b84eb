# Starved stores, and writes that seemed unsearchable

## The problem

On overloaded cores, `efface bench` three times reported that a write did not become searchable within 60 s. The first guess was that
the benchmark counted a single `Unavailable`. That was wrong: its client retries for 60 s before it raises one. Both runs had used `--backlog`.

## Two reports came from the benchmark

That run had 8 dimensions. The simulated embedder hashes words with CRC-32, which is linear, and a backlog record's words all had one stem.
So 2,000 records had 46 distinct vectors, and each new ticket tied with 24 to 132 others for ten hits. The run's own `recall_backlog` of 0.23
showed it. The words are now unrelated, and the check itself is unchanged.

## The third was real

Three copies of the run in `tests/bench/test_backlog_run.py`, side by side on two cores, reproduced it. Nearly every stack of every store was in `get_artifact`,
which opens the id of each of a summary's 200 parents. Three faults combined.

| Fault | Cure |
| --- | --- |
| A read that took 150 ms went to a second replica and then to a third, with no budget. In the simulation, 600 slow reads became 1,799 | A hedge to a replica that is shunned too comes out of the budget for hedges |
| A store answered all the reads that had come in one turn of its loop, also those whose callers had left. A commit needs a dozen turns | Artifacts are read one to a turn, and a read that has waited 3 s is dropped |
| The built-in worker forgot its leases when a commit timed out, so their jobs waited the whole 60 s | It gives them back at once |

The last was found by reading and shown in the simulation. No trace of the original run says that it was met there.

| Runs | Gave up, or had an unsearchable write | Write p99 of those that ended, s |
| --- | --- | --- |
| Six, before | 5 | 11; 64 |
| Three, with the first and the last cure | 1, and another gave no report | 32; 48 |
| **Three, with all** | **0** | 2.8; 3.3; 4.7 |

So the turns are what mattered most. No run that ended had lost a write. The price is a task and two turns of the loop for each read of an artifact.
Reads of records are still answered at once, since each opens only one item.
