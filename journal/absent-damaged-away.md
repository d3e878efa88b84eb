# Absent, damaged or away

**Problem.** A store's answer has three meanings. Absent and damaged have lasting effects: a restore goes on without the file, and a
snapshot fails. Away only makes the caller wait. 0.4.0 took a proxy's own page for the first two, and a bad block for the third.

**Rule.** Each kind of store decides in one place, and nothing lasting follows from one failed read.

## A bucket (`bundle/stores/s3_calls.py`)

| Answer | Meaning |
| --- | --- |
| 404 with `NoSuchKey` | Absent. A HEAD has no body, so a GET confirms it. |
| Any other 404, or a success with no `ETag` | Away. |
| HTML, with an `ETag` that is no hash | Away. A web server's static page has an `ETag`, so asking for one was not enough. |
| Only one of those two oddities | The bucket must first say `NoSuchKey` of a name that is never written, and the call is repeated. A server that guesses types may call random bytes HTML, so HTML alone cannot be refused. |
| A listing, or a list of versions, that is not S3's document | Away. |

obstore parses any page as an empty listing, and shows no header. Confirming only empty listings would miss a page in the place of a later
one, so listings are now our own signed calls. On loopback MinIO and a busy machine (medians of 9), 3,000 names took 38 ms of CPU against 23, an empty
listing 1.6 against 0.8, and the time of an absent object 1.5 against 0.6. Each page takes a connection of its own.

An object that keeps giving 5xx stays an outage. S3 throttles by prefix, and has incidents that strike some keys for an hour, so a readable
neighbour proves nothing. `efface snapshot move --abandon` passes over such a file.

## A folder (`bundle/stores/folder_reads.py`)

Mapping EIO to damage would destroy sound snapshots in any outage of a network file system. So the read must fail 30 times over 15 s, and
each time another file of the place must be read past the page cache. Then the bad blocks read as `0xff`, and the formats' checksums do the rest: no
caller changed. Zeros were the first thought, but they mean "erased" or "never written" in several formats. Raising `Damaged` would have lost a file's sound
blocks and second copies, and left no tag by which to replace it.

The count is the process's, so callers with short timeouts add up. The tail gets 1.5 s, since it may be written over only within 10 s of the last look.

**Left.** Storage of which only some files are away for over 15 s passes for damage. Both copies of an object under 2 KB lie in one block, so a bad block takes both.

## A node's own disk (`base/bad_blocks.py`)

Its files can be had again from the other nodes, so eight failures in 0.4 s do, each beside a synced write. A read of a neighbour would drop SQLite's locks.
