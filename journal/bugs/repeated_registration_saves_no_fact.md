# A repeated registration was acknowledged with no fact

**Found by** a tester (a model), with the script `repeated_registration_saves_no_fact`.

**How it showed.** A new record's registration got 503 while the bundle was away, and the next primary answered its retry
with `stored`. After a restore, its person's erasure left the id free.

**Cause.** A registration that changes nothing is answered from the record's head, and that path noted no [fact](../facts.md).

**Fix.** It notes one as any repeat does, unless this primary has changed the record.

**Test.** `test_a_write_that_is_sent_again_to_the_next_primary_saves_what_the_first_could_not`.

**Cost.** Such a registration waits for the bundle. If its record was stored in this term, it reads that first.
