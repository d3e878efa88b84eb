# A repeated `give-up` said that the shard was not lost

Found by a tester (a model), with `give_up_refused_after_giving_up`.

**How it showed.** The reply was lost, and the refill ended before the retry. The operator got a refusal, and never
learned which tenants had lost writes.

**Cause.** A repeat was known only during the refill.

**Fix.** The state keeps each shard's latest giving up, with the call's `request_id`. A try with that id gets the first
one's reply, and gives nothing up again. The refusal of a new call names the earlier loss and the shard's tenants.

**Tests.** `tests/simulation/restores/test_giving_up.py`.

**Cost.** One more field in the request, in `GiveUp` and in a checkpoint.
