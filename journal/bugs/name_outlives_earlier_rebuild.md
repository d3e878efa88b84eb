# A name outlived its person after an earlier rebuild

- **Found by** a tester (a model), with `name_outlives_earlier_rebuild`.
- **How it showed.** Her ticket was erased or deleted, a worker rebuilt `profile/u17`, and that was served after her own certificate.
- **Cause.** The rebuild had cut the only way from her to the artifact.
- **Fix.** The artifact [stores its namesakes](../artifact-names.md), and the door and her erasure go by those.
- **Tests.** `tests/simulation/lineage/test_namesakes.py`.
- **Cost.** `ArtifactDetail` has a new last field, with 16 bytes for each namesake. The slice keeps an entry in memory for each.
