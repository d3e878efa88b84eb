# After one stall, all nodes raced for the control log for as long as proposals came

- **Found by** a tester (a model), on 45 machines, seven times.
- **How it showed.** In a burst of 8,000 erasures with no fault, etcd did 200 to 350 writes a second, of which about 10 succeeded. The last
  erasure was acknowledged after 268 s. In another race a sound node was revoked.
- **Cause.** One late reply made a node append by itself. The appender then lost its swaps, said that it could not append, and stayed
  shunned. A racer gave way only after three late appends, and a swap that was lost quickly counted as prompt.
- **Fix.** [A slow answer adds no swap](../one-appender.md), and a lost swap counts as progress.
- **Tests.** `tests/simulation/availability/test_overloads.py` and `test_slow_control_store.py`.
- **Cost.** A frozen appender is given up after 0.55 s in place of 0.41 s.
