# The benchmark called a full disk a broken promise

- **Found by** a full-size run of the help desk on a machine with 24 GB free.
- **How it showed.** 918 writes were "never acknowledged", and their p99 was 12.7 s. Nothing said why. The first guesses were a
  livelock of fenced writers and a stall in the purge, and neither could be made to happen.
- **Cause.** Three replicas took 17.4 GB, the snapshot 4, and the run's own writes 2 more. That reached the reserve, so nodes refused
  writes with `disk_full`, as they should. The benchmark counted the errors and dropped their text.
- **Fix.** The verdict quotes the three commonest errors. Before it starts a cluster of its own, the benchmark estimates the room that it needs.
- **Test.** `test_a_write_that_was_never_acknowledged_is_reported_with_its_commonest_causes` in `tests/bench/test_judge.py`, and a case of
  `test_a_wrong_option_is_explained` in `tests/bench/test_command.py`.
