# A start takes columns, and a copy keeps its sender's lists

All figures are CPU time on a virtual machine of 32 cores whose load average was 25 to 60, where the same code varied by a
third. A record is 4 chunks. *Narrow* is 8 dimensions with the least text. No node with a machine's full share was run
after the change, so those figures are extrapolated.

## The problem

A node with 100 million narrow chunks in 3,333 tenants took about 350 CPU-seconds to come back from a kill, and should
serve within 60 s on four slower cores. [Index frames](index-frames.md) spared it the content, but it still made several
objects of each record, and its profile was flat. A copy cost 12 µs a chunk, and a third of the receiver's time went to
training lists that the sender had already.

The roofline of a start is to read 82 bytes a chunk of slots and frames, and to fill 95 of fresh memory. Here the kernel
alone takes about 0.2 µs a chunk for those, most of it to clear pages.

## Results

`python benchmarks/start.py FOLDER copy`, old and new alternately, in µs a chunk:

| | Start, before | Now | Copy, before | Now |
| --- | --- | --- | --- | --- |
| 3 million narrow chunks, one tenant | 2.36, 2.03, 1.94 | 0.79, 0.61, 0.72 | 6.5, 6.0, 5.7 | 1.9, 1.7, 1.7 |
| The same in 300 Zipf tenants, with summaries | 3.14, 3.05, 3.16 | 1.94, 1.53, 1.51 | 7.4, 6.7, 7.4 | 2.3, 2.4, 2.5 |
| 500,000 of 384 dimensions and 16 words | 3.12, 3.74, 2.54 | 2.18, 2.54, 2.39 | 24, 27, 25 | 11.2, 10.9, 11.5 |

