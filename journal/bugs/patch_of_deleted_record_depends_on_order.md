# Patch of deleted record depends on order

**Found by.** A tester (a model), with the script `patch_of_deleted_record_depends_on_order`.

**How it showed.** A second import of one file changed a record.

**Cause.** A patch that got `unknown` was not sent again.

**Fix.** The import sends it again after the id's other rows.

**Test.** `test_a_patch_between_a_deletion_and_an_upsert_is_taken_by_the_first_import`.

**Cost.** None.
