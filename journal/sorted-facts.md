# Facts are sorted by person, stored as columns, and listed in an index

## The problem

[Facts](facts.md) lay in sheets in the order in which they came, at 82 bytes each. That is 41 GB for 500 million records. A person lay in about twelve sheets, so a burst rewrote
nearly all of them, and in a cell of 32 million chunks that took a third of the stores' time in the purge. The binder listed every sheet and carbon, and would have reached 400 KB.

The least is a record's key of 16 bytes, its share of its person's digest, and one object to rewrite for each erased person.

## The design

| Question | Choice | What was rejected |
| --- | --- | --- |
| A sheet's form | Columns. Keys as they are, a person's digest once for each stretch, and the rest transposed and compressed | Compressing all of it would spend its time on random keys. |
| Two copies | Only in a folder | A bucket has its own redundancy. |
| Sorting | A pass merges up to 262,144 facts into one run, once the rest are an eighth of all | A first try sorted the whole shard in memory, as Python objects. A shard has four million facts at the target. Several runs would put a person in each. |
| Which sheets are sorted? | Those whose spans do not overlap | A mark in the binder would be one more thing to keep true. A primary reads every sheet once anyway. |
| A record of several people | It goes under the rarest among the facts written with it | The first subject may be the agent, whose tickets are of thousands of customers. |
| The list of sheets | Beyond 256 entries, one index object, which is written again when it loses any | A tree of them would save a purge 250 KB at the target, and cost a level of reads and its rules. |

## What it gains

`benchmarks/recovery_records.py --records 300000`: one shard on three nodes, a folder as the bundle, twelve records a person. Old and new ran in turn on four cores that other work kept busy,
so the bytes count, and the seconds hardly. The new runs also have [entries](fact-entries.md), and other changes to the purge.

| Three runs each | Before | Now |
| --- | --- | --- |
| Bytes a record | 82; 82; 82 | 36; 38; 35 |
| The binder, bytes | 45,938; 27,158; 28,960 | 1,984; 3,554; 940 |
| One erasure rewrites, MB | 2.03; 1.28; 0.68 | 0.10; 0.10; 0.10 |
| Fifty rewrite, MB | 24.1; 23.7; 24.3 | 3.7; 4.7; 2.9 |
| Those are so many objects | 64; 63; 64 | 50; 59; 43 |
| The stores' CPU-s for the fifty | 5.8; 7.6; 9.4 | 4.9; 5.6; 4.0 |
| For the one, which is the first after the load | 3.9; 5.2; 5.5 | 4.7; 5.8; 4.2 |
| For the load | 66; 63; 77 | 60; 75; 76 |

Each gain is of one change: the bytes a record come from the columns, the bytes that are rewritten from the sorting and the smaller sheets, and the binder's size at the target from the index.
A bucket holds one copy, which would be 18 or 19 bytes a record against the least of 17.3, or 9.5 GB at the target. By its limits, a binder stays under 64 KB at any size. Neither was measured at that size.

At this size, the sheets are a small part of an erasure's CPU. One erasure costs about as much as fifty, before and after.

## What it costs

- By calculation, each fact is written up to about nine times as its shard grows to two million, and about twelve times by four million.
- A pass holds 20 MB, and a purge waits for one that is under way. The pass then runs at the purge's priority.
- Facts from between different snapshots go at different times, and so are sorted apart. A person lies in one sheet for each such interval in which she has written.