These runs had our own GHASH, which was [then taken out](#many-boxes-in-one-call).
A copy has both sides and no network. Afterwards the old receiver read its content again, and the new one calibrates its
lists in the background. That is 0.9 against 0.4 µs in the first row, 0.8 against 1.1 in the second, and about 3.6 for both
in the third. The mean score of a search's hits was the same to three digits.

**A real node gained less.** With 6 million narrow chunks in 600 tenants and three stores, it was ready 7.4 to 7.8 s after a
kill, for 10.4. Its stores had then used 16 to 17 CPU-s, for 25. Tenants are a third of their real size there, and a fifth of
that time was not loading: stores that had finished were checking content, and reading the bundle's sheets as primaries.
With the files dropped from the cache it took 7.6 s, for 9.6; the host's own cache may have served that. A copy of it to a
second node took 14 s and 36 CPU-s, that node's start included. The old code was not timed there.

## What each change gave

These are single runs on the first row, unless they say otherwise.

| Change | Gain |
| --- | --- |
| Frames split into columns in C; the door asks the tombstones' filter about a column; digests entered and codes scattered in C; no hole read; no sync of a file that the manifest has whole. They were not timed apart | A start from 2.04 to 0.91 |
| Parcels carry list numbers and the search rule, with the above | A copy from 5.9 to 2.45 |
| One call of the cipher for many boxes, and parcels of 16,384 chunks | Opening fell from 25% of a start to 10%, and a copy from 2.45 to 1.95 |
| A census from the raw slots, and runs that need no merge | Lost in the noise. They took 6% and 4% of the profile |
| A kill in a purge costs only a segment's unsynced end | At most 32 records are parsed in the test, where one such segment made it 521 |
| A comparison finds a bucket's rows with no look-up for each row | One pass over 4 million records from 1.1 s to 0.7. Catching up makes four |
| Unused slots are holes | Up to 512 KiB for each file that is not full. It was not measured on a full node, where they were 15 bytes a chunk |

## The files did not change

The plan was to store frames as fixed-width columns. Then a purge would zero six ranges in six pages for each record, an
append would write as many, and the verifier would need a new rule. But the cost was never MessagePack: C splits a frame's 13
fields in 2% of a start. It was an object and a call of the cipher for each record. So frames stay as they were, and become
columns in memory (`storage/frame_columns.py`). Fixed fields would have saved about 4 bytes a chunk.

The verifier still opens each frame with the library and decodes it with msgspec, so it shares none of the new C.

## Many boxes in one call

The library needs 0.4 µs to open 170 bytes, and twice that with the slices around it. So a loop in C laid out the counter
blocks of many boxes, the library encrypted them in one call, and C did the XOR and GHASH. The bytes were plain AES-GCM.
**It lost,** and is [own_ghash.patch](../experiments/own_ghash.patch). Timed by itself, alternately, on one core of a machine
whose load was about 100, in µs of CPU a chunk:

| | Own GHASH | The library alone | Saved, by the sums |
| --- | --- | --- | --- |
| Start, 1 million narrow chunks, one tenant | 0.54, 0.65, 0.66 | 0.79, 0.79, 0.76 | 21% |
| The same in 40 Zipf tenants, with summaries | 2.26, 2.93, 2.87 | 2.67, 3.26, 3.11 | 11% |
| Start, 250,000 of 384 dimensions | 2.52, 1.74, 2.23 | 1.88, 3.25, 2.98 | 20%, within the noise |
| Copy, narrow | 1.73, 1.81, 1.38 | 3.07, 2.75, 2.98 | 44% |
| Copy, 384 dimensions | 10.7, 13.8, 12.2 | 14.4, 13.7, 14.0 | 13% |

A real node is like the second row, and a tenth of its start does not pay for a cipher mode of our own. The narrow copy is
the real price. A review by a model found no wrong byte: tags were compared in constant time, and a bad box was zeroed before
Python saw it. But the hash key and a box's last block stayed on the stack, C trusted the ranges of the messages that it sealed, ARM
took another path, and the simulation's search for sealed words never saw what that loop had sealed.

| Not built | Why |
| --- | --- |
| One box for many frames | A purge would have to seal the rest again, and the verifier could no longer demand zeros |
| A checksum in place of the tag | A changed frame must never open |
| GHASH by tables, for every processor | Its addresses depend on the key |
| An image of the index | Any erasure voids it, so it cannot serve after a kill |

## No sync of unchanged files

A segment that has no junk, and whose slots are all in the manifest, was synced before they were noted. A killed process
may still have left zeros or a shredded stub there unsynced. The first idea was to sync such files only before a key is
dropped. But then a `shred` could return while old bytes were still on the disk. So the first `shred` syncs them, in its first round,
where no write waits for it. The random test of crashes now runs with a manifest too.

## A kill in a burst

A purge writes stubs in many segments, appends to one, and shreds later. Any of that used to send the whole segment through
the recovery that parses each item, at 15 times the cost. The survey now lists half-shredded slots and bytes as junk, by
the recovery's own rule, and leaves it only what follows the synced slots. Damage still sends the whole segment there.

## A copy

Whole files would need the same re-sealing, and would carry dead bytes and erased people to the receiver's door. A parcel
of narrow records is now a segment's living records, and is as cheap.

A start can lay lists out in advance since nothing else happens meanwhile. A copy is written to and purged, so its rows
arrive loose as before, and only the *choice* of each list is the sender's (`index/given_lists.py`). No centroid is sent.
Rows that did not choose a list by its centroid could leave that centroid stale, as when a topic comes last. So a list is
averaged again whenever it has grown by half. Rows whose numbers the sender has yet to write are assigned as usual.

## What stands in the way

With our own GHASH, and so a tenth more now, a full narrow node should take about 150 CPU-s here: 75 for records, 45 for its 139,000 summaries, and 25 for its tenants
and files. That meets 60 s on four such cores, but not on cores half as fast, and 20 s on eight only just.

- **Records.** No function has more than 7% but the kernel's clearing of pages, with 16 to 19%. numpy has 22% and Python 16%.
- **Summaries** are parsed at each start, for 300 µs each. Two fifths of that sought addresses and numbers, and a cheap test has since
  taken a third of those away. Frames for them would double what each rebuild writes and shreds.
- **Wide copies** wait for memory: writing takes 18%, the cipher 22% and the message's two copies 21%.
- **Each part is calibrated again** once it serves, for 11 ms a small tenant. That work is not paced.
- Frames for narrow records from 48 items on, in place of 200, would spare about 2% of a real node's start. Four tests of
  damaged replicas then had two files where they need one, so it was taken out.

## One key a record was not built

A row has 32 bytes, of which the key is 16. `place` is changed while searches read it, so a row must stay a multiple of 8.

| Design | Saves, with 4 chunks a record | Price |
| --- | --- | --- |
| Rows of 16, and arrays of keys and of `next` | 8 bytes of 95 to 129 | Each rescored row needs its key for ties, which is one more dependent miss. A record of one chunk grows by 4 |
| An item's rows side by side, after a cell with its key | 11 | An allocator by size, and a part holds 13 million rows, so a full shard has two |
| Rows of 24, and the key's second half in the writer's hash table | 5 | Readers and the inspection need whole keys, and would have to probe it |

Each would make a search or a verification dearer, and none was timed. A node with 100 million narrow chunks took 13.5 to 14 GB.
