# Eight writes that changed nothing made the bundle forget a commit

Found by a tester (a model), with `stale_events_hide_old_disk`.

**How it showed.** A disk was copied, a record was acknowledged, and eight other tenants each got a stale event. After a crash the
copy served alone, without the record.

**Cause.** The bundle has the seqnos of eight tenants. They were those that had been called last, though only a later change can
stand for an earlier one.

**Fix.** They are the eight whose last changes the primary put last. By reading, none is left if all eight are then erased whole.

**Test.** `test_a_disk_from_just_before_the_last_write_does_not_answer_alone`.

**Cost.** One number for each tenant in the primary's memory.
