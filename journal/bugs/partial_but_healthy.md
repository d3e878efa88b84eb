# A node gave partial searches and said that it was healthy

**Found by** a tester (a model), with `partial_but_healthy`.

**How it showed.** One of seven nodes could not dial the three of a shard. Its searches were `partial` for as long as it was
watched, with no problem shown.

**Cause.** Searches and reads only dialled directly, and nothing told the node's health of a shard that was left out.

**Fix.** They now go round the cut, as [writes do](one_link_stops_spread_tenants.md). A search that still leaves out a shard
posts a problem.

**Test.** The last two in `tests/simulation/availability/test_cut_links.py`.

**Cost.** A cluster is unhealthy for 5 s after its last partial search.
