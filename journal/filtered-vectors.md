# Filtered vectors, and larger runs

Times are CPU on a crowded machine, whose speed moved by up to 1.4 times within minutes. Trust the counts first. The tenant has a million
chunks of the help-desk workload at 384 dimensions, unless the text says otherwise.

## Filtered vectors

**The problem.** A status that keeps a tenth of the rows made a vector search twenty times dearer. `perf` and the count of scanned rows showed three causes.

1. Any filter made a search see 1.5 times its usual rows *among those that pass*. That was 159,000 rows scanned for a recall of 1.000.
   The floor had been set for a filter that drops the query's own topic.
2. Each lane's row was looked up in a megabyte of marks, with a branch. That was 39 to 55% of the kernel's time.
3. Marking read eight bytes for each passing document, and then two scattered bytes.

**The choice.** Under a filter that ignores the topics, the ten nearest rows that pass are a random sample of the hundred nearest. So that search is
merely a deeper one, and gets a deep search's floor. It counts the rows that it meets and those that pass. If under 0.6 of the expected share pass, the
filter is against the query, and the old floor applies.

| Step, in process, with a status | µs | Rows scanned |
| --- | --- | --- |
| Before | 5,309 | 159,229 |
| The floor above, and marks as bits that are read without a branch. These two were not timed apart | 1,065 | 20,150 |
| Documents' rows apart from their ties, and the larger runs below | 918 | |
| 64 rows that follow each other are marked by two shifts, and the selection below | 597 | |

A range of times went from 3,202 to 320-430 µs. A hybrid search with a status went from 14,193 to 1,660-2,050. A filter that keeps nine tenths took 1,919 µs before the last step and 543 after.
That step gains less once purges have left holes between rows.

`experiments/benchmarks/filtered_recall.py`, on 130,000 rows of the reference data at 384 dimensions. Cells are recall@10 and rows scanned.

| The filter keeps | Before | After |
| --- | --- | --- |
| A random third | 0.996; 24,333 | 0.975; 3,816 |
| A random tenth | 0.998; 57,205 | 0.972; 5,460 |
| A random fortieth | 0.999; 43,440 | 0.979; 8,020 |
| One topic of ten | 0.994; 32,180 | 0.976; 18,829 |
| A tenth, half of it by topic | 0.999; 49,567 | 0.974; 6,836 |

**So the price is recall,** which is now that of a search with no filter. A first floor of 16 passing rows a hit gave 0.958 for the fortieth, which was too near
the promise, so it is 32. Real all-MiniLM-L6-v2 and e5-small-v2 vectors of up to 25,000 docstrings, with short queries, had at least 0.984. They gain little at that size,
since their rule scans most rows anyway.

| Not built | Why not |
| --- | --- |
| Ask the filter only about the best candidates | Readers would need each row's run and document, which change with every merge |
| Mark the rows that fail, if they are fewer | A row that is added during the search would pass unasked |

## Messages and three words

A message spent a third of its time looking 75 words up in 125 runs, twice. Parts of 400,000 rows or more now merge up to 32,000 documents, which left 31 runs.
Remembering the first look-ups would have saved only half, and nothing of the dictionaries' memory.

Three words on the reference data had become twice as dear, for a reason that was not known. Its chunks have equal lengths, so hundreds tie. The search for a floor that
"10 to 30 documents reach" then ran through all 30 bits of the score, with a pass over the whole run for each. Candidates are now copied to a compact list first, and their documents
break the ties. The selection also compares once and stores with one instruction.

| µs in process; every reply was the same to the byte | Before | Larger runs and the compact list | And the selection |
| --- | --- | --- | --- |
| Three words | 390-448 | 368 | 248 |
| A message | 4,319-4,574 | 2,759 | 2,345 |
| A message with a subject | 1,473 | 523 | |
| Three words on the reference workload, whose runs did not change | 35-51 | 25.5 | 25.5-26.7 |

Through HTTP, on one data folder, in the order new, old, new. Cells are ms of serving CPU, and span three measurements of the old and six of the new.

| | Before | After | Aim |
| --- | --- | --- | --- |
| Three words | 0.65-0.80 | 0.32-0.64 | 0.4 |
| with a range of times | 0.65-0.72 | 0.66-0.85 | 1.2 |
| A message | 4.5-5.2 | 2.8-3.1 | 3 |
| with a subject | 1.7-2.0 | 0.9-1.0 | 0.6 |
| after 600 updates | 6.1-6.5 | 3.0-3.5 | 3.5 |
| A vector (no change in process) | 0.28-0.44 | 0.40-0.55 | 0.6 |
| with a status | 4.6-6.6 | 1.0-1.3 | 0.7 |
| with a range of times | 9.6-10.0 | 0.8-1.5 | 0.7 |
| A message and its vector; with a status | 6.4-6.8; 38-43 | 4.0-4.5; 4.9-6.6 | 6 |

A lone request takes 0.3 to 0.5 ms of each figure outside the index, and the rest of the profile is flat.

**What it costs.** A purge rewrites whole runs, so one erased row in such a part rewrites up to four times as much. A burst reaches most runs either way. A start merges once more, in the background.

The budget that sends a search to the thread was said to be four milliseconds, and was 13 for messages, whose columns counted too little. It is now about seven for all kinds.

## Memory

A million reference chunks with nothing cached take 219 bytes each in the index, where they took 230. Larger runs gave 8, and keeping one byte of each tie gave 3. What is left is codes 104, postings 57, rows 35, dictionaries 15
and documents 6. Postings of 16 bits would save about 27, and need a look-up of each length. With the store's 44 bytes, even that misses the aim of 200: only postings on disk reach it. Neither was built.

## What gained nothing, or too little

| Tried | Outcome |
| --- | --- |
| Scoring in full within 2.0 deviations, not 2.4 | A fifth fewer rows, and so reads from disk, for 0.001 of recall on real vectors. But nearly equal vectors fell from 0.99 to 0.98, which a test forbids. Not taken |
| Fetching 64 or 256 lines ahead, not 128; loading rows earlier; rounds that grow by 1.5 or 2, not 3 | 28.4 to 29.5 µs on the reference workload, against 28.3. The kernels took turns every 60 searches, and two equal ones agreed to 0.01 |
| Fetching into the first-level cache; fetching without caching | 27.7 and 27.8 µs. In a serving process, 50.5 and 51.5 against 52.1 to 54.7. The first was taken |

A reference search reads about 330 KB, and one core reads scattered blocks at 13 to 17 GB/s. So the roofline is 19 to 25 µs, and only fewer bytes would gain much.

A search of rows in the page cache takes 530 µs, of which the interpreter has half, Linux an eighth and the cipher under a tenth. No line of it is hot but the read itself. It was left as it is.
So was the new axis that the purge of an anchor needs, since any axis that outlives its rows is a trace of them.
