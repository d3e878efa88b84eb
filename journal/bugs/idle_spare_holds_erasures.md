# An idle spare held up erasures with every node up

**Found by** a tester (a model), with `idle_spare_holds_erasures.py`.

**How it showed.** One node of five stayed slow, and a sound one was restarted. The spare that stood in for it was never
filled or dropped, so it never signed.

**Cause.** Surplus members were dropped only once every wanted node was trusted, which a learner never is.

**Fix.** An unwanted member goes once three sound others are trusted. One that is trusted itself stays until every
wanted node is trusted or a learner.

**Test.** `test_an_erasure_completes_after_a_sound_node_has_restarted`.

**Cost.** None.
