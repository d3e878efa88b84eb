# No certificate listed a drill

**Found by** a reviewer (a model), in [the limits that were given up](../limits.md).

**How it showed.** In the simulation, a person was erased after a drill had copied her text. Her certificate listed only verified custodians.

**Cause.** A drill only read the real places, so the cluster never learnt of it.

**The attempt,** which is `experiments/listed_drills.patch`. A drill leaves a note in the bundle, and only then reads the log and the keys that it copies. The snapshots' custodian looks for notes between its purge and
its receipt. So either the drill lacks the person, or her certificate lists it. The leader also looks every ten seconds, for the status and for a cluster with no snapshots.

| Option for ending it | Why not, or why |
| --- | --- |
| The operator deletes the note | A move, an empty mount point or an old copy of the bundle would end it too. |
| A new command and call | It is more to learn and to guard, for a rare step. |
| The operator makes a second empty file | Chosen. The command and the status print its path. |

**Tests,** in the patch. `tests/simulation/proof/test_what_proofs_say.py`, and `test_a_drill_never_speaks_for_the_cluster` on real nodes.

**Cost.** A drill needs the right to write to the bundle, and reads the log twice. Each receipt of the snapshots takes one more listing.

**Left.** A drill from a copy of the bundle cannot tell the cluster, and says so. With no snapshots, an erasure within ten seconds of a drill from data folders may not list it.

**Why it was undone.** The released manual promises that a drill only reads the real places, and says that no certificate covers it. With the note,
a drill with read-only rights was refused, and the real certificates had a caveat until somebody made a file by hand. A tester (a model) also
got two drills left out: one from the bundle at another mount point, and one just before a move. A list that may lack a drill says less
truly what is covered than the rule that none is. A program that only reads cannot be listed, so this is a limit, as it is for any export.
