# A heavy batch that repeated an id was not cut into calls

- **Found by** a tester (a model), on real nodes. There is no script.
- **How it showed.** 900 Chinese artifacts (57 MB), of which the last repeats the first id, got 503 at both tries. With distinct
  ids they were stored in 34 s. So did 14 writes of one record with 2,048 Chinese chunks each.
- **Cause.** A call could not end while an id came again, since its first write would fence the next. Nor could it end after a
  fenced artifact, whose children must be fenced too.
- **Fix.** A reply lists the seqnos that the call has given. The next part carries those and the fenced keys (`calls.Earlier`), so
  the fence judges it as the rest of one call. A call now ends wherever its time is up.
- **Weighed.** Giving the next part the reply's `seen`: it would then land over another client's write that came between.
- **Tests.** In `tests/simulation/writes/test_heavy_writes.py`: `test_a_heavy_batch_that_repeats_an_id_goes_in_short_calls`, and the
  three after it. On three real nodes the two batches are now stored at the first try, in 30 and 48 s.
- **Cost.** A reply has up to nine bytes more for each write.
