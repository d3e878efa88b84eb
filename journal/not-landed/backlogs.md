# Deep backlogs

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [backlogs.md](../backlogs.md) or rewrote there.

With the catalog in Python's own arrays, on three shared cores, 4 million gave the same: 0.03 and 0.02 s, 2.1 s with one
failover, and 0.02 s.

No cluster has reached 43 million. One try, with all of them in one slice and the files on tmpfs, ended after 25 minutes of
loading with "too few replicas in sync", at about 33 million by the size of its files. Its logs were not kept. The likely cause
is that the catalog's index of keys doubles in one step, on all replicas at once. A catalog alone, on a busy core, stood still
for 0.8 s at 4.1 million keys, 1.7 s at 8.2 and 16.4 million, and 4.0 s at 32.8 million. With 43 million waiting it took
38 ms to start a term and 5 ms to drop the tenant.
