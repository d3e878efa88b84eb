# A reload hid the only word of a failed erasure

**Found by** a tester (a model), with `reload_hides_failed_erasure.py`.

**How it showed.** An erasure failed after the officer had left its page. She reloaded once the node was back, and the report was gone.

**Cause.** The report was only in the page.

**Fix.** The tab's storage counts the erasures that are on their way or whose report stands, and holds nothing else of them.

**Test.** `test_a_reload_keeps_the_word_of_an_erasure_that_was_not_seen_to_arrive`

**Cost.** None.
