# One node's full disk ended another node's serving process

- **Found by** a tester (a model). Script: `full_disk_crashes_server`.
- **How it showed.** With n3 within its reserve, n1's serving process died every two minutes, with its open requests.
- **Cause.** The leak probe wrote its canary and got 503 `disk_full`, which is a `Refused`. Its loop passed over only
  `Unavailable`. All duties of a process ran under one `together`, so any exception in any of them ended the process.
- **Fix.** `base/duties.py` `keep_up` runs each duty that guards no safety by itself. After any 503 it begins the duty again
  without a word. After any other failure it also logs where, and posts `failed_DUTY`: a warning, and a problem if it repeats.
  It covers the probe, notes, readiness, placement, dealing, receipts and releases, the snapshot leader, the audit, counts,
  sweeps, index builds, moves, links and jobs.
- **What still ends a process.** A `Reboot`; a database error or lack of memory, after which the state in memory may not
  match the ledger's open transaction; and any failure of the log, replication, heartbeats, the keeper or the key's lease.
- **Not chosen.** Making `disk_full` and `moved` subclasses of `Unavailable`. The request path takes an `Unavailable` to mean
  "it may have happened, try another replica or wait for a new term", and both mean "nothing happened, and no other would answer".
- **Tests.** `tests/simulation/availability/test_duties.py`.
- **Cost.** None measured. A failed duty rests for 1 to 30 s.
