# A mirror that was away once made every later restore from folders need the operator's word

Found by two random schedules.

**How it showed.** A term began while the only mirror could not be read. Minutes later a restore from current folders was
refused, since the bundle had "lost facts".

**Cause.** The gap itself is right: with one mirror either place acknowledges an entry, and the bundle has no trace of one that
it missed. The primary saves all facts again, but cannot do so for a forgotten record, and so sets `lacks_forgotten`. That had no
date, though only folders from before the marker was forgotten need those facts.

**Fix.** The binder has a position of the log by which those markers had gone. A whole copy of the shard from then on tells which
older records have ended, as a snapshot does once sheets are dropped. With one, the restore needs no word, unless the shard began
again in between. Older folders alone are still refused.

**Not chosen.** To forget a marker only after a checkpoint has its deletion would spare older folders too. But the fact that it was
forgotten could still be lost, and cannot be told again once the id has another record.

**Test.** `test_only_earlier_folders_need_a_word_for_a_term_that_began_without_the_mirror`.
