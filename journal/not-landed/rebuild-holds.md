# How long rebuilds are held

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [rebuild-holds.md](../rebuild-holds.md) or rewrote there.

over about 2 s. It is at least 0.3 s while erasures come under 0.1 s apart, since the rates need that long to show a
burst: without that, a test's 21 summaries took 28 rebuilds. The rules for a quiet second and a

Rebuilds used to wait for a running purge too. After the reference burst that ran on for 48 s, so they no longer do. The full
run at 64 dimensions then had 1.04 rebuilds for each summary, and the last certificate came 38 s after the burst. The
benchmark looked for the last rebuild only from then on, so when the summaries were back is not known from that run. It now
reports that apart.

So it pays for builds, and by about a tenth of an erasure's whole work, which is within the noise. It was not kept.

What is kept instead is the inputs that were opened, for the length of a tenant's turn, and for outside workers too
(`shard/jobs/opened.py`). The simulated workers lost their own cheaper path at the same time: they had been given only each
record's first word, and now get whole texts, as real ones do. Results are stored sixteen at a time.

`python benchmarks/rebuilding_summaries.py`, in ms of all processes of three nodes for each summary, on three shared cores.
"Before" is a whole commit, from before these changes and while the catalog's table was in C, so this is not their effect alone.

| | Before | After |
| --- | --- | --- |
| `--scale 0.05`, two runs of two rounds, alternating | 3.9, 3.8, 4.8, 4.4 | 4.0, 4.4, 5.1, 5.1 |
| `--scale 0.25`, one run | 3.9 | 4.7 |

So rebuilding with the simulated workers costs up to a fifth more than it did, and the target of 15 CPU-seconds for the
reference burst, or 0.7 ms each, is far off. The gain for outside workers, which opened every record for every job, was not measured.

In a profile at a tenth of the size, the primary's worker took about 1.3 ms a summary and the backups 0.5. Half of the worker's
was opening records, at 15 us each; the same code takes 4 us in a tight loop. The rest of the 4 ms was not accounted for. Syncs and
the training of the summaries' index are in it.

What did not help: decoding a batch of frames in one call (a tenth at 64 dimensions, and 2 to 14% at 384), which was taken out again.
