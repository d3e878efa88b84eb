# A late event lost its key in silence

**Found by** a reviewer (a model), among the manual's caveats.

**How it showed.** Past 64 KiB of removed keys, a late event that set a new key of `meta` got `stale`, or `stored`
without that key.

**Cause.** To forget removals, a record raises the stamp of all its absent keys. That looked just like a later whole write.

**Fix.** The record keeps the stamp of its last whole event while the two differ. An event between them that would add a
key gets `unordered` with the reason `too_late`. A record of an earlier release shows the same by a part whose stamp is below that of its absent keys.

**Test.** `test_an_event_from_before_the_removals_that_a_record_has_forgotten_is_refused`.

**Cost.** The replay of an event whose key was indeed removed gets `too_late` too.
