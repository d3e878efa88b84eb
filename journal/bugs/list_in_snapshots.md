# An erased person's digest stayed in the saved list of bystanders

The list and its tests are gone: [the ledger now decides](found_from_the_log.md).

- **Found by** a tester (a model), with `restore_lists_erased_person_again.py` and `list_outlives_deleted_snapshot.py`.
- **How it showed.** Ada's erasure lists Ben, a snapshot is taken, and Ben is erased. A restore or a `give-up` put his digest
  back in every replica, until the tenant's next erasure. And it stayed in a content file that a later snapshot shared,
  after the first was deleted.
- **Cause.** [The list](shared_record_not_found.md) was saved like any item. The door and the snapshots' purge look at heads, and its
  people are in its body.
- **Options.** A content file of its own would end the second leak, and a filter at the load the first. Both keep him in a snapshot.
- **Fix.** No snapshot takes the list. A slice is filled from one only after a loss, and then
  [no erasure of its tenant says `found: false`](lost_record_not_found.md), so the list would change nothing in a certificate.
- **Tests.** `test_a_snapshot_does_not_list_an_erased_person_again` and `test_no_snapshot_holds_the_list` in
  `tests/simulation/proof/test_bystanders.py`. They replace an assertion that a restore brings the list back.
- **Cost.** After a restore, the first reply to such a person's erasure has `found: null`, like its status, where it had `true`.
- **Later.** [Old data folders](old_folders_list_again.md) brought their list back too.
