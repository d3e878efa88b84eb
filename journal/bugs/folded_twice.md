# An address was folded twice on writing, and once on erasing

**Found by.** A tester (a model), with the script `folded_twice`.

**How it showed.** With `İ` and one more U+0307 in the address, the erasure completed and the record stayed.

**Cause.** Each folding drops one dot above an `i`. A write folded the id for its stored name, and again for its digest.

**Fix.** Folding once would have left the name that is read back, and is folded again when it is sent, as another person.
Folding to the end would have changed what stored tombstones match. So `Names.spelling`, the one place where ids are folded,
refuses an address that a second folding would change. A sweep of all letters below U+2200 with each combining mark found
only an `i` with two dots. A record that an earlier release stored under one is erased by the address without the dots.

**Test.** `test_an_address_that_each_folding_changes_is_refused_in_every_call` in `tests/simulation/erasure/test_spellings.py`.

**Cost.** Such an address gets 400.
