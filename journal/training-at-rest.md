# A large part is trained again once it stops growing

**Problem.** A part is trained when it has three times the rows that its lists were planned for. A shard of 16.7 million chunks so kept lists
from 6.6 million, with its later blocks scattered, for as long as it did not grow.

| Six shards of 16.7 million, 12 dimensions, one run | Rows scanned | CPU, ms | Recall |
| --- | --- | --- | --- |
| The lists as loaded | 343,000 | 1.24 | 0.996 |
| Fresh lists | 217,000 | 0.72 | 0.995 |

**Design.** Every 15 s a store looks at its parts. One of 250,000 rows or more is trained if it has 1.3 times its planned rows, would get
more lists, and has gained under 0.25% since the last look. Training at every 1.3 times while it grows would nearly triple a load's training.

Two things changed from the first patch, by reading and not by measuring:

- It looked at each sweep, so a training began one to two minutes after a load. A benchmark would have found the nodes idle, and paid for it in the burst.
- A start knows only the number of lists, and takes the fewest rows that get so many. Wide parts of 220,000 to 490,000 rows all get 1,024,
  so most of them would have been trained again after every start. Hence the condition of more lists.

**Cost.** A training of such a shard takes 44 CPU-seconds, and purges wait for it. A part that grows by under 1% a minute counts as at rest, and is
trained at every 1.3 times. The gain at 384 dimensions was not measured; [signs-first.md](signs-first.md) found 44% fewer rows with fresh lists.

**Tests.** `tests/index/test_large.py` and `tests/simulation/availability/test_idle_costs.py`.
