# Giving aliases a subject's safeguards

## The problem

The manual tells adopters to keep addresses as aliases. Testers then showed eleven ways in which a request was `complete`, or a hold was in force, and an
alias made that false. None needed a fault. A subject has near forms, a tombstone that rebuilds consult, and guards. An alias was one digest, resolved once.

Three limits shaped the cures. Only digests may be stored. `spelling` cannot change, since old digests cannot be made again. And an alias may bar no later write, since she may return.

## Options

These were weighed against the code, and only those in bold were built.

| Question | Option | Why not |
| --- | --- | --- |
| Where do the further digests lie? | New fields of the hidden record | Recovery records, merges of folders and the earlier release would each need them, and aliases would have to wait for version 8. |
| | One unordered set | Nobody could tell which digests stand for subjects. Logging all would keep the matching digest for ever, and indexing all costs memory. |
| | **Four labelled parts of the same bytes** | 0.4.0 takes them all for aliases that nobody asks for. |
| What follows from her other aliases? | Erase whoever is filed under them | It takes strangers at a shared address. |
| | **Count them as near** | |
| Is whoever shares one near? | In previews too | `near="include"` would erase all 500 users of an office's number. |
| | In every request's count | After `ambiguous`, the officer names one owner by id, and would be told that the other may be her too. |
| | **Only for a match by alias** | |
| How does a rebuild know her address? | The owner of the hidden record tells the first shard | A worker may rebuild within milliseconds of the tombstone, and the purge takes the hidden record. |
| | **Whoever logs the erasure reads her aliases first, and logs them in the same entry** | It is one more call. If no replica answers within 2 s, a plain erasure goes without them. |
| Which artifacts does a logged alias bar? | All, as a tombstone does | After her return, another person's erasure would take her new profile. |
| | **A name counts if the artifact descends from her record, and a kept key if it was posted before her erasure** | A build has no lineage of hers left to ask, so keys go by the post's position. |
| How does a hold find later owners? | Each request looks at the holds | Deletions and retention would not. |
| | **The alias' digest is a target. The primary that stores an alias first makes its owner a target** | |
| And rows that no purger has read? | Erase her ids in each tenant that has a store | It bars her for ever from tenants that never knew her. |
| | Match again after a read | The ids would have to be kept as text. |
| | Owe an ordinary sweep | Each request would void the running one, and hold up all erasures. |
| | **Log the ids as digests that are the same in all tenants, and compare the purger's registrations with them** | |

A wrong guess: a logged alias first counted for what was posted before its own entry. A deferral logs it long before the erasure, so the tombstone's position counts.

## Costs

Three nodes on eight cores of a crowded machine, with 300 subjects who each have an address and a number. These are medians of 100 calls in ms, from two alternating runs.
The runs differ by about as much as the releases.

| Call | 0.4.0 | Now |
| --- | --- | --- |
| Setting aliases | 18.0, 19.9 | 20.0, 20.0 |
| A dry run | 12.1, 12.3 | 12.4, 14.9 |
| An erasure by id | 18.8, 16.4 | 18.7, 22.7 |
| A request for erasure | 36.5, 32.9 | 30.0, 36.8 |

Neither the memory of many aliases nor the reads of a large outside store were measured.
