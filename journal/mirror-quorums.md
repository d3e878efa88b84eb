# Who changes the mirrors' quorum

**Problem.** 0.4.0 dropped any mirror after 30 s away. With two mirrors that turned "two of three" into "one of two", so one
place acknowledged erasures. And during any change, readers needed every mirror, old and new, until each shard had a
checkpoint. A lost shard makes none, so a zone that took a shard and a mirror stopped the give-up for good.

| Option | Outcome |
| --- | --- |
| Drop the mirror, and keep a quorum of two | Unsafe. Readers then need no mirror, so a restore claims none, and old nodes keep their lease from it. |
| Let readers count one mirror fewer during a change | Unsafe. A count does not say which, so the dropped one would do. |
| Keep an absent mirror while the setting names two | Cures both scripts in one line. It leaves an emptied mirror, whose new mark is a change, and a second mirror that never joined. |
| That, and log each set of mirrors that writers may use (chosen) | As Raft's joint consensus. A reader needs the home and one mirror of each set. |

`Mirrors.suffice` is now the one rule for all four readers: a failover, a restore, a recovery and the check of revocations. The
first step of a change names the next set, and the tail has that step before anything is written to the set. `TwoMirrors` in
`models/recovery_log.py` has 11,912 states, and catches 0.4.0's two rules and a change that names only its first set.

A second mirror that has never worked gets a *vacant* mark, which no gate has. It is then an absent mirror like any other. Holding
the change back until both work was simpler, but left a new cluster with no mirror at all though one was sound. If neither
works, none counts, so two typing mistakes stop nothing.

An only mirror is still dropped. That changes no write's quorum, and ends the restore's need of it.

**One mirror.** Demanding two places for every erasure would end what one mirror is for, since the bundle and the snapshots often
share their storage. So the control log's runs also go to the snapshots' place, as without a mirror, and a reply waits up to 0.5 s for any
two of the three. Once that wait has run out, replies wait only 0.1 s until a run has reached two places again. Not waiting at all then let
the first erasure after an outage rest on one place. Such a run says `is_mirrored`, since
its start proves nothing about the bundle alone: a restore uses it as a mirror's, and asks for the word if its start is missing. As a
plain note it would have refused, with no word to help, a restore whose only mirror was destroyed.

**Cost.**

- With both of two mirrors away, deletions and new records wait for the operator. 0.4.0 went on after 30 s.
- While one of two hangs, each failover waits 3 s for it, and no longer only in the first 90 s.
- With one mirror, the snapshots' place gets a write for each run, and a reply to an erasure waits for the second fastest of three places, not the faster of two.
- Version 8: `write_sets` and `is_mirrored`. Until then an absent second mirror is kept, and the other rules wait.
