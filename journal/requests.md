# One request across tenants

## The problem

In a trial, a privacy tool sent a customer's address where the records had her user id. The erasure was `complete`, and her
ticket stayed. She was in 3 of 301 tenants, and finding her took 301 previews and 12 s.

## Options

These were weighed against the code. Only those in bold were built.

| Question | Option | Why not |
| --- | --- | --- |
| Where do aliases lie? | In the control log | It is kept for ever, by every node, and aliases must go with her. |
| | As further subjects of her records | Her address would get a tombstone, and she could not return. |
| | **In her [hidden record](hidden-records.md)** | |
| How is she found in all tenants? | One digest for the cluster, and an index for each shard | Whoever reads two tenants' files could tell that they share a customer. Subjects' digests go by tenant anyway, so the walk would stay. |
| | **Each shard digests the id for each of its tenants** | |
| How do aliases outlast a loss? | A new kind of fact | It would need its own order against the marker's deletion, which a post renews. |
| | **In each fact of the hidden record** | |
| How is a request matched only once? | Log the matches, and then the erasures | A failure in between leaves a request that has blocked nobody, and a duty to finish it. |
| | Ignore a repeat's erasures when they are applied | A dozen readers of `Erase` would each need the rule. |
| | **One proposal, which whoever appends refuses if the id is taken** | |

## What it took besides

- **Somebody who is erased does not match.** Matching tombstones would give a second request her first erasure's state. But
  the trial's wrong erasure of her address is a tombstone too, and would make the request `complete` again.
- **An earlier erasure may have taken the alias.** The request then missed that subject, and said `complete` while a purger still had her rows. Keeping the
  alias until the certificate would need a second purge, and its digest in the log would stay for ever. So a request waits for all earlier erasures of
  subjects in those of its tenants that use aliases. The price is that a stuck one there holds up a stranger's request, though not her certificates.
- **Records are counted in a second call,** to the matched tenants' shards alone. In a spread tenant only one shard knows whose the alias is.
- **A range that moves between two shards' answers** could hide her from both. Each shard lists the tenants whose ranges have changed
  since the request began, and only those are asked for again.
- **An alias that is not committed decides nothing.** A match waits for a slice's commit if any of its markers is changing.
- **A marker with aliases never grows old,** since a snapshot saves an old one blank.

## Costs

`python benchmarks/privacy_requests.py`, with three nodes, four shards and the client on four cores of a crowded machine.
These are the least and the most of five calls, in ms.

| Call | A million records on one shard | 50,000 tenants |
| --- | --- | --- |
| A dry run | 6 to 14 | 648 to 725 |
| With 16 ids | 6 to 12 | 2,174 to 2,852 |
| An access request | 13 to 17 | 677 to 799 |
| All of its data, of about ten records | 7 to 10 | 10 to 14 |
| An erasure | 16 to 22 | 612 to 989 |
| The same by the command | 228 to 365 | 854 to 1,299 |
| Its status | 1 to 4 | 2 to 6 |
| Setting aliases | 8 to 10 | |
| A page of 1,000, for a subject with 100,000 records | 71 to 106 | |

With 32 calls at once, one client set 870 subjects' aliases a second.

A match is linear in a store's tenants: two stores walked 25,000 each, at 28 µs a tenant, and about 5 µs for each further id. Two keyed
digests an id are the floor, and the rest is the interpreter, the gate, and a pass over the index of each tenant that has ids like
`some.body@`, for the count of near subjects. At 120 shards, one has 400 tenants.

The first version passed over those indexes once for each form of each id. A dry run took 940 to 1,352 ms, and one of 16 ids
was never answered: it outlasted a fixed 2 s, after which the other replicas were asked too, on the same cores. Now one pass seeks all forms, and the
time that a replica is given grows with the tenants and the ids.

`python benchmarks/many_tenants.py` also gives the CPU time of all nodes, less their idle rate. Its steps ran once at each size, on four cores of a machine with a load of
150 to 300, with the data in memory (`TMPDIR=/dev/shm`), since on the shared disk it made under 25 tenants a second. So no sync is in these times.
Idle, the nodes took 0.45 cores with 500 tenants and 1.2 with 50,000, so CPU times under about 20 ms are noise. The smaller cluster shared its cores with the loading of the larger.

| Call, in ms | 500 tenants: median; CPU | 50,000: median; CPU |
| --- | --- | --- |
| An access request with `"*"` | 169; 71 | 912; 1,487 |
| An erasure with `"*"` | 160; 56 | 842; 1,514 |
| Its status | 12; 0 | 2; 14 |
| All of its data | 31; 30 | 7; 5 |
| Setting aliases | 38; 19 | 5; 0 |
| `POST /v1/lookup/request` | 13; 2 | 1; 0 |
| `POST /v1/lookup/request/data` | 24; 14 | 9; 5 |
| `GET /v1/delays` | 2; 0 | 1; 7 |

Only the match grows, by 29 µs of CPU a tenant.

## Checks

A quarter of the random schedules have customers who change their addresses, send requests and return, under faults and through
restores (`tests/simulation/requests.py`). Each match there has exactly one right answer.
