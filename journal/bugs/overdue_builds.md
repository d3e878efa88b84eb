# Overdue builds lost vectors, were set aside, and kept their roll-ups away

**Found by** a tester (a model), with `busy_summary_loses_its_vector.py`, `overdue_build_sets_sound_summary_aside.py` and
`rollup_of_busy_summaries_stays_away.py`. They came with [a fix](edits_keep_summary_away.md).

**How it showed.** A busy summary that is built as text left vector search. One whose recipe needs its parents' vectors was
set aside in an outage of the embedder. A roll-up of busy summaries never came back.

**Cause.** The next build took the place of the embedding, each time. A failure for want of a vector counted like any other.
And each new version of a parent expired the roll-up's build.

**Fix.** The embedding comes between two such builds, and a mark in the artifact keeps the second due. A build that went on
without a vector gets no strike, and waits again. An overdue roll-up is stored despite a parent's new version if the parents'
sources are exactly those that it read. After an erasure they are not, so erased text cannot pass.

**Test.** The last three tests of summaries in `tests/simulation/jobs/test_busy_records.py`.

**Cost.** One more flag in an artifact's detail. A recipe that needs every vector still waits for a moment at which no edited
record lacks one.

At first no failure of a build counted if it had gone on without any embedding. The next tester saw that a bad build over a busy
chat was then never set aside (`hasty_bad_build_never_set_aside.py`). Now a failure is excused only if a record had no vector
at all: `test_a_bad_build_is_set_aside_though_its_other_records_keep_gaining_replies`.
That test also showed that the strikes began again when an appended chunk got its vector, so such a build's vectors are not compared.

With the embedding between builds, some of 30 busy parents always awaited one, and their roll-up was never offered
(`rollup_waits_for_embeddings_between.py`). That wait now counts as a setback too:
`test_a_roll_up_comes_though_some_busy_parent_is_always_being_embedded`.
