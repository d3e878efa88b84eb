# A restore from current folders had a posted text rebuilt

**Found by** a tester (a model), once, with `storm.py --restore`. That run was not kept. A developer (a model) found a
cause with the same effect by reading, and showed it in the simulation.

**How it showed.** An artifact had been posted with a text and a recipe. After the restore a worker replaced the text.

**Cause.** A restored slice may have lost reports of edits, so it takes every past edit for unreported. An artifact then
counts as outdated if any parent has had a new version since it was made, even from a patch of `meta`.

**Fix.** `folders/reports.py` skips that pass where no report can be lost: the slice comes from whole copies of one
history, and each remote record agrees with its record. For that, a remote record carries its record's mark until its own
shard has queued the artifacts. A slice from a snapshot, or from copies that disagree, still makes the pass.

**Test.** tests/simulation/restores/test_folder_summaries.py.

**Cost.** In a spread tenant, reporting an edit of a cited record takes one more small write. `RemoteDetail` has a new field.

**The rest of it.** That pass still replaced such a text after a restore from a snapshot. So did a running cluster, if an edit, the post
and a patch all came before the edit's report. An artifact stored only the sum of its parents' versions, which cannot tell a patch from
an edit. Posted content with a recipe now stores each version, compressed, and is outdated only if a reported record's text has changed
since. A record's first change after a loss counts as an edit, so it now notes which earlier versions had its text. A sum of the parents' last edits was rejected, since each post would then read all of their bodies. Posts of earlier
releases have only the sum, so they are still rebuilt in that doubt. The tests are in tests/simulation/lineage/test_rebuilt_posts.py.
