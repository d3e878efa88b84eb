# Jobs that keep failing, and simulated workers

## The problem

A record's chunks were one job, builds waited for it, and nothing counted tries. One chunk for which the model gave NaN
kept its record's other chunks without vectors, and a summary away for ever. A model that was slower than its lease stored nothing.

## Telling a bad input from an outage

A worker that is killed or hangs says nothing, so the cluster has to judge by leases that run out. These were weighed on paper;
only the last was built.

| Option | Verdict |
| --- | --- |
| Set aside after some number of tries | An outage of the model sets the whole queue aside. |
| Count a failure only if another job succeeds after it | Right in an outage. But a bad chunk is soon the only job left, and is then never judged. |
| Let builds go on after some failures | In an outage, summaries would be built without vectors that were about to come. |
| Offer a chunk that has a vector as a control | There may be none, and it would send a model text that its owner embedded elsewhere. |
| **Count a failure after another success, and offer a probe with a fixed text if there is none** | Chosen. |

Failures with no success between them count as one, and a job is leased alone only after two. So after an outage the
queue drains in whole batches. A late result clears a job's strikes, so a worker that is only slow sets nothing aside.

On one real node, with leases of 1 s, a test that has a chunk set aside, its summary built and the chunk queued again takes
6.6 s when the model gives NaN, and 12.1 s when it hangs. In the simulation, 200 s of a worker that loses every lease set aside none of 41 jobs.

What is set aside is stored in the item, and survives failovers. The counts are in the primary's memory.

Two limits are known. A recipe that cannot do the probe is judged only by other jobs of its tenant. And where one worker is
broken and another sound, a job that meets the broken one five times running is set aside.

## The worker

It runs each call of a function on a thread of its own, and extends the leases from the calling thread. Extending from a
helper thread would have been simpler, but a call that hangs would then take the worker with it, and one bad input would
hang several workers before it was set aside. Extending without end would never blame that input, so a call has a time limit.

## Simulated workers are off by default

They were on, so that a first trial had vectors and summaries with no model. A restore or a new node could turn them on
again unasked. A ticket that they embedded scored 0.05 against its own text under the real model, and nothing showed which
vectors were theirs. They are now on only in throw-away clusters, the benchmark and chaos runs.

`efface reembed` repairs such a tenant. It queues all text, since nothing records who made a vector, and each old vector is
served until its successor is stored.
