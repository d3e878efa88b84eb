# A reading of the server against its invariants

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [review.md](../review.md) or rewrote there.

## A third reading, of the short cuts

Making the engine faster added ways to store, copy and return content: drafts and forwarded searches, relays, shipments,
parcels, index frames, stubs in place, the row cache, recounts, cited lineages, homes, opened inputs, spares and slow members.
Someone who wrote none of them read them for leaks, losses, wrong answers and unverified copies. No leak was found. Each of
these failed in a test before it was fixed.

| What was wrong | Why | The fix |
| --- | --- | --- |
| A restore lost an artifact that no erasure had reached | Its parent was posted again after the snapshot, and then erased. The archive takes every version of an artifact that is gone for good, and the saved version's lineage went with its content. Flattened lineages had not needed the parent | A row without its key keeps its lineage as an earlier one, and the door judges the children by it |
| A node signed with a record still among its builds' opened inputs, when the step that drops them was skipped | Nothing verified that cache | The replica's custodian counts the dead ones, and the step is in the custodians' suite |
| Builds never ended after a parent was merged from a holder that came back | An opened input counted as current unless its record had a later seqno than the whole cache. A merge keeps its early seqno, so each try read the old text and was refused for it. The test calls the merge itself | Each input has the seqno at which it was read |

The upgrade's sample had two levels of summaries and narrow vectors. A second one, made by e2178d0, has chains of eight with
and without recipes, children of a replaced parent, and 128 dimensions, on one shard and on three. It needed no fix.

Two throw-away checks against a model found nothing more:

- Real clusters without encryption, with records of 1 to 40 chunks, went through updates, erasures, a crash of all nodes and
  a copy to an emptied one. Searches, subjects, filters and phrases were compared on each node, and the files were searched for
  erased text. One of 6,000 records at 384 dimensions was also spread and restored. One of 80,000 at 128 had 120 MB for its index.
- Simulated clusters took random graphs of artifacts that were posted again and again, between erasures, snapshots, power
  cuts and spreading, and were then restored. Exactly those with no erased ancestor had to be shown.

## A fourth reading, of the search

Another reader took the C, the index's reading side, the queue of searches, the client's hedging and routing, the order of
repairs and the changes to etcd. No leak or memory error was found. Each of these failed in a test before it was fixed.

| What was wrong | Why | The fix |
| --- | --- | --- |
| A lost shard kept other large shards from being repaired, and so their erasures from their certificates | A node takes one large copy for each store process. A lost shard's copy took that turn, and could never begin | A lost shard takes no turn |
| With rows on disk, 100 hits of 384 dimensions had a recall of 0.77. e2178d0 had 0.92 | Only `max(k, candidates)` estimates were kept, so at `k` = `candidates` the codes alone chose the hits | Four estimates a hit are kept, up to 2,000. On 20,000 rows recall is then 0.99, as in memory, and 0.96 for 1,000 hits (was 0.79). The default search keeps 100 as before. The further reads were not timed |
| A search in steps never ended while runs merged between its steps | A step's counts were dropped if any of its runs had merged, and made again first. With many shards every step has a small run | After three such losses it keeps its counts, and adds only those of runs that it knew then. Words then seem a little rarer than they are |
| A search in steps returned a record's new text with its old text's score, though it had none of the words | A purged row is the first to be used again, so a record can get its own back, and only the key was compared | The locator is compared |
| A search that had left its batch went on after its caller had gone, on every node that had been asked | Nothing told the queue. So nothing bounded how long a scatter's shares or a forwarded call's replies were held after a receipt | A client that goes cancels its search. Another node's part is dropped after the 2 s for which that node waits |

Those shares and replies still have no custodian. They belong to a search that arrived before the erasure was acknowledged,
which may return them, and the manual now says so. A node sets no deadline of its own
for a client that keeps waiting. Making receipts wait for such searches would let a search stall an erasure.

A throw-away check against a model found the fall in recall and nothing else. It mixed writes, hides, purges, evictions and
training, at 1 to 384 dimensions and from 1 MB of memory, and compared filtered and plain searches by batch, in steps and
merged. It ran under the address and undefined-behaviour sanitizers too, but in one thread.
