# Suggestions are partial on a healthy cluster

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** medium; wrong flag and a heavy cost, in plain use with no fault.

**Promise:** P17 and docs/runbook.md: `partial` means that no replica of a shard is up and in sync. P60 holds only for
replies that are not partial.

**Trigger:** a tenant on 2 shards with 40,000 distinct phrases (ticket titles, as in the manual's `--suggest-column
title`), and a prefix that they share. Each reply is `partial`, and the client call takes 0.6 s (3 to 10 ms on one
shard), since it is asked three times at depth 16,384.

**Likely cause:** `server/reading.py` `_suggest`: with counts of 1, `unseen` is the number of shards, so `best[-1][1] >=
unseen` never holds. It goes to `SUGGEST_DEPTH`, and reports "not proven" as `partial`.

**Seen:** 4 of 4 prefixes in each run; control (one shard) 0 of 4.

**Test:** `test_suggestions_among_many_distinct_phrases_are_not_partial` in `tests/known_bugs/test_suggestions.py`,
expected to fail.
