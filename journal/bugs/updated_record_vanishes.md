# A search that overlapped updates lacked records

**Found by.** A tester (a model), with the script `updated_record_vanishes`.

**How it showed.** While clients changed the `meta` of 600 tickets, replies that were not `partial` lacked up to 64 of them.

**Cause.** A search that overlaps a replacement can see neither version. It was made again twice, and the third try was sent
whatever it had met.

**Fix.** A second try copies each part's bytes of live rows between two replacements, and searches those rows, so it needs
calm only for the copy. A purge now takes only the rows that were hidden when it began, and first waits for the searches
that are older, so no row of such a copy goes. If the writer is paused inside a replacement, this replica gives no answer
and another is asked. More tries alone would have starved a long search under steady updates.

**Test.** `tests/index/test_replacing.py`.

**Cost.** A filtered search copies a byte for each row of the slice. A purge waits for older searches once more, for at most
0.2 s.
