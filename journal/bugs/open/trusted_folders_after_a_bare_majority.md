# Trusted folders serve a record that a bare majority lacked when its person was erased

Open. Found by reading, beside [a fix for trusted starts](../trusted_start_takes_bystander.md), and shown in the simulation.

**How it shows.** Folders are backed up, and a record in them then gains a person. A node is lost, and the other two return
[with an old disk](bare_majority_with_old_disk.md) that lacks the record. The person's erasure completes. The backups are then started
with `--trust-disk`, and serve the record as it was before it gained her.

**Cause.** A trusted start gives back no subject whose erasure was complete, since that erasure has logged each record that it took.
This one never saw the record. If the first start is a trusted one too, the same script passes.

**Tried.** Nothing.

**Test.** `test_trusted_folders_bring_back_no_record_that_a_bare_majority_lacked_at_its_persons_erasure`
