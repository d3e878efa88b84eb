# A rebuild served her address after a request that named her by it

**Found by** a tester (a model), with the address as the alias of `user-71`.

**How it showed.** After `complete`, `profile/ines@example.net` was rebuilt and served, and `keep_meta` put the address back into another summary. With the address as her id, both went.

**Cause.** Names and kept keys were judged by tombstones, and an alias gets none.

**Fix.** An erasure or a deferral logs her aliases as digests, whether it came by id or by request ([aliases](../aliases.md)). `Door.former_owners` says whose they were. Previews forecast the same.

**Tests.** `test_no_rebuild_shows_her_alias_however_she_is_erased`, `test_her_alias_bars_nothing_once_she_has_returned`.

**Cost.** In a tenant with aliases, a subject's erasure waits for one read, and the log keeps 16 bytes for each address. It needs version 8.

**Left.** A plain erasure goes without her aliases if her shard does not answer (`test_a_plain_erasure_keeps_her_alias_out_of_rebuilds_while_her_shard_is_away`).
