# A person whose only record went with another's erasure was reported as not found

The list and its tests are gone: [the ledger now decides](found_from_the_log.md).

Known from the first work on [reports](../reports.md) (K15).

**How it showed.** A ticket names Ada and Ben. Ada's erasure takes it, or the ticket's own does. Ben's later erasure said
`found: false`, as for a typing error.

**Cause.** Nothing of Ben was left.

**Options.** His digest in the stub, or beside the reached records in the log, says for ever with whom Ada had to do. A
few bits of it there say the same with longer odds, and cannot be taken back at his erasure. One bit for each tenant links
nobody, but then no typing error is reported again.

**Fix.** Each slice has one item that lists, sorted, the people who have no record left in it (`engine/bystanders.py`). The
primary rewrites it whole before the replicas purge, so they shred its old version. It is sealed and copied like
any item. At Ben's erasure the primary logs that he was listed, and takes him out. If nothing is counted, his certificate
has `at_least`, and `found` is null.

Something still follows from the answer itself: Ben had a record that some earlier erasure took. In a tenant that has had
only one, that is the link. No way to tell Ben from a typing error can avoid this.

**A wrong guess.** The primary's memory seemed enough for a record that the purge of an earlier erasure takes before the
primary has looked at it. A primary that restarted and took its shard back had lost that. So each replica sends what it has.

**Tests.** `tests/simulation/proof/test_bystanders.py`

**Cost.** One more write in each purge that changes the list, of up to 512 KB. Past 32,768 people in a slice the list is
dropped, and that tenant's erasures no longer say `found: false`. The log has a new command.

[No snapshot has the list](list_in_snapshots.md), and [no erasure says `found: false` after a restore](lost_record_not_found.md).

[A crash after such an early purge](bystander_lost_in_a_crash.md) lost the name too. Earlier releases kept no list.
