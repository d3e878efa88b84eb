# Whole messages, filters and hidden rows

## The problem

The keyword index was tuned to three words in short chunks. A help desk pastes whole messages, filters by status, time and person, and
updates tickets all day. In a million chunks of 1 KB a profile showed three causes.

1. A range over ISO times was 4,000 tags, each sought in 250 runs.
2. A message's stop words have 15 million postings, and MaxScore made a binary search for each candidate and word.
3. Any filter or hidden row had every posting of every word counted against the table of live rows. An updated tenant always has hidden rows.

## What it gave

`experiments/benchmarks/keywords.py`, in process, with a million chunks. Times are CPU in ms, as the range of three runs, with old and new side by side on a crowded machine.
The old index got only five searches of each kind a run. The new one also has index frames and the new vector scan, which changes no keyword search.

| | Before | After | Mostly from |
| --- | --- | --- | --- |
| Three words | 1.0 to 1.4 | 0.51 to 0.56 | columns, buckets, larger runs |
| with a status; a range of times; a subject | 3.0 to 4.4; 119 to 150; 1.9 to 3.0 | 0.8 to 1.0; 0.54 to 0.62; 0.35 to 0.44 | filters |
| A message | 29 to 37 | 4.4 to 4.7 | columns |
| with a status; a range of times; a subject | 64 to 84; 185 to 233; 118 to 156 | 4.6 to 5.2; 1.6 to 1.7; 1.2 to 1.3 | filters |
| after 1,200 updates | 50 to 60 | 5.5 to 6.1 | hidden bits |
| Loading a chunk | 0.024 to 0.029 | 0.028 to 0.037 | |
| Updating one record | 0.10 to 0.14 | 0.18 to 0.22 | about a third of the rise is the frames' |
| Purging one person; 1,200 old versions | 8.5 to 14; 141 to 273 | 12 to 18; 179 to 283 | larger runs |
| Bytes a chunk, with its text | 1,917 | 1,798 | |

So small writes and small purges got dearer, which was not the aim. Through HTTP, one search at a time, the serving process took 0.62 to 0.76 ms for three words
and 0.38 to 0.48 with a range. A message took 4.9 to 6.6, with a subject 1.7 to 1.9, and during updates 7.4 to 10. The aims were 0.4, 1.2, 3, 0.6 and 3.5, so only the range met its aim.
A message reads about 12 MB by estimate, which is 0.4 ms of memory bandwidth. It waits for latency instead, in about 10,000 look-ups and as many short lists.
A vector with a filter now costs most: 9 to 12 ms with a status, and 5.5 to 8.8 with a range.

## Common words

| Way | Outcome |
| --- | --- |
| A byte of weight for each posting, and for every document if a word is in an eighth of them | A spike took 2.1 to 2.5 ms a million chunks on runs of 65,536. Not taken: a weight depends on the mean length, which then becomes a setting, or differs between runs and so between replicas |
| A bit of presence, with the counts packed behind it | Not built. By estimate, presence alone bounds a score so loosely that a tenth of the rows stay candidates |
| **Two bits of count, and ordinary postings only for counts over 2** | Scores are exactly what they were. A column saves room from a sixteenth of the documents, so the rule is simply to take the smaller form |

A search adds up the words that have postings. If the columns could still lift over a 64th of the run to the floor, it estimates them for all
documents: each bound is rounded up to a few bits, one masked instruction adds it for 64 documents, and the document's length enters once at the end.
That left 474 candidates of 250,000 rows for a message.

Giving columns to words in a 32nd of the documents took about 15% off a message in 400,000 chunks, for 11 bytes a chunk. In 12,000 chunks it added about 30%,
as a test of the counted work showed. So only parts of 100,000 rows do it. Unrolling the additions, fetching lists a few ahead, and a branchless search of a bucket gained nothing.

Three guesses were wrong.

- Those few candidates still took a quarter of the time, in binary searches of the stop words' postings, each a chain of cache misses. A first round
  now takes every such count as the highest, and only the survivors are sought, from an interpolated place: 1,520 to 1,270 µs.
- Prefetching the dictionaries of a message's 75 words changed nothing in the profile, and neither did prefetching exactly the right lines. Plain loads with no branch between
  them did overlap: 1,430 to 1,140 µs. The processor seems to drop most of a long burst of prefetches.
- The first timings looked good and were of wrong answers, since columns were read four bytes off. The test against plain BM25 should have come first.

## The size of a run

Larger runs save look-ups, which are most of what a message with a subject filter costs. But a purge rewrites a whole run. Blanking postings in place
is no way out, since the holes would spell out the erased chunk's words. So a run is full at half a million postings' worth, and at most twice
that, which is the bound that runs had before.

One loop for merges and purges made a person's purge cost 11.7 ms against 4.3, for its branches at every term. A purge now copies all terms
between two columns as one stretch, which gave 8.2 against 4.8.

## Hidden rows

| Way | Why, or why not |
| --- | --- |
| Each search finds a run's hidden documents in the table of live rows | It reads 8 bytes for every chunk of the tenant. It is kept for searches of a fixed copy of that table, as during a move |
| Each reader remembers them | State in readers, and every update voids it |
| **Each run has a bit for each hidden document** | The writer needs each row's run and place, 4 bytes a chunk. The same bits tell a purge which runs to rewrite, and let a merge drop old versions |

Since merges now drop hidden rows, a search that fixes the live rows at one moment fixes the list of runs with them. Otherwise an updated record could be in neither version.

## Ranges

A column of 32-bit values serves only numbers that fit, and neither lists nor text. Ordered keys inside the dictionary of hashes would collide
about once in 250,000 searches, by estimate, and filters must be exact. So each run keeps its distinct values in order, with their documents behind them.
A range is two binary searches and one stretch of documents. Equality stays a tag, because a common tag is a column, which costs nothing to mark.

Each run's filter becomes a bitmap inside the kernel. A run that nothing passes is skipped, and one that few pass is scored by seeking those. So a subject needs no path of its own.

## Languages

Stemming happens where text is split, so stored frames hold stems, and their parser number covers the language and the stemmer's version. PyStemmer's cache is off, as no erasure would reach it.
Dropping accents before stemming would break rules such as French `-ée`, and dropping them after would part `sécurité` from `securite`. So a word is stemmed, folded and stemmed again,
which stems some words too far. English has no accents in its rules, and gets one pass. On Cranfield's 1,400 abstracts and 225 questions, nDCG@10 is 0.3308 before and after the
change of the index, and 0.361 with `english`.

## An artifact's `meta`

A rebuild keeps it, so it could carry an erased person through the purge. It is judged as the id is, and each of its texts also as a subject id. That is why it may have only 4 KiB.

## Not built

- Fetching only the winners' text across nodes. After a round of counts, a keyword search sends only `k` hits from each node, but a hybrid one still sends its `candidates`.
- Postings on disk. They would need sealing, a purge of files, and a cache with a custodian.
