# A connection whose dial had timed out was written to

Seen once by a tester (a model), as an unhandled `RuntimeError` on one of seven nodes under faults. The calls failed and were tried again.

**Cause.** The greeting came just as the dial timed out. uvloop closes the transport of a dial that is cancelled, but `is_closing` stays
false and a write raises. A few lines against uvloop alone show both.

**Fix.** A dial that has failed is never used, whatever it had heard.

**Test.** `test_a_dial_that_times_out_just_after_the_greeting_is_not_used`. It raises the time-out itself, since the race is too narrow to hit.

**Cost.** None.
