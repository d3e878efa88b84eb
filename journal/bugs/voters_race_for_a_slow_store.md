# Almost no erasure was recorded on 45 crowded nodes

- **Found in** [a run on one machine](../scale.md#a-stall-on-one-machine), with a zone frozen.
- **Not repeated on real nodes.** With five of 15 nodes frozen for 25 s, at a load average near 50, no erasure waited over 0.2 s.
- **How it showed.** Earlier simulations had delayed messages by at most 120 ms. We made etcd itself slow, with five of 15 simulated nodes
  frozen, and one caller on each of the others.

  | Mean time of an append, s | 0.5 | 1.2 | 2.4 |
  | --- | --- | --- | --- |
  | Erasures acknowledged in 30 s, before | 52 | 16 | 5 |
  | After | 202 | 82 | 15 |

- **Cause.** As had been guessed. A node gives the log appender 0.4 s, and then appends by itself. With a slower etcd all did, and one of them won each round.
  We cannot prove that this was the stall of that run.
- **Fix.** A node whose last three appends were late takes the store for slow. It then acts as a slow node does: it gives the appender 2 s, and hands its
  proposals back. One prompt append ends that, and so do 10 s without any. A longer patience for everybody would delay each failover.
- **Test.** `tests/simulation/availability/test_slow_control_store.py`. Without the fix, 128 appends lose and 33 win.
- **Cost.** While etcd is slow, a frozen appender is given up after 2 s in place of 0.4 s.
- **Later.** If appends took over 2 s, the nodes still raced. [One node now appends](../one-appender.md) however slow etcd is.
