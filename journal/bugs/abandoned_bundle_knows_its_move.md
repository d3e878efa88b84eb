# An abandoned bundle passed because it had logged the request

**Found by** a tester (a model), with the script `abandoned_bundle_knows_its_move`.

**How it showed.** The old bundle took one more write, with the request to abandon it, and then went away. The restore asked for no word, and served a person who had been erased since.

**Cause.** The request in its log counted as knowledge of the move, so `abandoned-bundles.txt` was ignored.

**Fix.** A move counts only once the log shows that it has ended, or that it abandons nothing. So the report that it is done first waits for the bundle, or a loss just afterwards would have the right one refused.

**Test.** `test_a_log_answers_for_a_noted_abandonment_only_if_it_has_the_outcome`, `test_an_abandonment_is_done_once_the_bundle_has_its_outcome_for_a_restore`.

**Cost.** A cluster that is lost in the middle of an abandonment needs `--trust-backup`.
