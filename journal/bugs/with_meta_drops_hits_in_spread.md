# `with_meta` dropped hits during a spread

**Found by.** A tester (a model), with the script `with_meta_drops_hits_in_spread`.

**How it showed.** Replies that were not `partial` lacked up to 73 of 1,000 records.

**Cause.** When one shard's read was refused as moved, the others ran on, and wrote their "not here" into the dictionary
that the second try used.

**Fix.** Each read returns its own result, so a try shares nothing with another. The other callers of `across_moves` were
read, and share nothing.

**Test.** `tests/simulation/reads/test_hit_meta.py` searches with `meta` during a spread. [The second read has since gone.](../pages.md)

**Cost.** Nothing that was measured.
