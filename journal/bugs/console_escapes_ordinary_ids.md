# Persian and Vietnamese ids were shown only with escapes

**Found by** a tester (a model), in a browser.

**How it showed.** Their joiners and combining accents read `[U+200C]` and the like.

**Cause.** Every character that can make two ids look the same was escaped.

**Fix.** Such an id is shown as written, over its exact spelling, so near ids can still be told apart.

**Test.** `test_ordinary_ids_are_shown_as_written_and_can_still_be_told_apart`.

**Cost.** Nothing.
