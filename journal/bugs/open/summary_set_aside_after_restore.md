# A summary stayed set aside in a simulated schedule

Found by schedule 1054 of `./dev soak` at d31fac02.

**How it showed.** At the end of the schedule, an artifact with a recipe and no content was still set aside. It was the artifact's first post, though a later one had been answered.

**Cause.** It is not known. The artifact may rightly await a post that a restore has lost, and then the check is wrong. That was not shown.

**Fix.** None was tried.

**Test.** None. Later commits have shifted that schedule's timing, and it passes.

**Cost.** None.
