# A move that abandoned the bundle copied its sheets late, or never

**Found by** a model that read the code, as a lead.

**How it showed.** In the simulation, the new bundle was in force with none of the sheets of a read-only old one. Until the primaries
had written them again, a restore or a give-up would have undone deletions.

**Cause.** The copy came after the marking of the old tail, within the same five seconds, and only if the old gate could be closed.

**Fix.** The sheets are copied first, for as long as the old place answers. Closing the gate is only tried.

**Test.** `test_the_recovery_segments_are_in_the_new_bundle_before_it_is_in_force`.

**Cost.** Abandoning a bundle whose writes hang takes five seconds more.
