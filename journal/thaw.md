# Service after a stall

## The problem
After all nodes were frozen for 6 s, 81% of searches failed from 10 to 54 s later. `experiments/benchmarks/thaw.py` shows it on one
machine: at 2,000 searches a second, release e2178d0 failed every search in the 20 s after the thaw.

The client served its queue in order, so each call got its turn just before its caller gave up. It then reset the
connection, and the next call paid for a TLS handshake.

## Measured
Three nodes and the callers on six cores of a busy host, one run each. Seconds from the thaw until no search fails and p99 is under 250 ms.

| | 6 s freeze | 60 s freeze |
| --- | --- | --- |
| e2178d0 | never (100% fail) | never (100% fail) |
| e2178d0, with only its queue changed to newest first, 32 at once, at 1,000 a second | 1 | |
| Now | 0 | 3; 11 in a run with a load average over 40 on 32 cores |
| A pool that drops what it gives up, e2178d0's nodes | 4 | |
| The same pool, now | 4 | 5 |

So the order of the queue is most of the cure. Keeping connections, and dialling from the pool a few at a time, were not
measured alone. They bound what a long freeze leaves in a node's accept queue.

The node's budget for handshakes changed nothing in those runs, where the single caller process was the slower end. With
three nodes on one core and five caller processes of 250 searches a second, each with such a pool and a deadline of 1 s,
e2178d0 failed every search after the thaw, and 77% even before the freeze. With the budget, 29% failed in that early
second, and service was normal 8 s after the thaw. One caller process at 1,200 a second with that deadline recovered
against neither; its own handshakes are the likely cause.

## Decisions
- A given-up GET or POST keeps its connection, since `seen` makes a late write harmless. A PUT or DELETE has no such fence, and is still reset.
- A call takes its turn before it chooses a node. Otherwise thousands would queue for a node that has since gone, or poll for one every millisecond.
- When all nodes had failed together, the first that answers clears the others' shuns. It would otherwise get all the load for up to 30 s.

## Not found
A pause of 1 s, 10 to 11 s after the thaw, had been seen in six of six runs of e2178d0 with a newest-first client. It did not
come in two runs of that release with such a client, one with writes and erasures, nor in the runs of today's code.
Two guesses remain. A node that was heard again kept its old time for the next probe, about 10 s away, so a later doubt could not be
cleared; that is fixed. And a freeze lines up every node's 10 s checkpoints, which sync on the event loop; that would need a slow disk to show.

## With all of these decisions

- `AsyncClient` sends 128 calls at once of each kind: searches and gets, writes, erasures, and all others. So an erasure never waits
  behind searches. Tenants whose calls keep failing share 32 turns of their own. When the rest have waited for 0.1 s, three turns of four go to the newest. Beyond 65,536 waiting
  calls, the oldest raises `Overloaded`.
- It keeps a connection whose caller has given up, and opens 2 to 16 at a time to each node.
- A node closes a new connection unanswered if its client has gone, and takes the newest first. While its kept connections
  are busy, it begins a TLS handshake only every 3 ms. It drops a read or a write whose connection has closed.

`python experiments/benchmarks/thaw.py` freezes three local nodes under 2,000 searches a second, with TLS and callers that give up
after 5 s. It gives the time from the thaw until no search fails and p99 is under 250 ms. On six shared cores:

| Freeze | `AsyncClient` | A pool that drops each connection that it gives up (`--plain`) |
| --- | --- | --- |
| 6 s | under 1 s | 4 s |
| 60 s | 3 s, and 11 s in a run on an overloaded host | 5 s |

A client that drops its connections can still spend its own CPU on handshakes, and never catch up.
