# A flaky worker still got sound tickets of a busy tenant set aside

**Found by** a tester (a model), on real nodes. It is what was left of [this](flaky_model_sets_sound_tickets_aside.md).

**How it showed.** With a ticket every 0.4 s and a model that failed every second call, 3 to 6 of 200 sound tickets were set
aside.

**Cause.** A worker that had never been given a probe counted as one that cannot do them.

**Fix.** It must have failed three probes in a row.

**Test.** `test_a_worker_that_fails_every_second_call_gets_no_input_of_a_busy_tenant_set_aside`.

**Cost.** A recipe that cannot do probes fails three before its bad input is set aside.
