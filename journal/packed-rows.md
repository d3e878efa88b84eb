# What a lone erasure leaves on a node

An erasure that is sent alone has four receipts to itself, and every node keeps them twice: in the log, and in the ledger's proofs. Most of
those bytes are names, keys and endorsements that every receipt repeats. So all but the newest 2,048 rows are compressed in blocks of 64 KiB,
without the hash that links an entry to the one before, which can be worked out again.

| `experiments/benchmarks/erasure_bytes.py --erasures 400`, one run; bytes an erasure | Before | Packed |
| --- | --- | --- |
| Entries of the log | 2,335 | 696 |
| Proofs | 1,956 | 358 |
| The audit trail, status, tombstone and all else | 890 | 890 |
| In all | 5,181 | 1,946 |

That run still counted each table's first page, which is about 300 bytes of the last two rows.

**The aim of 500 bytes is missed.** The four signatures alone are 256 bytes in each of the two places. Reaching it needs a log whose old
entries can be dropped, and proofs that only some nodes keep. The recovery bundle is not packed. Reading an old entry or certificate now
decompresses a block, and the time that this and the packing take was not measured.
