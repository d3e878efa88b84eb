# An erasure took an unrelated artifact that awaited its rebuild

- **Found by** a tester (a model), with `erasure_takes_unrelated_waiting_artifact`.
- **How it showed.** Erasing the user `billing` removed `topic/billing`, which had no record of hers. The preview listed nothing. No release removed it.
- **Cause.** Waiting artifacts were indexed by every part of their names. The preview followed only the lineage, and listed only living artifacts.
- **Fix.** The index has only [namesakes](../artifact-names.md), addresses and numbers. The preview reads the same index, and lists waiting artifacts too.
- **Tests.** `tests/simulation/lineage/test_namesakes.py`.
- **Cost.** None.
