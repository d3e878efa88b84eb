# Tied hits whose keys shared 32 bits could swap

**Found by.** A reader (a model) of the project's own record, with no script.

**How it showed.** Two such hits with one score came in the order in which a replica had met them. At the end of a list,
replicas kept different ones.

**Cause.** A rank has room for a score and 32 bits of the key.

**Fix.** Each candidate also carries its row's 64-bit id, which already tells rows apart in a fusion. It decides between
equal ranks in the kernel, among rows on disk, and in the merge of several nodes.

**Test.** `test_tied_hits_whose_keys_share_32_bits_come_in_one_order` in `tests/index/test_words.py`.

**Cost.** A candidate takes 8 more bytes, and a keyword search reads the row of each match that it keeps for a while. That
was not measured.
