# An undo log gives a search its snapshot

## The problem

A search that overlapped a replacement began again on a copy of one byte for every row of its tenant, and one with words then
looked every document up in that copy. With 100 million chunks on a node and 130 updates a second, a search by vector took 354 ms
in place of 1. The longer it took, the surer it was to overlap the next update.

## Options

| Option | Verdict |
| --- | --- |
| Check afterwards only the rows near the query | Built as a trial, and 354 ms became 0.9. But BM25's statistics and a filter depend on rows anywhere, so those searches still copied |
| The times of birth and death in each row | Not built. It takes 8 bytes a row, and counting a word's holders would read them for every posting |
| A copy that each reader keeps up to date | Not built. It takes a byte a row for each reader |
| An undo log of words | Chosen. One mechanism covers the rows' bytes, the runs' bits and the totals |

The writer appends a word's place and old value to the slice's ring before it changes the word, and commits when it announces. A snapshot is the
position of the last commit, with each part's root. A reader loads a word, and only if the log has moved on does it look the word up among the undos.
So it waits for no writer, even one that is paused in a replacement.

The ring has an undo for every 32 to 64 rows. A search that it overruns is made on a copy as before, which is then at most 64 bytes for each word that was changed meanwhile.
That also happens to the searches under way when the ring doubles. An undo holds no content.

A search first tries the rows as they are, since that is cheapest. One with words or a filter begins on a snapshot if its tenant has hidden rows, or it would
mostly be made twice. Searches during a move of records still copy, since they leave a range of keys out.

## Numbers

The index alone, with 2 million chunks of 12 dimensions, and an update in every call of the kernel. CPU in µs a search, as the range of three runs of 100.
Old and new ran at once on two cores of a crowded machine (a load of about 60 on 32 cores). Nothing was measured at 100 million.

| Search | Old, with no update | Old, beside updates | New, beside updates |
| --- | --- | --- | --- |
| Vector | 68-83 | 1,066-1,832 | 253-281 |
| Vector and a subject | 101-103 | 1,694-1,827 | 197-210 |
| Vector and `meta` that a twentieth have | 1,036-1,078 | 4,205-4,316 | 1,442-1,905 |
| A rare word | 29-34 | 5,166-6,006 | 80-124 |
| A word of 2,000 chunks | 302-323 | 6,048-6,349 | 319-494 |
| That and a word of all chunks | 484-507 | 5,645-6,918 | 483-739 |
| Hybrid | 458-482 | 4,203-6,970 | 484-824 |

Timed alternately in one process, at a million chunks, a snapshot adds 27 to 42 µs to a search. Memory rose by 0.24 bytes a row, and a slice takes 576 bytes more at least.
No change in the cost of an update could be told from the noise.

## What was easy to get wrong

- An undo of an open run's word has zeros for the documents that were appended later, which would count them as live. An open run is small, so its rows are asked instead.
- After a merge on a thread, the rows hidden meanwhile are marked in the new run. That is not logged, or a snapshot would take them back.
- After any update, counting a word's holders read a bit for every document, even in runs that lack the word. Those runs are now skipped.
