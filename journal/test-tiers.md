# Splitting the tests

**Problem.** CI took 26 to 28 minutes, and failed by chance. One test ran 2,048 schedules on every core, while twelve workers ran
real clusters against wall-clock limits.

**Where the time went,** by a run of e656f5a without the schedules, on 20 workers (394 s in all):

| Tests | Seconds, added up | What they wait for |
| --- | --- | --- |
| On real nodes | about 3,400, of which `tests/cluster` is 1,780 | Elections, leases and starts |
| Scenarios in the simulation, and units | about 2,000 | The CPU |
| A schedule, not in that run | about 13 each, so 27,000 for 2,048 | The CPU |

So the schedules were over four fifths of the work. Without them the longest file set the time: the four tests of
`test_damaged_folders.py` take 307 s in a row, and a file stayed on one worker.

## Decision

- `./dev test` runs two tiers, one after the other. The tests marked `real` get two cores a worker and no other load. The rest get
  a worker a core, with 256 schedules.
- A test is `real` unless its folder is listed as using only the CPU and simulated time. A new folder is therefore in the safe tier.
- The long files whose tests share no fixture are spread over the workers, and start first.
- `./dev soak` runs all 2,048 schedules, before a change of a protocol or a format.

The first full CI then took 9 min 35 s with lint and installation, on a machine that had other work: 314 s for the real tier and 190 s
for the rest.

## What was rejected

- **A mark on each test.** Of the 4,900 tests about half would need one, and a forgotten mark puts real nodes beside the schedules again.
- **Telling the tiers apart by what a test does.** An audit hook saw `fork` or a socket in 2,416 tests, but 1,449 of them were
  the simulation's, which forks for each scenario. A session's shared cluster is started by only the first test that uses it.
- **Spreading every file over the workers.** A module's fixture would then start its own cluster on each worker.

**What it costs.** CI sees an eighth of the schedules. A bug that one schedule in 1,000 shows passes CI three times in four, so
the soak is not optional.

## A failure by chance that the measurement found

`Path.rglob` raises if a folder is deleted while it walks. Tests that search a running node's folders now use `os.walk`.

A restore refuses to run while anything answers at a lost node's address. A test that had stopped its cluster gave up those ports, and
another worker's node took one. A test now keeps its ports reserved until it ends.

## When CI had grown to 14 minutes

Of 849 s, the real tier took 429 and the rest 294. Installation, lint and the demo from a wheel took the other 126.

| Cause | Measured, once each | Change |
| --- | --- | --- |
| The image sets `PYTHONDONTWRITEBYTECODE`, so every node, command and test worker compiled all of its modules | A node's imports took 2.5 s, and 1.4 s with bytecode. Collecting the tests took 29 s, and 13 s with it | `./dev` unsets the variable |
| The upgrade tests take turns on fixed ports. They began only after `tests/cluster` and `tests/snapshots`, on three workers that waited for each other | They take 222 s in a row, with bytecode | One worker runs them all, from the start |
| The demo from a wheel ran last, alone | Not timed apart | It runs beside the lint |

A profile of the schedules showed nothing worth removing: the largest entry was reading the clock, at 7%. More workers for the real
tier were not tried, since its tests keep time by the wall clock.

The measuring run also had a failure by chance. `efface chaos --fault=restore_frozen` broke no promise, but was judged too idle. Only two of
the 30 summaries that erasures had hit were owed back at the end, and three are needed. That is not cured.

## When CI had grown to 20 minutes

One run took 1,204 s and another 789 s, of which the real tier had 376 and the rest 312. Neither log had the times of single tests, so these changes come from reading.

| Cause | Change |
| --- | --- |
| The S3 servers were installed alone, and the package was built again for the model's libraries | All servers are installed beside the other steps, and the tests are compiled beside the lint |
| Fifteen restores of recorded clusters took turns with the tests that need the fixed ports | They share the lock, one for each release |
| The outside stores' files, each on one worker, began last | Slow folders begin first |
| The last schedule might have nine nodes | The largest begin first |

With `--durations`, as in CI, each tier now prints how many workers were busy, and its longest and last groups. Running the schedules at idle priority
beside the real tier was rejected: they would still share cores' siblings and memory with tests that keep time by the wall clock.
