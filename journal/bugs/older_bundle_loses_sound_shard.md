# An old copy of the bundle made a sound shard count as lost

**Found by** a tester (a model), with the script `older_bundle_loses_sound_shard`.

**How it showed.** A cluster of one node gave a shard up. A copy of the bundle from before that was put back, and after a
restart the shard served nothing until it was given up again.

**Cause.** The old [sheets](../facts.md) had the seqnos of the writes that were given up, so the disk seemed old.

**Fix.** A sheet says when its shard had last begun again, and its seqnos count only until the next time.

**Test.** `test_a_current_disk_answers_alone_though_the_bundle_has_gone_back_to_before_a_give_up`.

**Cost.** One more number in each sheet.
