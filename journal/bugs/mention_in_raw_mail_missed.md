# Addresses in raw mail were missed

**Found by.** A tester (a model), with the script `mention_in_raw_mail_missed`.

**How it showed.** Neither the preview nor `remains` listed a ticket with the address in an encoded header, or across a soft break.

**Cause.** `=40` did not count as an `@`, so the text was not parsed. A header's `_` was not read as a space. An import
ended a chunk at the soft break inside the address.

**Fix.** `=40` counts. Encoded words are joined and their spaces are read. An import does not take a soft break for a line's end.

**Test.** `test_an_address_is_found_in_prose` and `test_raw_mail_is_not_cut_at_a_soft_break_in_an_address`.

**Cost.** One more scan of each text. Chunks that are already stored stay as they were cut. Base64 is not read.
