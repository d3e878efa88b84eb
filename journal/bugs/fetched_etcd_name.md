# Tests and a fault looked for etcd under a name that it no longer has

**Found by.** The test suite, on a new machine.

**How it showed.** On a machine with an empty cache, two tests of the supervisor hung and one of sick nodes failed. The
chaos fault that pauses or kills etcd alone found no process, and did nothing.

**Cause.** A fetched etcd is called `etcd-3.4`. Machines that had run an earlier release still had one called `etcd`.

**Fix.** They match the start of the name.

**Test.** `tests/node/test_supervisor.py` and `tests/cluster/test_sick_nodes.py`, with an empty cache.

**Cost.** Nothing that was measured.
