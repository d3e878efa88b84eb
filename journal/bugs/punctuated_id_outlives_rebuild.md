# An id with punctuation outlived a rebuild

- **Found by** a tester (a model), with `punctuated_id_outlives_rebuild`.
- **How it showed.** `profile/user:ada` was served after the certificate of `user:ada`.
- **Cause.** Only single parts of a path, and runs of up to six whole words, were taken for ids.
- **Fix.** Runs of up to ten pieces count with their marks, and so does the whole rest of a name.
- **Tests.** `tests/simulation/lineage/test_namesakes.py`.
- **Cost.** None.
