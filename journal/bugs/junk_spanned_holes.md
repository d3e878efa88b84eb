# After a power loss, a purge on a full disk wrote over holes

**How it showed.** Random kills and power losses in purges and starts, on a simulated disk that allots pages, and that was then full.
In 6 of 200 seeds the next purge failed with `ENOSPC`, and closed the replica. Nothing was lost or falsely certified.

**Cause.** A power loss can keep the first and last pages of an append, and leave a hole between them. The start trimmed the zeros at
both ends of such junk, but not those inside, and zeros over a hole need room.

**Fix.** Junk is listed by the pages that hold something.

**A sibling.** Unused slots are holes too. If a power loss kept a later page of new slots and not an earlier one, the start marked those
slots as shredded, and needed their page. On a disk with no free block, that replica stayed closed. No slot after such a hole was ever
synced, so a start now ends the table at the hole, and empties the later slots where they lie.

**Test** of the sibling: `test_a_start_writes_into_no_page_of_slots_that_a_power_loss_took`.
