# An address in an encoded link was not listed

**Found by.** A tester (a model), with the script `mention_in_link_missed`.

**How it showed.** `%3Dada%40…` and `ada%2Bshop%40…` were in neither the preview nor `remains`.

**Cause.** Only `%40` was decoded.

**Fix.** The text is read both as it stands and decoded: percent-encoding twice, HTML's references, and `\n`. The importer
also no longer cuts a long word in the middle of an address.

**Test.** `tests/base/test_mentions.py`, and `test_an_address_is_not_cut_in_two` in `tests/cli/test_tickets.py`.

**Cost.** Text that holds an address is decoded once more as it is indexed.
