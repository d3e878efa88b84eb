# `meta` in the hit, one hit a record, and rows from disk

Times are CPU for the index alone, from `experiments/benchmarks/index_pages.py`, with ten chunks a record. They are single runs on a busy machine.

## `meta`

It was a second read through the store, which cost 2 to 3 ms at k = 40 and needed retries when a record changed in between.

A record's `meta` now follows its last hit in memory, after a tab. The purge, its verification, eviction and tidying already treat a hit as
bytes of a known length, so none of them changed. The last row's `next`, which named only itself, now says how far back the item begins on
disk, where its first block holds the `meta`. No stored format changed.

| Considered | Why not |
| --- | --- |
| In every chunk's hit | 64 KB times 4,096 chunks |
| In a table of its own, always in memory | It needs a purge and a verification of its own, and raises the least memory |
| Found on disk from the first chunk's locator | The first block holds no chunk once `meta` and a vector pass 2 KB |

At k = 40 it added between -65 and 30 µs in four runs in memory, which is the noise, and up to 370 µs from the page cache. A result
with `meta` is now cached like any other, so it may hide a write for half a second. The second read used to prevent that.

## `collapse`

Searching deeper and dropping repeats fails for a record with 4,096 near chunks. So the kernel's heap keeps one row of each item, and
the scan's threshold is the k-th best item's estimate.

| Times a plain search | k = 10 | k = 40 |
| --- | --- | --- |
| Reference, 200,000 x 384 | 1.3 | 1.2 |
| Help desk, a million x 768 | 0.9 to 1.0 | 1.1 to 1.3 |
| Either, 200,000 on disk | 1.5 to 1.7 | 1.8 to 2.3 |

The first version scanned five times the rows at k = 40. Its test for whether a round still brought winners compared rows with k, which counts items.

A hybrid search fuses the ranks of records. Fusing chunks first would leave a hundred candidates with as few as one record.

## Rows from disk

A search read, opened, scored and rendered its rows one at a time, on the event loop, and waited there for a cold disk. It now reads in about two rounds,
scores each in one call, and renders only the page. A hybrid search no longer reads the hundred keyword matches that it only ranks. Reads use
`RWF_NOWAIT`, which starts them all. If one misses, the search goes on in the thread for long searches.

| 200,000 rows, µs | In memory | Page cache, before; after | Cold, before; after | Cold latency, before; after |
| --- | --- | --- | --- | --- |
| Reference, 384 | 58 | 689; 688 | 3,083; 1,725 | 6,762; 1,829 |
| Help desk, 768, with its axis too | 109 | 3,181; 453 | 17,214; 1,316 | 34,199; 1,626 |

**Rounds gained nothing from the page cache,** against the guess. A row still costs about 12 µs, spread over a dozen Python steps, of which the read is 1.8 and
the cipher 1.1. So 41 rows cannot take less than 120 µs, and the aim of 150 needs fewer rows or a loop in C with its own cipher.

## A budget, not steps

Scans and rescoring now count against the same budget as postings, of about four milliseconds. A search that passes it starts again in the thread, and that much work is lost.
Steps that hold no pin in between were not built, since a record that is replaced between two could be seen twice or not at all.

## Not done

- A patch of `meta` still adds the record's rows anew, with their codes. Its tags lie in immutable runs, so it needs new documents, and a search of an earlier moment needs the old rows whole.
- The kernel is still the first one, extended, and has about 2,000 lines for a limit of 1,600. [A shorter one](not-landed/native-loops.md) was not brought over.
- Adding one record alone takes 91 to 93 µs, where it took 42 to 58 before index frames and the new runs. The cost is spread evenly over the Python of
  framing and batching. Two trims gave a tenth.
- With nothing cached, 500,000 rows of 384 dimensions hold 267 bytes a chunk (`benchmarks/index_growth.py`), for an aim of 200.
