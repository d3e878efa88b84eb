# An outage that was long past let a thawed machine serve an erased person

**Found by** a tester (a model), by reading and then in the simulation.

**How it showed.** The bundle was away for a moment, and came back. Later the machine stood still through a restore and an erasure.
Its first request after the thaw got the erased record, though the bundle could be read at once.

**Cause.** After a failed look a serving process holds no request until a look succeeds, and only a request made it look again.
Since [`Efface-Recent`](../recent-values.md), steady clients ask for no look at all, so the failure was remembered for ever.

**Fix.** While its last look has failed, a process looks every two seconds unasked.

**Test.** `test_an_outage_that_ended_before_the_machine_stood_still_spares_no_request_its_look` in `tests/simulation/bundle/test_claim_checks.py`.

**Cost.** During an outage, two tries every two seconds by each process that has met it.
