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
