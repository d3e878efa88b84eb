# A hit had the text of one version and the `meta` of another

**Found by.** A tester (a model), with the script `hit_with_meta_of_other_version`.

**How it showed.** A search filtered to `public` gave the old text with the new, private `meta`.

**Cause.** The hit came from the cache or the index, and the `meta` from a later read that checked nothing.

**Fix.** The store also gives a checksum of each chunk's text. A hit stands only if that version has its text and passes the
filter. Otherwise the search is made again without the cache, and after four tries the reply is `partial`. Comparing
versions would have needed them in every hit, and would have repeated searches for changes that do not matter.

**Test.** `tests/simulation/reads/test_hit_meta.py`.

**Cost.** A checksum for each chunk of each hit's record.
