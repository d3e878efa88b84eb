# A time in `PST` counted as UTC

**Found by** a reviewer (a model), among the manual's caveats.

**How it showed.** A range was hours wrong, with no sign, if its bound or a stored time had a zone such as `PST` or `IST`.

**Cause.** Several zones share those names, so none was guessed, and the text was compared as if it named no zone.

**Fix.** Such a bound gets 400, and an import names the zone as the cause. A stored time gets a tag for its day. A search
with a bound that names a zone also asks the kernel for one row with the tag of a day around that bound, and gets 409
`ambiguous_zone` if there is one. A scan does the same for each record, and so does `expire`.

**Not chosen.** Refusing the write would stop feeds that never ask for a range, and leave stored times as they were. Leaving
such records out of a range is a silent miss. One tag for the whole key would let one record stop every range on it.

**Tests.** `test_a_range_that_depends_on_an_unclear_zone_is_refused` and `test_every_node_refuses_it_until_the_record_has_gone`.

**Cost.** A search whose range names a zone spends about 15 µs more in Python, beside the 21 that pack its filter, and the
kernel looks up the tags. Stored index frames are made again once.
