# Full cells, on one machine and on several

## The questions for separate machines

One machine cannot answer these. Its three nodes share a page cache that holds all their files, their links are loopback, and its disk has no
room for a second cell.

1. The largest tenant fills two cells and gets 3,000 searches a second, each of which asks both. Do they stay under 50 ms across real links, on
   machines of four cores whose files do not fit in the page cache? That takes six servers, with 200 million chunks in one tenant.
2. Does a cell of many tenants, on three such machines, stay valid, and serve again within 60 s of a kill?
3. Is a cell at 384 dimensions valid with three times more data than memory, and what does a search cost there?

Each cluster has one more machine for its load, its judge and its bucket.

Machines of four cores could not carry the largest tenant (below). That left one more question: can six of eight cores, whose memory also
holds their files?
