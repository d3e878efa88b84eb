# Once TLS certificates had expired, the documented cure stalled

Found by a tester (a model). It is K41 and N55, and had no script.

**How it showed.** Three nodes with TLS, whose certificates lasted 30 s. After `rotate-certs`, the first node to be
restarted never became ready, so a rolling restart could not go on. With TLS off it passed.

**Cause.** Each process read `node.pem` once. The restarted node refused the expired certificates that the others still
showed, though the new files lay in their folders. etcd reads its files for each connection.

**Fix.** So does each TLS context now (`pki._Renewing`), and a renewal needs no restart. A pair that is half copied is first
tried on a scratch context, and leaves the earlier one in use. A manual that says "restart all at once" was the other option.

**Tests.** `tests/cluster/test_renewal.py`.

**Cost.** Two small files are read for each new TLS connection.

**What is left.** Certificates still end after 820 days, since renewing takes `ca.key`, which no node holds. A lost `ca.key` or
admin token still needs a restore: a way round either would be a new command.
