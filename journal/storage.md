# Storage: overwrite in place

Figures are CPU time from `benchmarks/storage.py` and `experiments/storage_blocks.py`, on a 32-core virtual machine that
other work kept busy. Repeats varied by up to 2x. A record is 4 chunks of 120 bytes of text.

## The problem

A burst of erasures is scattered: a tenth of a tenant's records touches every file. An engine that purges by rewriting
files would rewrite the whole tenant. So frames are overwritten where they lie, and a file is compacted only once it is
more than half dead. Shredding 13,000 of 130,000 records took 320 to 430 ms, and wrote 1.14 bytes for each byte of text
and vector at 64 dimensions, 1.06 at 384. No rewriting engine was built to compare with.

## A table of slots in front of the frames

Verification has to look at every head after each purge. With heads between the frames, that means reading the whole
slice: 220 MB at 64 dimensions and 920 MB at 384. A second file for heads would double the fsyncs. A fixed table at the
front of the same file costs neither, and is 8 MB for the same slice. A bad slot hides no other, and a slot never
crosses a sector.

Each slot's CRC-32 starts from the CRC's own residue, so one `zlib.crc32` call checks a whole table.

A shallow look at 130,000 records and 2,730 summaries took 130 to 270 ms. Most of that is opening each summary and
decoding its sources. A deep look took 2.2 to 5.0 s. The event loop's longest stall in either was 1.1 to 3.6 ms. The first
version stalled it for over 60 ms in each process's first inspection; that went away when a call to `numpy.unique` and
a tuple for each frame were taken out.

## Telling a crash from damage

Damage makes a replica fetch from a peer, so a power loss must not look like it.

- After each fsync the header is given the number of synced slots, without another fsync. A bad item below that count is
  damage. A lost count is only too low.
- A shred takes up to four durable steps: sync the successors, shred the slots of replaced frames, shred the slots of
  dropped frames, zero the frames. With the two middle steps swapped, a power loss brings back version 1 of a record whose
  version 2 was being dropped.
- After `kill -9`, a file can be readable and not durable, so everything loaded counts as unsynced.
- The header names its key. Otherwise a wrong key would look like total damage, and the repair would shred the slice.

Eight bugs were planted in these rules, one at a time, and the tests caught each. A long run of the state machine found a
real one: a full disk left one byte of a new header, the process died before removing the file, and the next start called
it damage.

## How much to seal at once

Microseconds, best of 7:

| Block | 64 dimensions: put | read a chunk | read a record | 384: put | read a chunk | read a record |
| --- | --- | --- | --- | --- | --- | --- |
| one chunk | 18.5 | 5.0 | 13.6 | 24.8 | 5.0 | 17.5 |
| **2 KiB** | 6.8 | 5.5 | 6.5 | 21.1 | 5.3 | 16.1 |
| 4 KiB | 6.9 | 5.8 | 6.5 | 16.5 | 6.5 | 12.1 |
| the record | 7.1 | 6.2 | 6.1 | 10.0 | 7.1 | 7.9 |

Searches read far more chunks than writes put, so the size that keeps a chunk cheap won. It doubles the cost of putting
and rereading a record at 384 dimensions.

## What was missed

The aim for reading a chunk was 2 to 3 us. It takes 5.1 us at best, and 8 on a busy machine: `pread` is 1.7, AES-GCM 1.1,
decoding 0.7, and the rest is the interpreter. Inlining everything gave 4.6, and a memory map on top of that 3.5. The map was
not taken, because a bad sector or a truncated file would then kill a serving process with SIGBUS.

`get` takes 9 to 16 us at 64 dimensions, so 20,000 summaries of 200 records would cost at least 36 s of reading. `get_body`
skips the slot and the head, and takes about two thirds of that.

## Slots showed who had which record

Slots held a record's digest beside its subjects' in plain, and the audit key lies beside the data folder. So a revoked
disk confirmed a guessed address and ticket. A slot has no room for a nonce or a tag, and a table must open in one call.

| Option | Why, or why not |
| --- | --- |
| A key stream by segment and slot | An old disk, or an append that is taken back, uses a place twice, and the XOR of two digests confirms a guess |
| AES on each digest alone | One person's records would be seen to belong together |
| **AES on the key, and on the key XOR the subject** | Digests are already uniform, so only equal keys show |

The checksum is of the sealed bytes: 32 bits of the plain ones would confirm a guess too. Sealing takes a slot from 0.5 to
1.7 µs, opening one takes 0.9 µs, and a table of 8,192 takes 0.4 ms.

A flag in each slot, and not the header, says whether it is sealed. A bad header therefore still loses nothing, and
the migration is one write in place, with no copy and no state of its own.

A stub names the erased person because the snapshots learn her records from it. Each replica drops that once the erasure is
complete. The reply to a repeated erasure had read `found` from those stubs, and now asks the ledger. The control log
still pairs some records with their subjects, and cannot be sealed under a key that is dealt through it.
