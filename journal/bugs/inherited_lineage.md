# Inherited lineage filled the memory, and a batch that cited a roll-up got 503

- **Found by** a tester (a model). Scripts: `cited_rollup`, `chain_memory`.
- **How it showed.** 1,000 small artifacts that cite one roll-up of 200,000 records took 633 MB on each node, and the call
  got 503 at every try. A chain of 1,000 links of 200 records took 361 MB.
- **Cause.** An artifact lists all the records behind it, and the reverse index spent two bytes on each. The 503 was
  another mistake: a primary ends a call after half a second's work, and its estimate left inherited sources out.
- **Options.** Following parents instead ([the attempt](../lineage-depth.md)) is linear on disk too, but changes
  the stored form, the door, verification and snapshots. A limit on depth or on children would refuse what real users post.
- **Fix.** Only memory changes. A set of over 8,192 sources is cut into blocks of 32,768 numbers, each a list or a bitmap,
  and equal blocks are kept once (`engine/lineage/blocks.py`). Sets stay flattened, so an erasure follows no parent.
  Inherited sources now count as work. The check of the limit on sources adds up counts, and unites sets only if that is too many.
- **Measured**, one run each on three nodes. The roll-up's children take 22 MB and are stored at the first try, in 11 s. The
  chain takes 23 MB.
- **A wrong guess:** that memory was also behind the 503. With the blocks alone, all three tries still failed.
- **Tests.** The three on large sets, chains and roll-ups in `tests/lineage/test_ancestry.py`, and
  `tests/simulation/lineage/test_inherited_lineage.py`.
- **Cost.** An erasure looks at each distinct block of the spans that it touches. A block has about 450 bytes of overhead, so a
  large set that is thinly spread and shares nothing takes more than before: by count, 8 bytes a source for 10,000 among 4 million.
- **Left then.** [The disk](flattened_lineage.md), which citations have mended since. The blocks now serve the flattened sets of earlier releases.
