# Guessed accents made unrelated words meet

**Found by** a tester (a model), after [the fix for accents](../accents-and-stems.md). No release had it.

**How it showed.** Spanish `casa` found `casi`, and Turkish `kimse` found `günü`.

**Cause.** A word is indexed under the stem of each accented ending that fits its letters, whether or not that spelling is a word.
So `casi` was also read as `casí`, like `comí`. And the ending `ğünü` took the place of the whole of `günü`, and has the stem `k`.

**Fix.** No Turkish spelling begins with `ğ`. `NEVER_ACCENTED` lists frequent words that get no guesses. They were picked by eye from
the most frequent words of wordfreq that have no accented twin. For each, the closest queries that it loses among 30,000 words were read.
Stored indexes are built again, since `_RULES` has changed.

**What failed.** Leaving out every guess that is no word loses true hits, which the guesses bring by luck: Catalan `altres` finds
`altre`, and French `ami` finds `amis`. For the same reason Italian `lettera` and Polish `portal` were taken off the list again.

**Test.** `test_no_word_is_found_by_a_spelling_that_it_cannot_have`

**Cost.** None.

**Later.** Words that were not listed kept such hits, so Italian `mano` found `maniera`. The list also took away a true one: `copió` found
`copias`, and not `copia` (the script `spanish_past_misses_present`). [Up to three stems a word](../accents-and-stems.md#up-to-three-stems)
have replaced the guesses and the list, except in Turkish. The tests are in `tests/index/test_word_forms.py` and `test_several_stems.py`.
