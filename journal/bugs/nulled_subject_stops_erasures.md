# A row whose subject was cleared held up its own erasure

Found by a tester (a model), with the script `nulled_subject_stops_erasures`.

**How it showed.** `ON DELETE SET NULL` cleared the subject. The row named an erased record, yet was a fault.

**Cause.** A registration needs a subject, so the purger could not ask about the record.

**Fix.** A registration with `patch` only asks, and needs none. The row is a fault only if the answer does not condemn
it.

**Test.** `test_a_row_that_has_lost_its_subject_goes_only_with_its_record`.

**Cost.** The API takes `register` with `patch`, which it refused.
