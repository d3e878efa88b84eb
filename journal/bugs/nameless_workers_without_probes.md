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

**What is left.** The pair shows nothing if the worker takes one job at a time, fails whole leases, dies of the input, or reports failures
before results. Its bad input is then still tried about once a minute.

**Cost.** For each bad input, one more lease of sound jobs may fail and be offered again.

**Test.** `tests/simulation/test_nameless_workers.py`. What is left is `test_a_bad_input_is_set_aside_by_a_nameless_worker_that_takes_one_job_at_a_time`,
which is expected to fail.
