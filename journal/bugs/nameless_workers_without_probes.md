# Nameless workers that cannot do probes never get a quiet tenant's bad input set aside

It is what is left of [this](quiet_tenant_never_sets_aside.md). Workers with a lasting name, such as `Worker`, are not affected.

**Cause.** Each strike takes a longer run of successes than the last, and the job's own failures end each run.

**Tried.** A suspect's failure that does not count was made to end no run, if the workers cannot do probes. The bad input was then
set aside, and twelve patterns of flaky workers set nothing aside. But a broken worker beside a sound one, with one token and
no name, got a sound input set aside in 40 s (`test_a_broken_worker_beside_a_sound_one_sets_nothing_aside`). The cluster sees the
same in both cases: one job and the probes fail, and the rest are done. A sound input with no vector is worse than a bad one that
is tried once a minute, so we undid it.

**Fix.** A suspect that such a worker has reported as failed, and that has a strike, is added to that worker's next lease of untroubled jobs.
Its failure counts if the job before it has been stored, since one reply reaches one worker. Otherwise it is never paired again, so a worker
that fails whole leases loses only that one.

**What was left.** The pair shows nothing if the worker takes one job at a time, fails whole leases, dies of the input, or reports failures
before results. No verdict can be right then, so a wrong one is made harmless.

**Second fix.** Once a job has gone on failing for ten minutes while others succeeded, each failure that follows someone's success counts. The
verdict is in doubt, so the input is [offered again](broken_worker_sets_input_aside.md#retrials). An outage has no successes, and so counts once at most.
The ten minutes first began again whenever a part of a record was done, which cost that long for each halving of its chunks.

**Cost.** For each bad input, one more lease of sound jobs may fail and be offered again. A sound input that a broken worker wins for ten
minutes lacks its vector for ten more.

**Test.** `tests/simulation/jobs/test_nameless_workers.py`.
