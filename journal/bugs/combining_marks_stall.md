# One record of combining marks stopped all writes

- **Found by** a tester (a model). Script: `combining_marks_stall`.
- **How it showed.** After a record with 4 MiB of marks out of order, two nodes' stores stood still for over 100 s.
- **Cause.** Normalising sorts each run of marks, in time that grows with the square of its length: 3 s a chunk.
- **Fix.** `base/text.py` `legible` keeps the first 30 marks of a run, which is Unicode's own limit for stream-safe text.
  Words, phrases and mentions all go through it. The stored text is unchanged, and so are the digests of ids, which are
  too short to matter. A refusal was weighed, but records that are stored already would have gone on stalling each load.
- **Test.** `test_no_long_run_of_marks_is_sorted` in `tests/base/test_text.py`.
- **Cost.** Two words that differ only after their 30th mark in a row match each other.
