# Prepared searches, and what else a search costs in its serving process

## The problem

At full size a search of the reference took 113 µs in its serving process: 42% in the index, 42% in Python and its libraries, and 14% in
the network. One of the help desk took about 1,650 µs, of which the index was a quarter or less.

**Method.** Three real nodes with one serving process each ran different code at the same moment, under `experiments/benchmarks/search_path.py`:
300,000 chunks of 384 dimensions in 500 Zipf tenants. They shared four cores of a crowded machine, on which the same code gave 49 and 70 µs
within minutes. So only figures in one row compare.

## Every search stays in its batch and on its node

| What left | Cure |
| --- | --- |
| A hybrid search with `candidates` went to a pinned replica, in case it was a first page | Only `offset` pins. A pager of 0.3.0 must now send 0 for its first page |
| A filter, a message or a subject was searched alone | They share a batch, under the index's budget of about 7 ms |
| A reply of over 16 KB got an exchange | It is sent at once, up to 256 KB, while there is room |
| Each new pair of a tenant, a sender and a body's size went through the parser | Request lines and header lines are known apart, and the size is left out |

The last matters more now that `Efface-Recent` changes a sender's headers twice a minute. In a trial of the first three on 0.3.0, a help-desk search fell from
about 520 µs to 388 by the first, and to 290 by the other two. They were not timed apart again.
Beside another tenant's import and giant erasure (`benchmarks/sick_ward.py`) no search failed, and every answer was right. The machine was too crowded to compare p99s.

## Prepared searches

A client's searches repeat all but their vector. Two designs use that.

| | Native sockets (`experiments/native_sockets.patch`) | Prepared after the round (chosen) |
| --- | --- | --- |
| What C does | Reads the sockets, cuts out vectors, sends replies | Cuts out vectors |
| Serves | Plain HTTP | Plain HTTP, TLS, streams and the simulation |
| Result cache, fair queue | Skipped | The same as for any search |
| New state | Which socket is whose, until each closes | None in the transports |
| CPU of a search, over that without it | 0.73, in its own trial on 0.3.0 | 0.84 to 0.92 on plain HTTP, 0.84 to 0.93 with TLS, 0.84 to 0.92 on streams with TLS |

The first gains more, on loopback with no TLS, which no real cluster has. It also needs a system header. The two were not run side by side.

With the second, at 3,500 searches a second on 60,000 chunks, a search took 93 to 100 µs on plain HTTP, 108 to 117 with TLS, and 92 to 97 on a stream with TLS.
Those are consecutive runs. In four more the machine was so full that searches were refused, and the ratios were 0.90 to 1.05.

Steps of the second, in µs a search at 6,000 to 10,000 a second:

| Step | Gain by itself |
| --- | --- |
| A template is decoded once, and C decodes the base64 | 2.4 → 0.6 in a warm loop. Within the noise in a node |
| Runs pass the gate and the index as columns, with requests packed once | 16 → 11 between decoding and replying; 81 → 73 in all |
| Views of one buffer in place of a copy of each vector, body and hit list | Lines that copy had 9% of the samples. But no gain was seen: with it, the three steps gave 81 → 75 and 68 → 61 |
| One pair of TLS buffers for all connections | 17.6 → 14.3 for TLS's own work, in a loop with cold caches |
| A vector of JSON numbers is scaled by a short way | 24.5 → 8.9 in a loop. Decoding it takes 13 more |

**Not prepared.** Words and filters do not repeat, and may name a person, so nothing of them is kept. On the help desk only a sixth of the searches
could be prepared, and cutting all of them cost 3%. So cutting pauses while most of a batch has no template, and a batch is not split for a minority.
That profile is flat: the index has 24%, the event loop 11, sending 8, and no other function over 2.5.

**Runs in the queue.** At first they were taken only by an empty queue. A process that waits for a core is still on one batch when the next comes, so in one
burst only 57 to 78% of the searches were prepared. Now up to four pieces of work may wait. Beyond that, tenants take turns as before.

## What stands in the way

At full size on an idle machine, one run with all the changes of that time gave 65 µs on the reference and 816 on the help desk, where the aims were 45 and 250.
The help desk has 1,000 searches a second a node, so its batches are small, and its profile at full size is as flat as the one above.

| Of a prepared search, µs | Measured | Roofline |
| --- | --- | --- |
| The index, at 2 million chunks | 28 | 14: it reads about 260 KB, and one core read 19 GB/s |
| One `recv` and one `send`, which on loopback also wakes the client | about 13 | the same |
| Python, for each search | about 12 | 0 |
| **For each batch** | **about 1,500** | two wake-ups and a round |

The last row decides. It is 40 µs a search in batches of 37, as four processes a node had, and 14 in batches of 110. A third of it is inside the index: alone, with a pause
between batches, a search took 45 µs in batches of 30 and 36 in batches of 60. The rest is Python on cold caches. A call takes 20 ns when warm, but each
stage takes about 0.1 ms a batch, and no function of Python has over 2.5%. So the lever is [fewer, larger batches](low-rates.md).

**In a burst.** At full size the serving processes took 5.1 cores when calm, 5.8 while erasures arrived and 6.7 during the purge. Their Python profile kept its shape:
searches had 56, 51 and 55% of it, waits for the gate and following the log 0.5% each. In a small burst no search waited for the gate, and a search cost the same before and after it.
So it is not dead rows, lagging or the log. What fits is that all of the process slows down when the stores fill the other cores and the shared cache, as the same code did here
with the machine's load. That is inferred: this machine has no counters of cache misses.

## Wrong guesses

- *Decoding is the largest part of the Python.* It was 2 µs of about 30.
- *Searches of one tenant should follow each other, to find its centroids in the cache.* Sorted batches took 36.0 µs a search, and unsorted ones 36.3.
- *A packed request is good until the index counts a change.* A slice's first part counts as none. A search that was prepared just after its tenant was spread went on
  without the new shards, and was not `partial`. A simulated test found that before it landed. By its code, the patch of the other design has the same fault.
