# Jobs that keep failing, and simulated workers

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [jobs.md](../jobs.md) or rewrote there.

only the last two were built.

| Count a failure after any worker's success, and offer a probe with a fixed text if there is none | Built first. A sound worker vouched for a broken one: see below. |
| **Count a failure only if that same worker had just succeeded, with a probe if need be** | Chosen. |

A recipe that cannot do the probe is judged only by other jobs of its tenant.

## One broken worker beside a sound one

The first rule looked as if it needed bad luck to fail: a job had to meet the broken worker five times running. But the job
and its probe took turns, and so do two workers that poll. In the simulation the broken one then got the job every time, and
the sound one every probe.

So the evidence is now the failing worker's own. It is the success before the lease, since a worker that an input kills comes
back under another name. A probe in the same lease as the suspect would need no names, but dies with it. Workers that share
a token and send no name cannot be told apart. For them the second and third strike take two and three successes in a row,
which breaks any fixed order of turns, and a probe that fails clears the strikes. That leaves a chance, and no certainty.
