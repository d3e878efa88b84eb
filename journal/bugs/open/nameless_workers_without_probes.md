# Nameless workers that cannot do probes never get a quiet tenant's bad input set aside

It is what is left of [this](../quiet_tenant_never_sets_aside.md). Open. Workers with a lasting name, such as `Worker`, are not affected.

**Cause.** Each strike takes a longer run of successes than the last, and the job's own failures end each run.

**Tried.** A suspect's failure that does not count was made to end no run, if the workers cannot do probes. The bad input was then
set aside, and twelve patterns of flaky workers set nothing aside. But a broken worker beside a sound one, with one token and
no name, got a sound input set aside in 40 s (`test_a_broken_worker_beside_a_sound_one_sets_nothing_aside`). The cluster sees the
same in both cases: one job and the probes fail, and the rest are done. A sound input with no vector is worse than a bad one that
is tried once a minute, so we undid it.

**Not tried.** A lease that holds both the suspect and another job would show that one worker did the one and failed the other.

**Test:** `test_a_bad_input_is_set_aside_in_a_quiet_tenant_by_nameless_workers_that_cannot_do_probes`, expected to fail.
