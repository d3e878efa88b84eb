# A failed abandonment made a restore refuse the only bundle

**Found by** a tester (a model), with the script `failed_abandon_refuses_original`.

**How it showed.** The bundle was away, `snapshot move --abandon` failed, and the cluster was lost. The restore asked for a successor that had never existed.

**Cause.** The command notes the abandonment before the outcome is known, and kept the note after a failure.

**Fix.** It takes the line out when it sees the failure. If it did not wait, nobody can know, and the refusal names the line to delete.

**Test.** `test_places_that_were_abandoned_while_away_and_old_folders_need_the_operators_word`.

**Cost.** None.
