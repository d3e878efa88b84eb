# A patch of many keys hid a lost edit

**Found by** a reviewer (a model), with the script `wide_patch_hides_lost_edit`.

**How it showed.** A give-up lost an edit of a record's text, and the record then got a patch of 300 keys of `meta`. A
restore from the folders of both sides kept the old text.

**Cause.** A record lists the parts that it has been given since a loss. Over 256 counted as all parts, the text included.

**Fix.** It lists up to 128 KiB of keys, and an overflow stands only for `meta`.

**Test.** `test_nor_does_a_patch_of_very_many_keys`.

**Cost.** After an overflow, the later side's `meta` wins over lost edits of it that had no revision.
