# Tickets that quote many addresses stopped all previews

- **Found by** a tester (a model). Script: `preview_never_answers`.
- **How it showed.** With 16,000 tickets that each quote 300 addresses, a preview of any address got 503, and `efface erase` failed.
- **Cause.** A record with over 256 `@` was not tagged as it was stored, but parsed again at each look.
- **Fix.** Records are tagged up to 65,536 `@`, which takes over a megabyte of addresses. They are parsed text by text, and
  parsing stops at 131,072 readings, so the step stays bounded.
  A search for the address's letters before parsing was weighed. A report has only the digest, so it could not do that.
- **Tests.** `test_a_preview_parses_no_ticket_that_quotes_thousands_of_addresses` in `tests/simulation/test_heavy_reads.py`, and
  `tests/cluster/test_heavy_previews.py`.
- **Cost.** Such a ticket takes 8 µs an address more to store and to load, on each replica.
- **Left.** Records past the new bound are still parsed at each look. About 50 of them in a shard pass a preview's 30 s.
