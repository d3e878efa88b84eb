# Tickets that quote many addresses stopped all previews

- **Found by** a tester (a model). Script: `preview_never_answers`.
- **How it showed.** With 16,000 tickets that each quote 300 addresses, a preview of any address got 503, and `efface erase` failed.
- **Cause.** A record with over 256 `@` was not tagged as it was stored, but parsed again at each look.
- **Fix.** Records are tagged up to 65,536 `@`, which takes over a megabyte of addresses. They are parsed text by text, and
  parsing stops at 131,072 readings, so the step stays bounded.
  A search for the address's letters before parsing was weighed. A report has only the digest, so it could not do that.
- **Tests.** `test_a_preview_parses_no_ticket_that_quotes_thousands_of_addresses` in `tests/simulation/reads/test_heavy_reads.py`, and
  `tests/cluster/test_heavy_previews.py`.
- **Cost.** Such a ticket takes 8 µs an address more to store and to load, on each replica.

## Records past the bound

They were still parsed at each look, and about 50 of them in a shard passed a preview's 30 s. A replica now parses each once, in the
background and in steps, and keeps half of each address's digest until the record is hidden or changed (`engine/untagged.py`).
Verification looks for those too. A preview that comes first shares that work, and a retry goes on where it ended.

- **Test.** `test_a_ticket_with_too_many_addresses_to_tag_is_parsed_ahead_of_previews`.
- **Cost.** 8 bytes of memory for each reading of an address, and about a second's work for such a record on each replica, again after a start.

## Just after a start

Until that work was done, a preview still got 503 if a shard had dozens of such records.

- **Fix.** A preview knows the address, though a report does not. So it parses only those texts in one of whose readings the address's
  letters, or the number's digits, occur. For 96,000 addresses that takes 0.1 s in place of 1.2 s, and for as many numbers 0.01 s in place of 2.6 s.
- **Weighed.** Storing the digests. A record with text and no vectors has no index frame to hold them, and in its body they would have to follow
  every patch and redaction.
- **Wrong twice.** A test on random texts showed that the cheap look missed a number beside `(0`, and one whose mobile mark a reading drops.
- **Tests.** `tests/simulation/erasure/test_unparsed_records.py`.
- **Left.** A report, and a preview of over eight addresses, still wait for the whole parsing. So does, in effect, a preview whose address is
  part of a longer one in nearly every chunk.
