# Under overload, a quiet tenant's filtered searches are refused first

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** medium (one tenant locks another out; plain use). Not on the list; nearest group 3.4.

**Promise:** P186 ("Excess searches get 429 ... the busiest tenant's first"; docs/performance.md: "takes tenants in
turns").

**Trigger:** one tenant overloads a node with plain searches (600 connections that back off after a 429). A neighbour
searches ten times a second with `filter.subject`.

**How it showed:** **every** search of the neighbour gets 429 (149 of 149, 148 of 148), while some 8,000 of the busy
tenant's are served.

**Likely cause (by reading):** `server/http/batches.py` `_serve_slice` runs a batch's `singles` only when its `searches`
are empty. Whatever `search_many` cannot answer at once is set aside there, so it loses the place that `_in_turns` gave
it, and under overload no batch is finished before `_cut` refuses it. By the code that is every search with a filter,
`with_meta`, rows on disk, or a shard on another node. (The last showed in the control of `overload_via_other_node`: 69
of 176 plain searches of a quiet tenant got 429.)

**Seen:** 2 of 2. The control (the same overload, no filter): 1 of 186 and 3 of 183 refused; on three nodes, 6 of 180.

**Test:** `test_a_quiet_tenants_filtered_searches_are_not_refused_first` in `tests/known_bugs/test_overload.py`,
expected to fail.
