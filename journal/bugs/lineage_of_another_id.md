# The console showed one id's lineage under another

**Found by.** A tester (a model), with the script `lineage_of_another_id`.

**How it showed.** The picture stayed when the tenant or id was changed, and a late reply was shown under the new id.

**Cause.** Only the page for erasures tied a reply to its question.

**Fix.** Both pages ask through `answering`, which drops a reply once the form has changed or asked again.

**Test.** `test_a_lineage_is_never_shown_under_another_id` in `tests/console/test_slow_links.py`.

**Cost.** Nothing that was measured.
