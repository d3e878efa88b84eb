# Two tests each failed once under heavy load

**Found by** full runs on a crowded machine. Neither failure has been repeated, and nothing was changed.

| Test | Runs since, on crowded cores | A guess from the code |
| --- | --- | --- |
| `test_a_rolling_restart_fails_no_search[5]` | 43, which all passed | A stopping node gives its hand-over 2 s. A tester (a model) who froze the disk for 1 to 3 s saw the node keep a replica in 3 runs of 15, with no wrong answer. |
| `test_when_many_nodes_fall_silent_one_erasure_finds_out_and_does_not_wait_out_its_patience` | 84 with each client, which all passed | If the one scripted node that answers is starved for 0.4 s, the client takes it for silent too, and asks another. |
