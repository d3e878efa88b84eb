# A backup that was put back passed for the original bundle

**Found by** a tester (a model), with the script `backup_put_back_passes_for_original`.

**How it showed.** A tar of both places was unpacked into their emptied folders. The restore asked for no word, and served a person who had been erased since.

**Cause.** The tail recorded the folder's path and inodes, which say nothing of the files in it.

**Fix.** The restore [compares the objects' times](../restore-on-trust.md), in `bundle/originals.py`.

**Test.** `test_a_backup_that_is_put_back_is_no_original_until_nodes_write_to_it`.

**Cost.** The bundle has one more object, `anchor`. Each write of a tail in a folder first looks at that, and at the folders up to the mount point.
