# A heavy batch that repeats an id is not cut into calls

**Found by** a tester (a model), on real nodes. Open, and not yet tried.

**How it showed.** 900 Chinese artifacts (57 MB), of which the last repeats the first id, got 503 at both tries. With distinct
ids they were stored in 34 s. So did 14 writes of one record with 2,048 Chinese chunks each.

**Cause.** `Stint.ends_before` may not end a call while an id comes again, since the first write would fence the next. Records
are regrouped by id; artifacts are not, since one may be the parent of another.

**A fix needs** the fence to know the earlier part of the same request.

**Test.** `test_a_heavy_batch_that_repeats_an_id_goes_in_short_calls`, expected to fail.
