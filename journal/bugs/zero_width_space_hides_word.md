# A zero-width space hid a word

**Found by.** A tester (a model), with the script `zero_width_space_hides_word`.

**How it showed.** `re<U+200B>fund` was not found by `refund`.

**Cause.** Search split words there, though the manual says that invisible characters do not count.

**Fix.** It is dropped like the others. The scripts that use it between words are indexed by characters and pairs anyway.

**Test.** `test_words_are_found_in_any_script` in `tests/index/test_words.py`.

**Cost.** Nothing that was measured.
