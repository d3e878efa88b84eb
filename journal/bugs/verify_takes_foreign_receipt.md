# `efface verify` cannot compare receipts of different positions

Found by a tester (a model), with the script `verify_takes_foreign_receipt`.

**How it showed.** With the keys of two nodes, the script gave one receipt another log's hash and the next position, and
signed everything again. The certificate was called valid, though the manual said that receipts from different logs are rejected.

**No verifier can do better.** Honest receipts often have different positions, and their hashes then have nothing in
common that can be checked without the entries between. The forgery differs from a certificate that earlier releases
issued only in 32 bytes that look random in both, and those must go on verifying. A new format could carry more, but
whoever has two nodes' keys can use the old one, or sign any receipt with the right hash.

**What changed.** The manual now says what is checked: two hashes for one position. The test that was expected to fail
is gone, since an honest certificate would have to fail it too.
