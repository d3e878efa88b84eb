# A Valkey entry that was rewritten byte for byte was deleted

Found by a tester (a model). It was left of [an earlier bug](purger_deletes_republished_row.md).

**How it showed.** The purger judged a deleted record's entry, which had no keys. The record was written again, and a plain `HSET`
stored the same entry. The purger then deleted it.

**Cause.** An entry's version was a digest of its fields.

**Fix.** An entry with no keys is watched from its second read until its deletion, and any write voids a `WATCH`. That had been rejected,
since one busy entry would void its whole page. A page's entries are now dealt at random to 16 connections in each try.
An entry that is written before each of seven tries still goes in the eighth, as in every store.

Older sources of Redis refuse every command inside `MULTI` on a full server, and the entry is then a fault. Valkey 9.1 takes it.

**Test.** `test_an_entry_with_no_keys_that_is_rewritten_byte_for_byte_is_judged_anew`, `test_a_full_server_deletes_a_watched_entry`.

**Cost.** Up to 16 more connections for each page under way. Without `@transaction`, such an entry is a fault.
