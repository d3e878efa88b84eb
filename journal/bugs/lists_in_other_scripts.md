# Two addresses that another script's comma parts were stored as one person

**Found by** a tester (a model), with `02_two_addresses_with_a_cjk_comma.py`.

**How it showed.** A cell `ann@x.jp、ben@x.jp` was imported as one subject. The erasure of `ann@x.jp` completed, listed nothing
as near, and left the ticket. So it was with the Arabic comma and semicolon, with `・`, and with `ann@x.jp、`. An import also took
`u1，u2` for one person, though it refuses `u1,u2`.

**Cause.** To allow international domains, an address takes every character outside ASCII for a letter. The marks of a list
were ASCII's alone.

**Fix.** `spellings.with_commas` reads `、`, `،` and `؛` as commas, and also anything outside ASCII that stands between two ASCII
addresses. `・` counts only there, since names and domains may hold it. Writes, erasures and imports refuse such a list, and
one that is stored is near each address in it. `fold` is unchanged.

Release 1d888f0 stored these lists in `email` tenants too. So reads refuse only what they refused before, or `efface erase`, which
begins with a preview, could not erase one.

**Test.** `test_a_list_of_people_is_never_folded_to_one_of_them`, `test_a_bad_csv_row_is_reported_by_line_and_the_next_is_read`,
`test_a_list_that_an_earlier_release_stored_as_one_person_is_near_and_can_be_erased`

**Cost.** An import of an id that truly holds such a comma needs `--subject-separator ''`.

**Two gaps**, which another tester (a model) found in that fix:

| Script | How it showed | Cause and fix | Test |
| --- | --- | --- | --- |
| `01_id_before_a_mailbox_is_dropped.py` | `u17、Ann <ann@x.jp>` was imported as Ann alone | The check of a display name read the raw cell. It now reads those marks as ASCII's, so a name that holds `｜` or `؛` needs quotes | `test_a_bad_csv_row_is_reported_by_line_and_the_next_is_read` |
| `02_address_beside_cjk_marks_is_not_near.py` | `「ann@x.jp」`, `ann@x.jp。` and `ann@x.jp・佐藤` were not near `ann@x.jp` | They read as international addresses. `near_forms` now also takes the addresses between CJK brackets, full stops, and middle dots beside ASCII | `test_an_address_beside_a_cjk_bracket_or_mark_is_near` |

**Not mended.** A stored `a@x.org/b@x.org` is near only its first address, since `/` may be part of a mailbox's name.
`ann@x.jp・ベン@x.jp` is near both its addresses, but is not refused.
An honorific at the end, as in `ann@x.jp様`, was a lead of that tester, and is now near too. A letter before an address reads as part of it.
