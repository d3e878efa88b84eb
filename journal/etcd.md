# etcd: reaching it, running it, changing its members

Figures come from `python -m benchmarks.etcd_store`: etcd 3.4.16, all members on loopback with mutual TLS, on a
32-core virtual machine that was busy with other work (load average up to 19). Small gaps are ties.

## The problem

Every erasure is acknowledged through one append, so a dead or frozen leader stalls them all. And operators should
never have to know that etcd is there: no `etcdctl`, also after a lost disk. The releases that are easy to install
(3.4.16, 3.4.23) predate fixes to linearizable reads and watches, so we trust only a compare-and-swap.

## Appends: send again, early

The JSON gateway needs no gRPC dependency, but leaves failover to the caller. A follower passes a proposal to the
leader that it knows, and if that one has just died the request hangs with no error.

| Next append after the leader is... (median of 10, range) | killed | frozen |
| --- | --- | --- |
| sent again only after a 3 s time-out (`--send-once`), 3 members | 3,078 ms | 3,076 ms |
| **sent to the next member every 100 ms**, 3 members | 526 ms (464-696) | 679 ms (621-930) |
| the same, 5 members | 568 ms (471-711) | 680 ms (526-830) |

What remains is the election. Copies of a request race each other, so a failed swap also reads the entry at its
position: if it is ours, the append reports success, even when the tip has moved on since.

The first version asked each member only once in the membership calls. The first repair that we timed lost 2 s of its
2.8 s to one proposal that got no answer. With the same resending, a repair takes 1.0 s.

### A fixed wait collapses

Five new nodes were twice not ready in 120 s on busy cores, with no error logged. To repeat it, we ran five nodes and two
spinning processes on one core. One run each, on a machine with other load:

| | Ready after | Raft entries for each write | CPU-seconds of etcd |
| --- | --- | --- | --- |
| As it was (three runs) | not in 120 s | etcd no longer finished a TLS handshake | 32 to 41 |
| One dial at a time, which outlives its request | not in 120 s | 58 | 39 |
| The same, and requests that are given up run out | not in 120 s | 282 | 19 |
| Each wait 1.5 times the last, within one call | 77 s | 10 | 23 |
| The wait is twice the time that answers lately took | 49 s | 2.3 | 11 |
| The same, and requests run out | 40 s | 1.8 | 7.6 |
| The same wait, one dial at a time, and requests run out | 30 s | 6.5 | 3.8 |
| **The same wait, and one dial at a time** | **31 s** | 2.7 | 4.1 |

So there were two causes. Once an answer took over 100 ms, every append was sent up to 30 times, and each copy slowed the
rest. And each copy needed a connection of its own, which was closed when the copy was given up, often in mid-handshake.
Our guess from the CPU figures was that the handshakes were the root; mending them alone did nothing. A wait that grows
within a call would also have slowed every failover. Only the winning copy's own time is measured, so an election leaves
the wait at 100 ms.

A calm append takes 4.3 to 5.1 ms, and a follower on another node has the entry as soon as the writer has its reply
(4.4 to 4.9 ms after the start). An entry of 1 MiB takes about 140 ms.

## Reads: any member, then a second opinion

Entries never change, so a serializable read from any member is right, and works with no leader. Only "nothing more"
can be wrong, so an empty answer is checked against the other members. Once a majority has said so, the rest get
30 ms; waiting for a frozen one would add the whole time-out to every read. A watch delivers entries, and is believed
for one second of silence.

Pages shrink when a read times out, in case they were too large. At first any failed or abandoned request halved them,
so one dead member brought catch-up down to an entry a request. A test that restarts all members showed it.
That halving had also hidden a limit that we did not know of: the gateway refuses any answer over 4 MiB. Such a page is
now asked for again, a quarter as long.

One limit is etcd's: a member that restarts without a majority serves no client at all, not even these reads.

Each value has a checksum, because etcd serves a rotten one without noticing (the test overwrites bytes in its
database file). A read then goes to another member. The leader's supervisor reads back the tip and 32 entries from
every voter each 30 s and removes a damaged member, which joins again. We did not use etcd's own start-up corruption
check: it stops whichever member is starting, and that may be the sound one.

## Idle cost

| Threads, heartbeat | etcd, share of a core | append |
| --- | --- | --- |
| 32 (Go's default here), 50 ms | 4.8% | 4.5 ms |
| **2, 50 ms** | 4.1% | 4.4 ms |
| 1, 50 ms | 3.3% | 4.4 ms |
| 2, 100 ms | 3.4% | 4.4 ms |

These were single runs with the constants in `cluster/etcd/process.py` changed. We expected heartbeats to be most of it, but
halving them saves a sixth. One thread is cheapest; we keep two so that decoding a large entry cannot hold up a
heartbeat (a precaution: we did not see it happen). Stamps, polls and the follower add 1.3% in Python.

## Membership: etcd's strict check is off

With the check on, etcd adds no member, not even a learner, unless every voter has been connected for five seconds.

| From the start of an emptied node to its vote (median of 5) | check on (`--strict`) | **off** |
| --- | --- | --- |
| one of three | 1.0 s | 1.0 s |
| two of five at once | 7.0 s | 2.9 s |
| one of five, while another is dead | **not after 40 s** | 0.8 s |

The last row decided it: the node has removed its old identity by then, and would stay out as long as the other is
down. Our own rules replace the check:

- A node removes its own identity only while that is not running, which never lowers the number of live voters.
- It joins as a learner and promotes itself, after it has recorded that its folder is to be kept. If the leader did
  the promoting, a crash at that moment could leave a voter that never runs again; with two voters that is fatal.
- Only the leader's supervisor removes others (`next_removal`), and only if a majority of the rest is alive. It hands
  leadership over before its own turn.
- A member list is read after a write through the same member, since 3.4 answers from local memory.
- The wanted set carries the log position that it was read at. Otherwise a node that replays the log would ask for
  the founders again.

## When etcd exits

Death by a signal, and causes outside the folder (a full disk, a port in use), only restart it. The `tocommit` panic
retires the folder at once. Three other crashes in ten minutes retire it, but only while the rest have a majority.

On a real full disk (a 400 MB tmpfs) the member failed to commit, then tore its log, then failed to repair that log
with `unexpected EOF`. That last fatal line says nothing of space, so free space is checked as well as the text. Once
there was room it caught up on 80 MiB in 5 s, under its old identity.

## Random faults

Two runs of two minutes under steady appends, each after 11,000 entries, twice etcd's snapshot interval: three
members of 3.4.16 (112 faults) and five of 3.4.23 (111 faults). The faults were restarts, reboots, wipes, old copies,
and kills and pauses of etcd, up to three in a row on a minority, so many fell in the middle of a repair. Every member
and a follower ended with exactly the acknowledged entries. The longest append took 0.96 s. The slowest repairs took
6 to 7 s, which matches one of etcd's own request time-outs; we did not trace which request.
