# A sign was glued to the word beside it

**Found by.** A tester (a model), with the script `sign_glued_to_word`.

**How it showed.** `quillpad` did not find "Quillpad™", nor `48213` "№48213".

**Cause.** NFKC made letters or a mark of the sign before the text was split.

**Fix.** A sign that folds to several characters is set apart first. The index is built at each start, so no stored data
changes.

**Test.** `test_words_are_found_in_any_script` in `tests/index/test_words.py`.

**Cost.** `5㎏` is now the two words `5` and `kg`.
