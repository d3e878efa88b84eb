# A worker with a rate limit got sound tickets set aside

**Found by** a tester (a model), on real nodes. It came with [this fix](quiet_tenant_never_sets_aside.md).

**How it showed.** With a model that failed every second call, or had a rate limit, a probe used up the good turn before each
try of a ticket. 16 of 100 sound tickets were set aside.

**Cause.** A named worker needed only one success before each strike, and a probe gave it that.

**Fix.** Only a named worker that cannot do probes gets by with one. All others need a longer run for each strike.

**Test.** `test_a_worker_whose_model_fails_every_second_call_gets_no_sound_input_set_aside`.

**Cost.** Three more probes for each bad input.
