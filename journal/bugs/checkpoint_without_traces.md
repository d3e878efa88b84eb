# No node started after an upgrade from a checkpoint without traces

**Found by** a model tester, who upgraded a cluster of real nodes that c570753 had run for a minute.

**How it showed.** The log process of every node failed with a `KeyError` at the first node's `RunsOn`, and again at each restart. That entry
was in the log by then, so the cluster never became ready.

**Cause.** The state got a trace for each node that has a host, and took the two tables to have the same keys. A replay gives that, but a
checkpoint of the earlier code has hosts and no traces. The samples in `tests/upgrade` are older than the hosts, so they passed. A checkpoint
from just after a restore could not even be decoded, since its predecessor's traces had no default.

**Fix.** A checkpoint's missing traces are the empty one, as in a replay. No host has that trace, so a restore waits out the lease.

**Test.** `tests/upgrade/test_checkpoints.py`
