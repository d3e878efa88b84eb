# An id that moved during its erasure could be written again after a restore

- **Found by** a tester (a model), by reading. Shown in the simulation.
- **How it showed.** A person was erased while a range of her tenant moved. After a restore from a snapshot older than her
  records, the moved ids took new writes, where the others got `erased`. Nothing of hers came back.
- **Cause.** Each primary logs the records that an erasure reached, once. The target did so before the copies came, and the
  source after it had given them up.
- **Options.** The source could log its remote records too, but only the first shard's keep their subjects.
- **Fix.** After the flip, the source logs the range's erased records before it replaces them (`shard/spread/moving.py`).
- **Test.** `test_records_that_move_during_their_erasure_stay_erased_after_a_restore`.
- **Cost.** Such ids may be in the log twice.
