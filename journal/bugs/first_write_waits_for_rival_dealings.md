# A new cluster's first write waited for dealings that undid each other

- **Found by** a tester (a model), on nine nodes with 120 to 480 shards.
- **How it showed.** The cluster was healthy, and the write waited for up to minutes, or got 503. One run logged 1,900 `OpenDealing` in 15 s.
- **Cause.** Each shard's primary asked a voter for the snapshots' key. For each call the voter made a new key and opened a dealing, which
  gave up the one before.
- **Fix.** All callers in a process share one dealing, one gathering of shares and one entry for the public key. A node leaves another's open
  dealing alone for 3 s. That time doubles with each dealing that is given up, so one ends however slow the log is. The same holds
  when a key is dealt again, where the holders of a key undid each other's dealings once those took over 3 s.
- **Rejected.** Only the snapshots' leader makes the key: the first write would then need an election too, and other keys have no leader.
- **Test.** `tests/simulation/availability/test_first_dealing.py`.
- **Cost.** If a dealer dies in its first dealing of a key, the next begins 3 s later.
