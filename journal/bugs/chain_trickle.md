# A long chain is slow to come back between erasures

- **Found by** a tester (a model). Script: `chain_trickle`, which still fails on CPU: a link costs five or six plain summaries, and it allows four.
- **How it showed.** With an erasure every 10.8 s, the newest of 1,000 links came back after none of 8.
- **Cause.** Each link is built from the one before, and an older version holds the erased person. So an erasure costs one
  build of each later link, one after the other: 500 on average. To fit, a build would have to take under 20 ms, with the model.
- **Done.** [Shared blocks](inherited_lineage.md) took a link from 76 to about 40 ms of CPU on three nodes, where a plain summary
  takes 6. The newest link then came back after 4 of 8 erasures in one run, and 2 of 8 in another, on a crowded machine.
- **Done since.** [Citations](../lineage-depth.md) made a link's cost independent of its depth, and the built-in workers no longer wait for a commit after each link.
- **What is left is time.** `tests/simulation/lineage/test_returning_chains.py` counts it. Each link from the erased one on is built once,
  and is on offer as soon as the one before is stored. A later erasure undoes no build before its link. A roll-up comes back
  between all erasures at this rate. With a real model a link takes seconds, whatever the cluster does.
- **Weighed.** Building a roll-up from the parents that are there. It would lack bystanders' records, and any erasure that
  comes during its build would still take it.
- **Replaced.** A test on real nodes that gave the chain 10.8 s. It passed or failed with the machine's load.
