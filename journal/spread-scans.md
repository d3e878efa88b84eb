# Scanning a spread tenant's parts together

## The problem

On the help desk the largest tenant lies on eight shards of one node, and took 43% of the index's time. A hybrid search of it read 33,000
rows of 108,000, where a tenant of half the size on one shard read 3,800. Each part was scanned to its end before the next began. So the
first went as deep as if it held all 100 winners, and each had the whole floor of effort that a deep or filtered search gets.

## Options

| Option | Verdict |
| --- | --- |
| Give each part its share of `k`, and scan them one after another | Not built. It is right only if the winners are spread evenly, and summaries lie on the first shard |
| One set of lists for all of a tenant's shards | Not built. Several processes write them, and a purge must touch only its own |
| **The parts take their rounds in turn, each by its own rule but by the best rows of all** | Chosen |

Each part's floor in rows is its portion of the whole. Its floor as a share of its usual scan, and its first round, shrink by the square root
of that portion. Shrinking those two by the portion itself changed the rows by 5% at most, so the milder form stayed. Sixteen parts are
scanned together at most, and further ones follow in groups. A tenant with one part scans exactly the rows that it did.

## What it gains by itself

`experiments/benchmarks/spread_recall.py`, 300 queries. Each cell has the rows scanned and the recall. "By place" is a worst case, in which
each shard holds one region of the space. The help desk and the reference have 108,000 rows. MiniLM has 56,000 docstrings and e5 32,000,
with short real queries. The machine was too crowded for times to mean much.

| | One shard | Eight, before | Eight, after | By place, before | By place, after |
| --- | --- | --- | --- | --- | --- |
| Help desk, k = 10 | 2,599; 0.980 | 8,700; 0.991 | 9,015; 0.989 | 28,058; 0.988 | 26,812; 0.986 |
| k = 100, as in a hybrid search | 6,216; 0.981 | 28,724; 0.992 | **9,227; 0.980** | 44,233; 0.993 | 30,126; 0.985 |
| k = 10, half pass a filter | 2,794; 0.980 | 14,183; 0.992 | **7,894; 0.983** | 31,312; 0.992 | 25,808; 0.985 |
| k = 10, a tenth pass | 3,379; 0.984 | 19,126; 0.997 | **4,690; 0.983** | 28,772; 0.996 | 13,388; 0.988 |
| k = 100, half pass | 12,498; 0.982 | 111,415; 1.000 | **16,934; 0.983** | 85,943; 0.998 | 34,241; 0.988 |
| Reference, k = 10 | 2,675; 0.979 | 12,656; 0.992 | 13,134; 0.991 | 32,040; 0.992 | 32,342; 0.991 |
| k = 100 | 6,292; 0.978 | 32,907; 0.992 | 12,574; 0.980 | 47,535; 0.993 | 34,294; 0.984 |
| k = 10, a tenth pass | 3,686; 0.979 | 21,643; 0.997 | 6,031; 0.976 | 31,205; 0.996 | 15,441; 0.986 |
| MiniLM, k = 10 | 24,229; 0.980 | 35,016; 0.989 | 34,778; 0.983 | 35,844; 0.988 | 35,515; 0.984 |
| k = 100 | 42,933; 0.996 | 66,528; 1.000 | 41,345; 0.990 | 63,931; 0.999 | 40,717; 0.989 |
| k = 10, a tenth pass | 34,286; 0.998 | 48,816; 1.000 | 30,597; 0.993 | 47,000; 1.000 | 30,035; 0.987 |
| e5, k = 10 | 26,153; 0.992 | 31,261; 0.989 | 30,622; 0.987 | 31,036; 0.989 | 30,487; 0.985 |
| k = 100, half pass | 34,128; 1.000 | 38,384; 0.999 | 34,375; 0.994 | 38,624; 0.999 | 34,635; 0.994 |

A search for a stored row's own vector misses that row a little more often than before. Of 20,000 rows of 64 dimensions in two to eight parts, it missed
0 to 23, against 0 to 16, and of the reference's in eight parts 6, against 5. A whole first round for each part cut the 23 to 13, and left the others.

## What stands in the way

We expected a plain search for ten hits to gain too. It does not, and scans 3 or 4% more. It scans about as much as a search for 100, which
points at the rule's lag: the tenth best of eight parts is nearer than any part has rehearsed, and the rule takes that for a kind of row
that its lists were not made for. That term is what keeps the recall of rare kinds, so it was left. The cure would be to rehearse each part for
a smaller `k` too. Eight parts also rank 2.8 times as many centroids as one, and their lists are coarser.

## The roofline of one part's scan

Five tenants of 100,000 rows at 384 dimensions, in batches of 32 on a crowded machine: a new query took 43 to 48 µs, and one whose rows were
in the processor's caches 20. It reads about 470 KB: 2,900 codes (290 KB), 700 centroids (140) and 46 fine vectors (36). One core read a large array
at 19 to 22 GB/s, which gives 21 to 25 µs. `score_blocks` took 52% of the search, or 23 µs, so **the scan runs at one core's bandwidth.** Waits for rows and
fine vectors took 14%, tags and list heads 9%, and choosing floors 7%. Only fewer bytes can help: centroids of two bits, or one pass over a tenant's
centroids for all of a batch's queries. Neither was built.
