# A replaced cluster acknowledged a deletion that its successor never saw

Found by reading the code, and shown in the simulation.

**How it showed.** The old nodes could write sheets and could not read the tail, so they served on after `--take-over` for the rest of
their lease. They acknowledged a deletion after the new cluster had replayed the facts, and it went on serving the record.

**Cause.** Each generation has its own gate, and nothing closed the old one.

**Fix.** A cluster closes the gates of all earlier generations before it opens its own, and so before it reads any fact. Likewise
the primary of a shard that was given up writes [the binder](../facts.md#the-binder) before it reads, which shuts out former members
that are only cut off.

**Test.** `test_a_replaced_cluster_acknowledges_no_deletion_that_its_successor_lacks`.

**Cost.** One write for each earlier generation, when a gate is opened.
