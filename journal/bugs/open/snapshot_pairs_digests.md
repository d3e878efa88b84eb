# Snapshots pair an erased person's digest with her records'

Open. The manual admits it. Part of N20.

**How it shows.** A purge takes the keys of her rows. The heads and the index of a content file have one key for the whole
file, and still list each row's subjects. With the bundle's keys and the audit key, they confirm a guess of who had which record.

**Not built: rewriting the heads and the index.** They would need a new key, and the old one would have to go. No earlier copy
of the snapshots would then open with the bundle, so each erasure would void the operator's copies.

**Built: subjects masked by the row's key.** Heads and index held each row's subjects under a stream from that row's key, so
a purge took them with the body. The test passed, and so did 127 of 128 other tests of the snapshots. It was not kept:

- Verification could no longer tell whose a row with no key had been. With `encrypt=false` it missed erased text that had come
  back with an old copy of a file: `test_verification_finds_bytes_and_files_that_the_purge_left` counted 1 leftover of 3.
  That would be a false certificate. Plain files would have to stay unmasked, or be checked in another way.
- A purge must derive the key of every row to find any. Searching 100,000 rows took 172 ms of processor time, up from 3.4 ms.
  Verification reads the same index. For ten million rows that comes to over half a minute in each pass, whoever is erased.
- By reading: a stub that names her has no body, so no purge takes its key, and its pair would stay. A purge and its
  verification also go by rows that have no key, to find the artifacts that were made from them.
- The bundle's log lists the records that each erasure reached, for ever. Whoever can open a snapshot's heads can read that too.

**A fix needs** that masking, with a mark in the key file for each row that an erasure took, and a sealed log.

**Test:** `test_no_snapshot_pairs_an_erased_person_with_her_records` in `tests/known_bugs`.
