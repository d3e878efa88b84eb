# An erased id cost strangers their artifacts

- **Found by** a tester (a model), with `erased_id_destroys_strangers_artifacts`.
- **How it showed.** Once a user `v2` was erased, any later erasure or redaction removed the artifacts of recipe `digest-v2` for good. No release had this.
- **Cause.** Each part of a name was tested against everybody who was ever erased.
- **Fix.** A part counts only if [the artifact descends from that person](../artifact-names.md), and not inside another person's id.
- **Tests.** `tests/simulation/lineage/test_namesakes.py`.
- **Cost.** Each post and build looks the parts of its names up in the catalog.
