# Each version of a redacted record counted as a record

- **Found by** a tester (a model), with `redacted_record_counted_twice` and `redacted_record_counts_twice`.
- **How it showed.** A person's one record was redacted three times, and she was erased before the purge. Her certificate counted exactly four records.
- **Cause.** The census counted item keys, and folded a record's keys only for an erasure by id.
- **Fix.** One tally in `erasure/census.py` serves every kind of erasure. It counts each record once, with its last version's chunks, and follows the lineage of all its keys.
- **Tests.** `tests/simulation/lineage/test_redacted_parents.py`.
- **Cost.** None.
