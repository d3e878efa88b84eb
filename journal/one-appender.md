# One node appends, however slow etcd is

**The problem.** A node gave the log appender 0.4 s and then appended by itself. The appender then lost swaps, said that it could
not append, and stayed shunned. So one late answer [began a race that did not end](bugs/log_race_outlasts_a_stall.md).

**The rule.** A slow answer never adds a swap. Only a silent appender, or one that says it is stuck, is replaced, and then by one voter.

| Part | Before | Now |
| --- | --- | --- |
| A forwarded proposal is late | The appender is shunned after 0.4 s | After 0.15 s it is asked whether it can append. While it says so, the proposal waits |
| The appender loses a swap | That counts towards being stuck | It is progress, since the store has answered |
| The appender is shunned | Each voter appends by itself | All use the next voter in rank. A node with no vote waits 2 s more while any voter answers |
| A node has appended by itself | It gives way after three late appends | It hands its proposals back after each try, if a better voter can append |
| Patience | 0.4 s, or 2 s | Four times the second longest of the last eight times, apart for looks, appends and replies |
| Copies of a proposal | Any number, each for 0.8 s | One for each voter at most, for the proposal's whole life |

**Rejected.**

- *An elected appender with a lease.* It needs a new version, and etcd's stall would also stall the election.
- *A voter relays what it is sent.* The appender could then not check that the first sender is still admitted.
- *A loser backs off for a random time.* The winner knows the tip first, so a loser starves already. With an appender that was never idle,
  a restarted voter did not get in within 5 s, and a voter that was cut off from it had none of 400 erasures acknowledged. So it is
  the winner that pauses, for one and a half appends after every eight with no break.

**What the longer life of a copy needed.** A voter may refuse a proposal, as under a hold, while a paused one still has a copy. That could
land after the hold's release. So such a refusal is kept back until the deadline, and becomes a 503.

**A wrong guess.** We let only replies teach the patience. At 2.2 s a write few came in time, so it never rose, and three voters went on racing.

**Measured** in the simulation (`tests/simulation/fleet.py`), under 20 erasures and 30 writes a second. An append takes 45 to 55 ms.

| | 0.4.0 | Now |
| --- | --- | --- |
| 45 nodes: swaps a second, calm | 20 | 17 |
| The same in the 10 s after a stall of 1 s | 167 | 16 |
| 15 nodes: swaps a second, 25 s after the appender's power cut | 71 | 15 |
| 11 nodes: erasures acknowledged while a write takes 2.2 s | 44% | over 85% |
| One proposal, just after the appender is killed | 0.01 s | 0.01 s |
| The same after it freezes or loses power | 0.41 s | 0.55 s |

**Cost.** That last row. A copy that the network loses, while its voter answers, now costs 2 s. An appender that is never idle makes
an eighth fewer entries, each larger. A proposal still lives for 5 s, so from 2.5 s a write some get 503.

**A bug that the patience caused,** found by a tester (a model). An appender whose own link to etcd was slow or dead went on saying that it could append,
since lost swaps raised its patience and failures never lowered it. Through two sound voters the median erasure took 2.1 s, and after a stall a third of those through one got 503.
Now a lost swap counts as a prompt one, and a failed append resets the patience. The median is 0.05 s, and none fails. Such a node is still tried between its
appends, which costs some proposals 0.55 s (`test_an_appender_with_a_bad_link_to_the_store_does_not_keep_the_others_waiting`).

**Left.** If etcd is slow for all, and then for the appender alone, that node wins each swap, since nobody else tries. With a round trip of 2.4 s, erasures take 2.4 to 5 s
and a few get 503, until the link mends or fails (`tests/known_bugs/test_slow_appender.py`). Letting the next voter try now and then should cure it, and has not been tried.
