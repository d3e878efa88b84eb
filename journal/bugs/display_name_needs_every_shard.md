# An `I` in a display name made an erasure need every shard

**Found by** a tester (a model), on real nodes. It came with [this fix](capitals_past_five_i.md).

**How it showed.** With the tenant's shard down, the erasure of `Ines Meyer <ines@x.org>` got 503.

**Cause.** The check looked for the letter in the whole id.

**Fix.** It looks in the address.

**Test.** `test_an_i_in_a_display_name_needs_no_shards_answer`.

**Cost.** None.
