# Moving the bundle without a gap

**The problem.** Two places cannot be changed in one step, and erasures go on during a move. At every instant a restore must
take at most one of them, and that one must have all that was acknowledged.

| Option | Why not |
| --- | --- |
| Copy, publish, mark the old tail, and let the nodes fill the gap | What was there. The copy is valid and incomplete |
| Copy, and mark the old tail only if it has not changed since | Each erasure changes it, so a busy cluster never switches. The copy is still valid too early |
| Mark first, then copy | No erasure is acknowledged during the copy, and a full disk shows only when there is no way back |
| Copy as incoming, mark, finish | Chosen |

An incoming tail has `moved_to` pointing back at its source, so everything that follows moves or refuses a moved bundle
handles it already, also when the bundle returns to a place that nodes still have in their files. The mark is the one point
of decision. Whoever finds an incoming tail whose source is marked for it copies the rest and swaps it, so no leader is needed.

Both swaps of the copy read its tag before they read the source. Otherwise a leader that stalls could overwrite a finished
move with an older log.

**The check.** `tests/simulation/instants.py` keeps the places as they are before every write, with all that had been
acknowledged by then, and runs the real restore on every pair of places in every such state. Killing the cluster at chosen
steps would need a run for each, and would miss the steps that nobody thought of.

## Which bundle a restore takes at each step

| Step | A restore takes |
| --- | --- |
| The log and the keys are copied. The new tail points back at the old place | The old place |
| The old tail is marked, after which nothing is added to it | The new place, and reads the last entries from the old one |
| The leader, any node or a restore adds those entries to the new tail | The new place |

A move with `--abandon` is refused once a restore has claimed the old snapshots. It first leaves word in each old place that answers, the snapshots' too, and a restore refuses the
old bundle from then on. A place that is away gets that word within ten seconds of its return. Until one of the two has
it, nothing can tell a restore from them that the cluster went on.
