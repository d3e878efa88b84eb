# The cluster was healthy while a shard could commit nothing

- **Found by** a tester (a model), on real nodes, in one run of two.
- **How it showed.** Large packets to the stores were dropped. No batch could commit, and `efface status` was healthy at times.
- **Cause.** The watch of [stalled work](../stalled-work.md) ignored ordinary writes. It also counted by term, and heartbeats wait behind
  the lost batch, so the replicas deposed each other every few seconds. Each had a full set of members, so nothing else was wrong.
- **Fix.** `shard/owed.py` also owes the first uncommitted change, and any shard whose terms keep ending with work undone.
- **Tried first.** One count of commits for each replica, as the only sign of progress. In the simulation something still committed now
  and then, and each time the cluster was healthy for another minute.
- **Tests.** `test_a_shard_that_commits_nothing_is_shown_for_as_long_as_that_lasts` in `tests/simulation/availability/test_stalls.py`.
- **Cost.** Like any stall, it is shown only after a minute. It stays for up to 50 s after the last failed term.
