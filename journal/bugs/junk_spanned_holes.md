# After a power loss, a purge on a full disk wrote over holes

**How it showed.** Random kills and power losses in purges and starts, on a simulated disk that allots pages, and that was then full.
In 6 of 200 seeds the next purge failed with `ENOSPC`, and closed the replica. Nothing was lost or falsely certified.

**Cause.** A power loss can keep the first and last pages of an append, and leave a hole between them. The start trimmed the zeros at
both ends of such junk, but not those inside, and zeros over a hole need room.

**Fix.** Junk is listed by the pages that hold something.

**Left.** Unused slots are holes too. If a power loss keeps a later page of new slots and not an earlier one, the start marks those
slots as shredded, and needs their page. On a disk with no free block, that replica stays closed until there is one.
