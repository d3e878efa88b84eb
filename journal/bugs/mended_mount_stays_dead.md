# A place whose mount had hung was never used again

**Found by** a tester (a model), with `mended_mount_stays_dead.py`.

**How it showed.** The bundle's mount hung for a minute or two, and the operator mounted the same files again, as the runbook
says. Every erasure still got 503 until all nodes were restarted.

**Cause.** A call in a dead mount keeps its thread for ever. Each retry took another, and once the folder's 16 were gone,
later calls only queued.

**Fix.** When all 16 have been held for 10 s, new threads take over, and queued calls move to them. The next time needs twice
the pause, or a change of the machine's mounts. So a mount that is mended is used at once, and a day's outage leaves about
200 threads in a process. A fixed pause of two minutes would leave 11,000.

**Test.** `tests/snapshots/test_dead_mounts.py`.

**Cost.** None.
