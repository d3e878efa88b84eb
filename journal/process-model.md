# Process model and transport

## The problem
A Python process uses one core, and a node must search, write and purge at once without one stalling the others. Every
search also waits for a freshness round between nodes, so the cost of one small call is part of every search.

## Processes
A node is a process group: a supervisor, a warden with etcd under it, `log`, `steward`, the stores and the serving
processes. Stores write the index into shared memory and serving processes search it there, so a search crosses no
process boundary on its own node.

The supervisor has one thread and no event loop. It imports everything once and forks. The first sketch ran etcd's
member in the supervisor's own event loop, which needs a separate zygote, because a running loop cannot be forked. That
zygote would have been one more process whose death ends the node. Moving the loop into a child, the warden, takes the
same number of processes and leaves every one but the first replaceable.

A serving process only reads shared memory, so it is replaced alone. A writer that dies may leave that memory half
written, so all children start again on new memory. This costs an index rebuild, and spares a repair path that would
run rarely and be hard to test.

Nodes started by `efface up` or a test watch their parent's pid. `PR_SET_PDEATHSIG` fires when the parent's *thread*
ends, which is right for the supervisor's children and wrong for a caller that starts a node from a worker thread.

## Transport
Round trip, then CPU of caller and listener, in microseconds a call. One run of 16,000 calls on a 32-core AMD EPYC
virtual machine with Python 3.11 and uvloop 0.24: `benchmarks/rpc.py` and `experiments/rpc_streams.py`.

| Design | One in flight, both ends on one core | One in flight, cores free | 16 in flight, cores free (CPU only) |
| --- | --- | --- | --- |
| Bare echo over TCP (the floor) | 27; 14 + 14 | 111; 52 + 43 | |
| Streams, a task a request, `wait_for` | 53; 27 + 26 | 181; 93 + 83 | 20 + 19 |
| **Protocol, TCP** | 34; 18 + 17 | 143; 70 + 53 | 16 + 12 |
| **Protocol, mutual TLS** | 46; 23 + 23 | 204; 104 + 83 | 26 + 23 |
| **Protocol, Unix socket** (within a node) | 24; 13 + 11 | 109; 56 + 37 | 10 + 8 |

On one core the chosen design adds 3 to 4 µs a side to the floor, and the streams design 12 to 13. It runs a plain
handler with no task, and keeps one timer a connection, set for the earliest deadline. When each end sleeps on a core of
its own between calls, even the bare echo takes four times as long, and no change of code recovers that.

## Wrong guesses
- uvloop was thought to hold small writes until the end of the loop's turn, and the transport set the write buffer's
  limit to zero to prevent it. With and without, a trip took 34 and 33 µs, and a direct test showed that the bytes leave
  at once. The line was removed.
- Connecting to an abstract Unix socket by name never succeeded under uvloop. The transport connects the socket itself.

## Dead connections
After a partition heals, TCP may stay in back-off for a long time, so a silent connection has to be replaced. A time-out
alone cannot be the sign: one slow handler would then fail every other call on its connection. A time-out sends a ping,
and only 3 s without a byte ends the connection. A listener that is receiving a long frame sends signs of life, since the
ping is queued behind that frame.
