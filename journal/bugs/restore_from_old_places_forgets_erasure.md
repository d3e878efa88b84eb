# A restore from abandoned places, or from old folders alone, forgot an erasure

**Found by** a tester (a model), with the script `restore_from_old_places_forgets_erasure`.

**How it showed.** Both places were away and were abandoned, a person was erased, and the cluster was lost. A restore from the two
old places served her, and so did one from older data folders `--without bundle`.

**Cause.** Nothing that the restore read knew of the later log, and it took that silence for proof.

**Fix.** `snapshot move --abandon` notes its operation in `abandoned-bundles.txt`. A restore that finds the file beside the key refuses a log
without that operation. `--without bundle` says only that the bundle is destroyed, so it now needs [the operator's word](../restore-on-trust.md) too.

**Test.** `test_places_that_were_abandoned_while_away_and_old_folders_need_the_operators_word`.

**Cost.** One more file to keep with `recovery.key`, and one more option with `--without bundle`.

**Left.** Without that file the two places still restore, and [no fix can reach that](../restore-on-trust.md#what-no-fix-can-reach).
