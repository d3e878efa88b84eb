# Late writes

## The problem

A try that its sender had given up could land over a later, acknowledged write. On five nodes, with one link to the
primary cut for 8 to 12 s, a removed card number came back in 11 of 80 tickets. Behind nginx or HAProxy, a frozen node
undid a write at its thaw. The only defences were the primary's term, and a reset from the client, which a proxy need not pass on.

## Options

models/late_writes.py searches every state of each.

| Option | Verdict |
| --- | --- |
| `if_version` | Safe, but it needs a read first, and the default is what has to be safe. |
| An idempotency key | A held copy that arrives after a 503 or a proxy's 504 looks like a new write. After a result it works only if keys are kept for ever. |
| The node supplies a seqno that it has seen | Safe for every try that a node has answered. A try that a proxy holds gets a fresh seqno when it arrives, and lands. |
| **The client carries the seqno, and the node supplies it if the client does not** | Chosen. It keeps no memory for each write, and reads no clock. |

## What the model leaves out

- **Spread tenants.** The token has a seqno for each shard. A move gives a record a new seqno on its target, which is
  higher than any that the target gave out before.
- **A request that waits for a move.** The first version of the node's loop sent its second round with the seqnos that
  its first round had brought back, which would have renewed a held request's token. This was found by reading, before it was
  committed. With a client's token the node now never uses a newer one.
- **An id twice in one call.** The second would be fenced by the first, so a call knows its own seqnos.
- **A parent and its child in one call.** If the parent is fenced, so is the child, or it would get `stale_parent`.
- **Tokens from elsewhere.** One from another tenant, or above the primary's last seqno, counts as empty.
- **A hot record.** A call that is refused whole does not wait for the commit of the write that beat it, and the client's
  first retry has no pause. In the simulation, 40 writers of one record all get through. On real nodes, pauses that grew
  to 2 s starved the losers, so they now stop at 0.2 s. With 16 clients writing one record without rest for 12 s, the slowest
  write went from 12.2 to 2.5 s; with 64, from 14.2 to 8.0 s, for 16% fewer writes. One run each.
- **Restores.** Terms leap, so every later write is above every token of the lost cluster.

End of input drops a connection only if it has a write under way. A client that closes its sending side after a search
still gets its answer.

## Evidence

- With the client's `seen` stripped from its requests, the test of real proxies fails for HAProxy, and for nginx with
  `proxy_ignore_client_abort`. With `seen` it passes.
- With the fence removed, the simulation's judge of write order failed 6 of the first 12 schedules.

## The cost

A repeat must take a new seqno, so it is now a real write. CPU of all three nodes for each record of four chunks, from one
run of 10,000 records on shared cores, against commit e2178d0. Other changes lie between the two, so only the repeat's
difference is clearly the fence's.

| Write | Before, µs | After, µs |
| --- | --- | --- |
| A new record | 301 | 297 |
| A repeat | 136 | 326 |
| New `meta` | 330 | 378 |
| New text | 283 | 352 |

A snapshot reuses rows by seqno, so it saves a repeated record again.

## A hot record under load

In the help-desk workload, the writes of hot tickets once had a p99 of 150 s. The hottest ticket gets 19 writes a second, and the fence passes one
call for a record in each round trip. So once load pushed a write past 52 ms, that ticket's writes piled up without end. Each of them was also sent
again for every one that won, which added to the load.

| Option | Verdict |
| --- | --- |
| Queue one record's writes in the client | Not built. It ends the repeats, but still passes only one write in a round trip |
| Let the primary pass a write if only its own client's writes have come between | Not built. The primary cannot tell that try from one that the client has given up |
| **Send the waiting writes of a record in one call** | Chosen. A call may name an id many times, so no node changes |

One client wrote one record 600 times in three seconds, to three nodes on two crowded cores. Before, 177 writes had ended 25 s later, with a median of 14.5 s.
Now all end, with a median of 41 ms and a p99 of 183 ms. That is one run each. Writes of different clients, and batches, still contend as before.
A shared try whose reply is lost can leave several callers with `Unavailable`, where it used to leave one.

**One try of a record at a time was built, and lost** (`experiments/one_try_at_a_time.patch`). A record remembers eight writes. So if a try is in
doubt for 12 s while the same client's later writes pass it, its caller gets `Unavailable`. With the patch the later ones wait: in the simulation all
of 140 writes were stored, in order, in under 30 requests. But then one node that answers probes and hangs on writes holds every write of a hot record for
15 s, where it now holds only those that it has got.
