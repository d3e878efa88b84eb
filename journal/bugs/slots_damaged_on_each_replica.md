# Replicas with damaged slots did not mend each other

**Found by** a tester (a model), with the script `slots_damaged_on_each_replica`.

**How it showed.** One bit flipped on each of three replicas, each in another record's slot. The shard was shown as lost.

**Cause.** A replica borrows only the very versions that it has lost, and only a sound slot told which those were.

**Fix.** A load names the item of a bad slot in one of two ways (`engine/storage/segment.py`). The checksum corrects any one byte.
For wider damage, such as a sector, the frames in the gap that those slots leave give their own keys and seqnos. Either way the
item is then borrowed, so no content rests on a guess. The index frames were tried first, but a small file has none.

**Left.** If more than a byte of a slot is bad, and its gap is not filled by sound frames, nothing tells a shredded frame from a
destroyed one. If that is so on every replica, the shard stays lost, since a merge could pass for whole. A give-up merges them.

**Tests.** `test_replicas_that_are_damaged_in_different_slots_mend_each_other`, and on real nodes
`test_replicas_with_a_flipped_bit_in_the_slots_of_different_records_mend_each_other`.

**Cost.** None in formats. A load that meets such damage reads the gap once more.
