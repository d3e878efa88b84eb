# Weights, paths, alternatives and phrases

In a trial on support messages, hybrid search found the topic less often than vectors alone (91% against 93%), and a filter on `via.channel`
silently matched nothing. Users also asked for `$or` and for phrases. None of the four may cost a search that does not use it.

| Option | Chosen | Not chosen, and why |
| --- | --- | --- |
| Weights | Two factors in the reciprocal rank fusion, which every route already shares | A sum of normalised scores needs each node's extremes, and so a second round |
| Paths | Each nested value is indexed under a chain of its keys' digests | Hashing the joined name is quadratic: a key of 32 KB over 4,000 inner ones would hash 128 MB |
| `$or` | One level. The kernel keeps the bitmap of the common conditions, and unites each alternative's | Expanding it to a conjunction of clauses is exponential. A search for each alternative would need its own merge |
| Phrases | Search for all the words, then read the best 1,000 hits | Positions would at least double the postings of every tenant, and a purge would have to wipe and verify them |

None of the rejected ways was built.

**A phrase can be incomplete,** if over 1,000 chunks have all its words and too few of those have it. The reply is then `partial`. It also says
`too_common`, since a client would otherwise ask every other node for the same answer. Collapsing happens after the reading, or a record's best chunk by words could
hide another that has the phrase. The reading takes its turn with the long searches, so that it holds up no other tenant.

**A path and a key of the same spelling are one field.** Keys with dots were already legal, and a filter on one must go on matching.
Stored index frames lack the new tags, so their rules got a new number, and each node makes them again once.

**`expire` refuses `$or`.** Its checks for a mistyped filter ask why a record matched, and with alternatives it may have matched another.
Running it once for each alternative deletes the same records, with the checks.
