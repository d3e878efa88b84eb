# The search stream

## The problem

A plain HTTP search costs the node a read, a write and the decoding of a vector from base64. A trial with a bare binary stream had cut
a search's CPU to 0.56, but it had no token, limits or cache, and carried only vectors.

## The format

| Option | Verdict |
| --- | --- |
| HTTP pipelining | 0.85 in the same trial. Replies keep their order, so one long search holds up all others |
| HTTP/2 or gRPC | Not built. It would need a second server beside the one whose sockets are read in beats |
| WebSocket | Not built. Each byte from the client must be unmasked |
| A binary schema for requests | Not built. Every field and error message would exist twice |
| Frames that hold the JSON body of plain HTTP, with the vector beside it as bytes | Chosen. One decoder judges both, and a new field needs no change here |

The token is given once and judged for every search, after that search's own round. Opening a stream therefore needs no check, and a
revocation needs no list of open streams. A search that fails a stage becomes an ordinary exchange, which also writes the audit trail.

## The clients

- **A stream opens in the background, once searches overlap.** No search waits for one, so falling back needs no code, and a command that
  searches once makes no second connection.
- **A proxy is known by its changes to a reply's head.** Asking for the upgrade would not do: a proxy that tunnels it would
  stop balancing and logging single requests. The tests show nginx and HAProxy both staying on plain HTTP.
- **The blocking client runs the asynchronous stream in one thread.** Letting callers take turns at the socket would save a switch of
  threads. But a signal handler may raise between any two lines, and half a frame would then spoil the stream for every caller.

The client's CPU in µs a search, at 384 dimensions, on two crowded cores. Runs differed by up to twice, so all four are given.

| | Plain HTTP | Stream |
| --- | --- | --- |
| `AsyncClient`, 32 at once | 130, 121, 119, 111 | 108, 67, 75, 123 |
| `Client`, 16 threads | 196, 172, 262, 262 | 199, 187, 221, 162 |

With the flag that is described below, three more pairs gave 111, 144, 106 → 70, 82, 84 and 159, 183, 128 → 135, 151, 175.

The profile is flat: routing, hedging and turns cost more than the stream does. A vector given as a list is now packed, which took such a search
from 207, 163, 231 and 267 µs in the last release to 130, 104, 99 and 150.

## Wrong guesses

- *The most searches that a stream has had under way can stand for its connections,* by which the pacer knows clients that wait for each
  reply. It failed both ways. Sixteen threads in a loop lost about a third of their rate to beats. And under an open load on a quick node,
  few searches ever overlapped, no beat began, and a search cost 134 µs for 72. Now the client sets a flag when three quarters of its searches
  come within 0.3 ms of a reply.
- *A second stream is needed once replies take 40 ms.* A full process refuses after 25, so the node's other processes would have stayed idle. It is 20 ms.

## What it costs

One process serves a stream, so a sudden burst of heavy searches from one client reaches the other processes later than a pool of
connections would. A reply of many megabytes holds up those behind it on its stream. The node's figures are in
[One queue for searches](search-queue.md).
