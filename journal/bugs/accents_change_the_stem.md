# A word without its accents got another stem

**Found by** a tester (a model), with `accents_change_the_stem.py` and `accents_count_despite_language.py`.

**How it showed.** In a tenant with a language, `informacao` did not find `informação`.

**Cause.** Snowball's endings have accents, and a word was stemmed before they were dropped.

**Fix.** A text's word is [indexed under each stem that its letters may have](../accents-and-stems.md), and a query asks for one of those.

**Test.** `tests/index/test_word_forms.py`

**Cost.** In the 14 languages with accented endings, a text has up to 30% more postings, and takes a few times as long to stem. Every stored index is built again at the first start.
