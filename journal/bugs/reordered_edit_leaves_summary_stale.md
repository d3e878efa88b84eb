# A summary stayed stale if the edit had arrived before the revision that it cited

**Found by** a tester (a model), with `reordered_edit_leaves_summary_stale.py`.

**How it showed.** Revision 2 created the record, and a summary of revision 1 was never rebuilt. The same held for an edit that 0.2.0 had stored.

**Cause.** Only an edit noted its revision.

**Fix.** A record with no such note counts as edited at its present revision, and its next revision stores that.

**Test.** `test_a_post_is_rebuilt_only_if_it_cites_a_revision_from_before_an_edit`

**Cost.** Every record with a second revision takes up to about 25 bytes more.
