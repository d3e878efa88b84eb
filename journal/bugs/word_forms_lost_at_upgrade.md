# The fix for accents parted forms that used to meet

**Found by** a tester (a model), with `word_forms_lost_at_upgrade.py`.

**How it showed.** `financiële` no longer found `financieel`, nor `kadın` `kadınlar`.

**Cause.** Dutch and Serbian had no table of endings, others lacked rare ones, and a Turkish query took the shortest guess too readily.

**Fix.** The tables now cover the 8,000 most frequent words of each language. A Turkish query keeps its own stem unless that is still a plural. French's `-ât` is left out, since it made `contre` find `contrat`. A word whose letters may be another's, as `kısa` may be `kışa`, is still found by that one's forms.

**Test.** `test_forms_that_meet_only_by_their_accents_still_do`

**Cost.** None.
