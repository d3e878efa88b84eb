# Uniting many large parents held a store for seconds

- **Found by** a model, by reading, while [inherited lineage](inherited_lineage.md) was fixed. There is no script.
- **How it showed.** For 1,000 parents of 200,000 records each, `union` alone took 4.2 s, in one step.
- **Cause.** Sources were united in the step that stores the artifact, so that no parent could change in between.
- **Fix.** `shard/writes/inheriting.py` unites them beforehand, half a million to a step, and notes each parent's head. The step
  that stores reads again those whose head has changed, and starts afresh if their sources have. Posts, results of jobs, builds
  that are set aside and the check of the limit all go this way.
  The whole still takes as long, and must fit the 12 s of a call. So a post is refused if the sum passes 250 million.
- **Weighed.** A limit alone, low enough for one step, would refuse a digest of saved answers.
- **Tests.** The last three in `tests/simulation/lineage/test_inherited_lineage.py`.
- **Cost.** Each step sorts what it has so far again. A sum of 250 to 600 million was stored before, after a stall of 5 to 12 s.
- **Left.** Parents that are posted in the same call count towards the sum only in a tenant of over a million items.
- **Since then.** [Citations](../lineage-depth.md) have replaced the union, and the limits have gone with it.
