# A note of secession that was flipped to another digit was believed

**Found by** a tester (a model), on real nodes. They were asked whether `flipped_era_note` had gone or only moved.

**How it showed.** After a crash during `recover`, a flip from 1 to 3 kept the node out until a second `recover`.

**Cause.** The first fix deleted the note once it had served, and mended one that was no number. It still had no check.

**Fix.** The number is written twice. A note with one number is an earlier release's; no single flip turns the line feed into
a digit.

**Test.** `test_a_damaged_note_of_secession_stops_no_node_and_none_outlasts_the_recovery`, now with both kinds of flip.

**Cost.** None.
