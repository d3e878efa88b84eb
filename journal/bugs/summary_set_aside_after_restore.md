# A summary stayed set aside in a simulated schedule

Found by schedule 1054 of `./dev soak` at d31fac02.

**How it showed.** At the end of the schedule, an artifact with a recipe and no content was still set aside.

**Cause.** The check was wrong. The summary was saved in a snapshot that had missed both its records, and its later posts were never acknowledged.
It rightly awaited those records, as the manual says.

**Fix.** The check (`_is_orphan` in tests/simulation/settling.py) accepts an artifact whose parents are all records that it awaits, and that their shards lack.

**Test.** The schedule, at that commit. Later commits have shifted its timing.

**Cost.** None.
