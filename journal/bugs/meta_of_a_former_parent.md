# An artifact's `meta` outlived the redaction or erasure of a former parent

- **Found by** a model, by reading, and reproduced by a model tester in the simulation.
- **How it showed.** A record was deleted, its summary was rebuilt, and the record was then redacted or its person erased. The summary's `meta` still quoted it,
  on disk and in the snapshots, under a certificate. The same followed the deletion of an artifact between the two.
- **Cause.** A build kept the `meta`, but made the lineage anew from the parents that were left.
- **Fix.** A build that keeps `meta` also keeps, in its lineage, the living records that it leaves out (`shard/writes/former_ancestors.py`). They are no parents.
  It follows only the citations that have changed, and stops at a parent that has itself kept all its records, so a chain with `meta` stays linear.
- **Weighed.** Dropping `meta` at such a build is simpler, but every deletion would then take summaries out of their filters. Citing the earlier lineage
  cannot work, since one erasure in it would kill the artifact for good.
- **Tests.** `tests/simulation/lineage/test_former_parents.py`.
- **Cost.** Until the artifact is posted anew, a former parent's erasure rebuilds it, and that record's marker stays. A build with `meta` reads, in one step, each
  ancestor without `meta` whose lineage has changed or is no longer cited.
