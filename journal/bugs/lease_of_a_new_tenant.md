# A worker got a 500 for the job of a tenant that its node did not know yet

**Found by** a random schedule of the simulation, and traced by a model tester.

**How it showed.** A node was paused while it asked the primaries for a worker's jobs. A tenant was made and written to meanwhile.
The node then failed the request with a `KeyError`, and the jobs that had been leased for it waited until their leases ran out.

**Cause.** The serving process looked up the tenant's name in its own state. That state is only as new as the request's arrival, and a
primary leases whatever it has when it is asked.

**Fix.** The primary sends the sealed name with the job. Waiting for the primary's position was the other choice, but that wait can
fail, and a leased job that never reaches its worker counts as failed. The calls that hand a job back need no change, since a tenant
is announced to the witnesses before its first record is stored.

**Test.** `tests/simulation/jobs/test_lagging_lease.py`
