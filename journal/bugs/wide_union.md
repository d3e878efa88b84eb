# Uniting many large parents held a store for seconds

- **Found by** a model, by reading, while [inherited lineage](inherited_lineage.md) was fixed. There is no script.
- **How it showed.** For 1,000 parents of 200,000 records each, `union` alone took 4.2 s, in one step.
- **Cause.** Sources were united in the step that stores the artifact, so that no parent could change in between.
- **Fix.** `shard/writes/inheriting.py` unites them beforehand, half a million to a step, and notes each parent's head. The step
  that stores reads again those whose head has changed, and starts afresh if their sources have. Posts, results of jobs, builds
  that are set aside and the check of the limit all go this way.
- **Weighed.** A limit on the sum of the parents' sources would refuse a digest of saved answers, which works.
- **Tests.** The last two in `tests/simulation/test_inherited_lineage.py`.
- **Cost.** Each step sorts what it has so far again.
- **Left.** The whole still takes as long. At three times this size it passes the 12 s of a call, and the post gets 503 though it is stored.
