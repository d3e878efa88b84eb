# A summary that cited an old revision never followed the edit

**Found by** a tester (a model), with `summary_of_old_revision_stays_stale.py`.

**How it showed.** A record was edited while its summary was being made. The post cited the revision that it had read, was stored as current, and was never rebuilt.

**Cause.** A cited revision was compared only with redactions. The edit had been reported before the artifact existed.

**Fix.** A record and its remote records keep the revision of their last edit of text. A post with a recipe that cites an earlier one is stored with its build queued, just as if it had come before the edit. Comparing with the record's present revision would have replaced a posted text after any change of a field.

**Test.** `test_a_post_is_rebuilt_only_if_it_cites_a_revision_from_before_an_edit`

**Cost.** An edited record takes up to about 25 bytes more. A post with content and a recipe reads each record whose revision it cites.
