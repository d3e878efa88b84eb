# A roll-up of busy summaries had no vector for as long as they were busy

**Found by** a tester (a model), with `rollup_of_busy_summaries_loses_its_vector.py`. It came with
[the overdue builds](edits_keep_summary_away.md), so no release had it.

**How it showed.** A roll-up that is built as text over 16 summaries of busy chats left vector search, and did not come back,
though embedders had no backlog.

**Cause.** An artifact has one job. Each new version of a parent put a build in place of the roll-up's embedding, and some parent
was always rebuilt before an embedder had ended. [An earlier fix](overdue_builds.md) had protected the embedding only from
the artifact's own next build.

**Fix.** The result of an overdue build leaves a child's embedding in place, and marks the child's build as due after it. Any other
result replaces the embedding as before, so the last build of a parent frees the child even if the embedder has gone.

**Test.** `test_a_roll_up_gets_its_vector_though_its_busy_parents_keep_being_rebuilt`

**Cost.** Such a rebuild waits for one embedding. The roll-up still has no vector between each build and its embedding, like
any result that is only text.
