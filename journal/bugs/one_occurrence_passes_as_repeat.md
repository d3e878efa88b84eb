# A redaction of one of two equal words passed for a repeat

**Found by** the author of the check, by reading it.

**How it showed.** A second redaction at one revision arrived after a later one. It removed a word that stood twice, in one place only, and was answered with the first one's erasure.

**Cause.** The check compared sets of words.

**Fix.** The record's words, and its signs beyond ASCII, must all be in the redaction in the same order.

**Test.** `test_a_redaction_of_one_of_two_equal_words_or_of_a_sign_does_not_pass_for_an_earlier_ones_repeat`

**Cost.** None.
