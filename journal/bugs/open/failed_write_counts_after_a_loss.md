# After a loss, a record has the person of a write that failed

Open. It is what [a fix for trusted starts](../trusted_start_takes_bystander.md) left. The simulation shows it for a restore, a `give-up` and `--trust-disk`.

**How it shows.** A write that adds a person gets 503 while the bundle is away, and has no effect. After the loss, that person's
erasure takes the record. Without the write, the same script keeps it.

**Cause.** The subject is logged before the record gains it, and a loss gives every logged subject back.

**Tried.** Nothing beyond that fix. Leaving a subject out wrongly would let a record outlive its person's erasure.

**Test.** `test_no_loss_gives_a_record_the_person_of_a_write_that_failed`
