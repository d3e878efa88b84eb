# A node whose process had stopped logged that it spoke version 1

**Found** by reading, while the release was being added to `Restarted`. It has not been seen in a run.

**Cause.** When only a serving process had stopped, the node repeated `Restarted` without `speaks`, so the state took the default of 1.
The cluster's version never falls, and up to 6 the newest node decides it. But a later version would have waited for that node's next start.

**Fix.** The repeat carries the version and the release. It has no test of its own.
