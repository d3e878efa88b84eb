# Old folders took a later primary's binder for damaged

**Found by** a tester (a model), before any release had signed binders.

**How it showed.** All folders were backed up, a shard failed over, and a record was deleted. The nodes then started from that backup, with the
original bundle. They served the deleted record, and wrote over the binder that had its deletion.

**Cause.** The log goes to the bundle only when something waits for it, and nothing waited for the new primary's key. So the bundle's log did not show
the folders to be old. The binder would have, but it was under a key that their log lacked.

**Fix.** A primary waits until the bundle has its key before it writes the binder. Folders that lack the key are then behind the bundle's log, and serve nothing.

**Test.** `test_old_folders_serve_no_record_whose_deletion_a_later_primary_has_signed`.

**Cost.** A new primary's first fact waits for one write of the bundle's tail.
