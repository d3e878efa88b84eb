# A store's start relied on writes that were not on the disk

**Found by** the random steps of `tests/storage/test_crashes.py`, and traced by a tester (a model). 48 of 15,105 sequences failed.

**How it showed.** In three ways, each after a kill or a failed sync, and then a power cut.

1. The store called itself damaged, though it had every item. A new file had lost its header. The next sync listed the file in
   the manifest, and wrote the header only afterwards.
2. A blank file that had been deleted came back, and a verification counted it as corrupt. The process had been killed between the
   deletion and the sync of the folder, and the next one could not see that the folder needed a sync.
3. A record's older version came back. A start shredded the further slots of a record whose stub was not yet on the disk.

**Cause.** A start took what it could read for what was on the disk.

**Fix.** A start writes a missing header at once, so that the next sync covers it. It syncs a file before it shreds torn slots.
The first `shred` after a start also syncs the folder.

**Tests.** `test_a_header_that_a_failed_sync_lost_is_on_the_disk_before_the_manifest_lists_its_file`,
`test_a_file_that_a_killed_process_had_deleted_stays_deleted_after_the_next_shred` and
`test_a_stub_is_on_the_disk_before_a_start_shreds_the_rest_of_its_record`. Afterwards, none of 24,000 random sequences failed.

**Cost.** One sync of a slice's folder in its first purge after a start, and one sync at a start for each file with torn slots.
