# A cluster that was being replaced could abandon the place with the claim

**Found by** a tester (a model), as a lead, with the script `abandon_during_restore`. That script holds: it abandons both
places, and the restore then finds the bundle disowned and refuses. A developer (a model) varied it.

**How it showed.** The old cluster had lost its bundle's mount. A restore claimed the snapshots, and within ten seconds the
operator abandoned the snapshots' place alone. The old cluster then served for good, and the restore went through.

**Cause.** A claim stops the nodes only when their lease has run out, since a node that sees the bundle knows better. By
then they looked at the new place.

**Fix.** A move that abandons reads the claims in the old place, if that answers: first, and again after it has left word
there. A restore claims before it reads that word, so at least one of the two stops.

**Test.** `test_a_cluster_whose_lease_still_lasts_cannot_abandon_the_places_that_a_restore_has_claimed`.

**Cost.** Abandoning a place that hangs takes ten seconds more.
