# The workload and its generator

## Vectors that make an index work

Well-separated Gaussian clusters let an inverted file reach recall 0.95 with two or three probes, which no real corpus
does. Pure noise needs nearly a full scan, which is as unreal. The aim was data in between, cheap enough to make again
whenever it is needed, so that nothing has to be stored for the exact search.

The yardstick was a plain inverted file (square root of the rows as lists, eight k-means passes, 200 queries): the probes
it needs for recall@10 of 0.95 on the first, tenth and hundredth tenant. All variants have 64 themes, 4,096 topics and
variance that falls as 1/(axis + 10). Spreads are of topic, record and chunk, relative to that of the themes.

| Variant | Spreads | 64 dimensions: 534k / 53k / 5k rows | 384: 267k / 27k / 2.7k rows |
| --- | --- | --- | --- |
| One topic a record | 0.7, 0.8, 0.6 | 6 / 3 / 4 | 5 / 3 / 1 |
| One topic a record | 0.7, 1.0, 0.7 | 8 / 4 / 11 | 5 / 3 / 3 |
| One topic a record | 0.7, 1.2, 0.8 | 22 / 19 / 21 | 6 / 3 / 5 |
| Blend of two topics | 0.7, 0.8, 0.6 | 11 / 7 / 8 | 7 / 5 / 12 |
| **Blend of two topics** | **0.7, 1.0, 0.7** | **19 / 14 / 14** | **9 / 5 / 16** |

The first guess was that more noise would be enough. It is at 64 dimensions, but at 384 noise averages out and the clusters
stay apart: the cosine of the top ten fell from 0.66 to 0.51 while the probes went from 5 to 6. Blending two topics puts
points between the clusters at any dimension. The chosen variant scans 2% to 3% of the largest tenant and 20% to 31% of
the hundredth. A block of 1,000 chunks takes 2 to 4 ms to make at 64 dimensions, and about 17 ms at 384.

The 384-dimension data is still the easier of the two for large tenants. Text is independent of the vectors, so the two
lists of a hybrid search rarely overlap.

## Judging leaks with no talk between processes

A leak depends on two times that different processes know: when a search was sent, and when an erasure was acknowledged.
Telling every searching process about each acknowledgement would leave a gap while the message travels, and that gap is
just where a leak would be. Keeping every reply to judge later is gigabytes a minute.

So each process keeps one number for each victim: the latest send time of a request whose reply showed them. That is all
the judge needs, and it merges across processes and machines by taking the maximum. Record ids start with a letter that no
other word has, so a hundred replies are scanned at once in numpy with no JSON parsing. Summaries quote ids, so the same
scan covers them. The tests run it against a server whose gate lags by 0.3 s.

## Recall while the data changes

Recall measured after the burst would miss an index that degrades during it. During it, the exact answer is not known:
writes, erasures and rebuilds are in flight. The truth is therefore taken over the chunks that are certainly there. Simply
excusing every other hit would reward a reply padded with summaries, so those hits must earn their place by score.

## The generator's cost

Three processes sent 30,000 searches a second to the HTTP layer with a fixed ten-hit reply, on a machine that was busy with
other work. A search cost the generator 57 to 61 us at 64 dimensions and 73 us at 384, system calls included. Its lag was
1.2 to 1.7 ms at p50, mostly the event loop's 1 ms timer. That lag is inside every latency that the benchmark reports.

## A fixed window, and each cost apart

The main figure used to end at the last certificate. Calm seconds are cheaper than the burst's, so a purge that was spread over
more time raised the figure. It now counts the 90 s from the first erasure, and adds what later work costs above the calm rate.

A new cluster's first snapshot began 60 s after its founding, in whichever phase was running, and costs about 77 CPU-seconds at
full size. Waiting for it was the first idea, but a snapshot that falls into the load holds only part of the data and slows the
ingest that is being timed. The benchmark now turns the schedule off and takes one snapshot after the load.

The load begins in steps (nothing, writes, searches, erasures), and each cost is what its step adds. Telling them apart by process
would not work, since a write and an erasure both run in the servers and the stores.

## The help-desk workload

The hard part is a truth for keyword ranks. BM25 depends on the tenant's statistics, which 300 writes and 133 erasures a second
change, and most of the 5,000 tenants have under 100 chunks.

| Option | Verdict |
| --- | --- |
| Judge only chunks that never change, as the reference workload does | It is enough for cosines. In a tenant of two people, one erasure changes every word's weight |
| Judge after the run, at rest | It would miss the errors that hidden rows and old versions cause, which are the likely ones |
| Keep each write's and erasure's times, and scan what the tenant held when the search was sent | Chosen. It needs all the writes, so the workload runs in one part and one round |

Summaries were left out, since their words would enter the statistics and only the worker knows them. Each chunk names the call that
wrote it, and `meta` is a function of that and of the record's number. So every hit can be checked against its filter with no table.

The scan was checked against three engines, on 30,000 chunks in 150 tenants (large; small tenants):

| Engine | Vector | Keyword, within 1% at each rank | Hybrid |
| --- | --- | --- | --- |
| efface, during writes and erasures | 1.0; 1.0 | 0.983; 0.993 | 0.999; 0.999 |
| Qdrant with an effort of 10, and Tantivy, at rest | 0.977; 0.993 | 0.906; 0.936 | 0.995; 0.998 |
| A textbook's BM25 in the tests, on 2,000 chunks | 1 | 1 | 1 |

Both indexes round a chunk's length, and Tantivy more coarsely, which is the likely cause of their keyword misses. Those figures allowed
cosines an error of 0.0001, as the manual does for scores. That was a mistake: in a narrow cone the tenth and the eleventh neighbour
are often closer, and a test that dropped the best hit still passed. The judge now allows 0.000001.

One run at full size, at a sixth of the workload's rate (`--rate 500`) on twelve cores of a crowded machine, checked the judge with the
tighter allowance. Recall was 0.999 or more by vector and for hybrid searches, 0.987 by words, and 0.996 or more with a filter. Nothing leaked or
was lost. The run was not valid on latency (171 ms for searches, 152 for `blocked`), so its costs are only a guide: 4.6 ms a search, 14 ms a
write, and 62 searches a CPU-second. The stores took 4 cores for the 300 writes a second, more than the servers took for the searches.
