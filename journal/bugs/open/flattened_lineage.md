# Long chains are dear on disk, and slow to come back

Found by a tester (a model). Scripts: `chain_trickle`, and what `chain_memory` and `cited_rollup` do not judge.
[The memory and the 503](../inherited_lineage.md) are fixed.

**Disk.** Each artifact stores all its sources: a bit each if they are dense, and up to about two bytes if not. A chain of
1,000 links of 200 consecutive records takes 12 MB. If each link's records are scattered over the tenant, links share no
blocks either, and memory is a bit for each link and record. The cure is [a new stored form](../../not-landed/lineage-depth.md).
We judged that too large a risk to erasure for what it saves.

**Coming back.** Links are rebuilt one after the other, so an erasure in the first of 1,000 costs 1,000 builds. Shared blocks
took a link from 76 to 38 ms of CPU on three nodes, where a plain summary takes 6. With an erasure every 10.8 s the newest link
came back after 4 of 8, up from none. That is one run each, on a crowded machine. A profile shows no single cost that is left:
about two fifths is reading the link's own records. With a real model, a link takes seconds whatever the cluster does. So no
change can bring a chain or a roll-up back while erasures come faster than its builds: an older version holds the erased person.

**A rebuild may pass 1,000,000 sources**, if its parents were posted again with more. The limit is stated for posting. To
refuse the rebuild would take a summary from its bystanders for good, so it goes on. Its sources are bounded by the tenant's records.

**Tests:** `tests/known_bugs/test_unbounded_growth.py`, expected to fail.
