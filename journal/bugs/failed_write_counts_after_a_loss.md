# After a loss, a record has the person of a write that failed

Ended by [a change of design](../whole-writes.md). What follows was written while it was open.

It is what [a fix for trusted starts](trusted_start_takes_bystander.md) left. The simulation shows it for a restore, a `give-up` and `--trust-disk`.

**How it shows.** A write that adds a person gets 503 while the bundle is away, and has no effect. After the loss, that person's
erasure takes the record. Without the write, the same script keeps it.

**Cause.** The subject is logged before the record gains it, and a loss gives every logged subject back.

**The attempt.** A write whose subjects the bundle had not taken in time retracted them, as a refused write does, but without waiting
for the bundle. The test then passed for all three losses. But each retry had to log its subjects anew, and so could no longer profit
from the wait of the try before. With a bundle that took 7 s a write, a write that added a person was not stored in 120 s of retries.
Without the change it was, and with 2 or 4 s it was either way. That would stop such writes in a cluster that has lost nothing, so it was taken out.

**No fix is whole.** Take a primary that dies after the bundle has the subject, and whose shard is then lost. The log, the bundle and the
snapshot are the same whether it had stored and acknowledged the write or not. If it had, the erasure must take the record. A second entry
before the reply only moves that doubt to the moment after that entry. So some write that got no answer always counts as made.

**What is left to try.** The primary could retract once no retry has come for some time. That would cover a bundle that is away while
the primary stays. It was not built: it must give way to moves and to other writes of the record, and a wrong retraction lets a record
outlive its person's erasure.

**Test.** `test_no_loss_gives_a_record_the_person_of_a_write_that_failed`
