# A read showed an update that a failover then lost

**Found by** a tester (a model), with the script `update_is_read_and_lost`.

**How it showed.** While the backups were slow, a get at the primary showed "refund granted". The primary died, and every
node went back to "refund pending". Patches, deletions and artifacts did the same, in searches, scans, suggestions,
counts, previews and job inputs.

**Cause.** `engine/unconfirmed.py` held back only new records, and only from gets, scans and searches.

**Fix.** It holds back every change of a record or an artifact, and keeps the version before it for readers.
[The design](../shown-writes.md) has the options.

**Tests.** `tests/simulation/reads/test_shown_writes.py` and `models/shown.py`. Every schedule of the simulation now checks that
the highest version that a reader got is still there when the cluster has settled.

**Cost.** An update, an artifact or a job's result takes one more round trip before its reply, as a new record did. Each
replica reads the version that it replaces, and keeps it in memory until then. A preview, an outside build and a purge
wait for their tenant's changes that are under way. `Change` has one more field. No stored format changes.
