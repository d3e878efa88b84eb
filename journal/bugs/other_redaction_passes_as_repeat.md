# Other redaction passes as repeat

**Found by.** A tester (a model), with the script `other_redaction_passes_as_repeat`.

**How it showed.** Another redaction at one revision was reported as made.

**Cause.** With no digest to compare, it counted as a repeat.

**Fix.** It passes only if the record holds no word or subject that it lacks. Keeping older digests was rejected, since they would confirm guesses at redacted words.

**Test.** `test_another_redaction_is_no_repeat_once_a_later_one_has_followed`.

**Cost.** Such a true repeat is refused if the record has gained words.
