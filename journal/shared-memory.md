# One index in shared memory, read with no lock

## The problem

A hot tenant must be able to use every core of a node, and a hop between processes costs about as much as the search. So
store processes write the index and all serving processes read it in place. But a purge has to zero memory that a reader
may be in, and that reader may be stopped or killed at any instruction.

## The options

These were reasoned about, and only the last was built.

| way | why not |
| --- | --- |
| a lock | a stopped holder stops everyone |
| a sequence lock | a paused writer stalls readers, and steady writes starve a long search |
| epochs | a stopped reader holds up the purge, and so the certificate, for ever |
| **epochs that can be revoked** | chosen |

A reader pins the slice with the current epoch. The writer only appends, or switches one word to a new block, and wipes the
old block once older pins have gone. A purge waits 200 ms for them, then clears them. The reader checks its pin between
loading any offset and using it, so it stays in bounds on wiped memory and starts again. Waiting is thus only politeness.
The test stops and kills readers, with the wait cut to 1 ms, and checks every answer. It also passes under the address and
undefined-behaviour sanitisers, which see the private buffers but not the inside of the arena.

## The allocator

General allocators leave freed bytes in place and keep pointers that only one process can follow. Ours is 200 lines:
offsets, size classes, and blocks zeroed when freed. After a slice of 2.4 million chunks is closed, 3 MB of the arena remain.

Shared memory gets no huge pages by default, and a search touches a few lines in each of many pages. The writer asks for
them with `MADV_COLLAPSE` as its heap grows. A new reader's first 30,000 searches then cost at most 6 us more each than later
ones. The gain over small pages was not measured apart.

## What went wrong on the way

- Growing a large row table inside `add` held the event loop for 173 ms, nearly all of it the first touch of fresh pages. The
  table is now fetched ahead on a thread, and the worst add of 1,000 chunks is 16 ms (median 4 ms). Steps of a purge or an
  inspection stay at about 2 ms. Closing that slice has one step of 28 ms.
- A reader that loaded the epoch, was descheduled and only then stored its pin could keep retired blocks unwiped after a
  purge had returned. Found by reading, not by a test. Such a reader has seen nothing yet, so after a revocation the writer
  ignores pins from before it.

## In Python

The second engine ([vector-index.md](vector-index.md)) keeps revocation, and drops the epochs. A reader's pin is a count that is
odd while it is held. A writer notes the pins that are held once it has switched a word, and wipes when each has changed. It
revokes by compare-and-swap, and the reader leaves by the same swap, so exactly one wins. There is no shared epoch to load
first, so the race above cannot happen. The only atomic operation in C is that swap.

- A batch has one pin, for any tenant. If it is revoked, each search is made again under a pin for its own tenant, so that other
  tenants' purges cannot starve a long one.
- Readers keep the directory's entries in a dictionary, and drop them all when a count of closed slices and new parts changes.
- The allocator is best fit over a sorted list, some 4 to 6 us a call. That is too dear for each row, so hits and fine vectors lie
  end to end in pages. The purge zeroes them in place, and the inspection checks that every byte of a page that no row owns is zero.
  The price is that holes are not used again until a third of the pages is empty, when the survivors are moved.
- A large table of rows reserves eight times its size in the sparse file, so numpy sees one flat array. It is copied on the event loop each time
  that it outgrows that, which was not timed at the largest sizes.
- The first touch of a huge page took 8 ms on this virtual machine, and is a fifth of what an add costs.

The sanitisers now run in the test suite, on the test that stops, kills and revokes readers.
