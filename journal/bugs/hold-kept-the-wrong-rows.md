# A hold kept a deleted record's outside row, and lost a held person's

Found by testers (models), the first with `hold_keeps_row_of_deleted_record`. The manual listed the second as a limit.

**How it showed.** A ticket of Ann and Bob was deleted, and Ann was then held. After Bob's erasure the purger called the ticket's row held, and every
erasure of the tenant waited for the release. The other way round, a held person's unread row was deleted if its record was deleted or redacted after the hold.

**Cause.** The hold was compared only with erasures.

**Fix.** It is [compared with deletions and redactions too](../holds.md#outside-rows), in one place. A held row against which only a deletion stands is hidden, and holds up no erasure.

**Tests.** `tests/simulation/outside_stores/test_rows_under_holds.py`.

**Cost.** In a tenant with a hold, a call that deletes records waits for one entry of the log, which keeps a digest for each.
A purger of 0.4.0 keeps the hidden row as a fault.

**One more order,** which a tester (a model) found with `first_sweep_deletes_held_row`. A deletion was dated only if the tenant had a custodian then, so its first
custodian's sweep deleted a held row. Every deletion under a hold is now dated, and the last test in that file shows it. One that 0.4.0 made has no date, and counts as older than every hold.
A second tester measured that cost in a tenant with a hold and no custodian, in one run: a deletion took 13 to 16 ms against 5 to 6, and eight writers made 259 a second against 543.
While etcd is paused such a deletion gets 503, though updates are stored. 0.4.0 took it. A date in the shard's own write would end both costs.
