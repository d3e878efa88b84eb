# Two checks of restores, moves and counts

Both are in `tests/simulation`.

| Check | Tests | Not covered |
| --- | --- | --- |
| The cluster is lost at each step, and every bundle is restored | `test_succession.py` keeps the places between any two writes of a move and of a take-over. No erasure, token or gained subject may be missing from the restored log. For an upgrade, `tests/upgrade/test_bundles.py` stops the copy to the tail at each entry | It restores the newest snapshot only. No upgrade is killed on real nodes |
| Random lives against a plain model | `test_lives.py`: writes, added subjects, summaries, spreads, moves, give-ups and restores of any snapshot. After each erasure it compares the signed count, and looks for the text on every running node and in every place. `test_schedules.py` adds faults and clients at once, and checks that keys are gone | One step at a time, so no fault falls inside a step |

CI runs eight lives, in under a core-minute. Another 28 were run once, and found no bug. Six of them first failed because
the test searched within the half second for which a cached result may hide a write.
