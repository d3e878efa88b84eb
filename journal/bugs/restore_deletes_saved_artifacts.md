# A restore deleted artifacts that its snapshot had

**Found by** a tester (a model), with the script `restore_deletes_saved_artifacts`.

**How it showed.** After the snapshot, a source replaced a record by deleting it and writing it again at once. Its artifacts
outlived that, but a restore deleted them.

**Cause, fix and cost.** [As after a give-up](give_up_deletes_other_shards_artifacts.md).

**Test.** `test_an_artifact_awaits_it_through_restores_until_it_is_deleted_or_written_anew`.
