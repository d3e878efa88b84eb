# An export held the vectors of two models

**Found by** a tester (a model), with `export_mixes_models.py`.

**How it showed.** An export that spanned a `reembed` exited with 0, and its import stored both kinds side by side.

**Cause.** Each page is read by itself.

**Fix.** An export with vectors fails if the tenant's `model_version` has changed by its end.

**Test.** `test_an_export_of_vectors_fails_if_the_model_changes_meanwhile`

**Cost.** One more call.
