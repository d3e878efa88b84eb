# Filters that are understood or refused

## The problem

`meta` values were compared whole. A stored list, a list of statuses and `{"$gte": 1}` each found nothing, with a 200.
`"subject": null` found everybody's tickets, and `/v1/erasures?reference=` listed every erasure.

The rule now is that what is not understood gets 400. That includes `"filter": {}`, since JavaScript writes
`{subject: undefined}` so. It also includes a bare list, which used to match an equal stored list: read as "any of these"
it would have widened the results of programs that relied on that.

## Ranges

The kernel could only require every one of some tags. Three ways to add ranges were weighed; only the last was built.

| Way | Against it |
| --- | --- |
| Filter the hits afterwards, and search deeper until there are `k` | A selective range reads the whole tenant |
| Keep each field's distinct values in the store, and turn a range into their tags | A call to the store for each search, a tag for each timestamp in the range, and one more copy of content to purge and verify |
| Tag each value with its prefixes, in an encoding that keeps the order | Memory and time for each value stored |

With prefixes, a range is at most 255 tags for each byte of each bound, whatever it matches. The kernel's only change is
that required tags come in groups, of which a row needs one each. The scan sees only matching rows, so recall is that of
any filter: tests hold it to 1 for 12 matching rows of 12,000, and to 0.95 for half of them. Text is tagged 41 bytes deep,
and a longer bound than 40 is refused, so the answer is exact.

Measured once each, on a machine with a load of 70 to 80 on 32 cores:

| Stored `meta` | Tags | Time |
| --- | --- | --- |
| a status | 5 | 6.6 µs |
| a status, a Unix time and an ISO time | 32 | 31 µs |
| a title of 44 bytes | 42 | 25 µs |

| Range | Tags | Made one by one | Siblings joined in one call |
| --- | --- | --- | --- |
| from a Unix time | 606 | 230 µs | 29 µs |
| from a date | 2,061 | 897 µs | 71 µs |
| the widest found, with two bounds of 40 bytes | 17,889 | 22 ms | 0.7 ms |

The first version could have held a serving process for eight times 22 ms. The kernel looks each tag up in every run of
postings, which was not measured on a large tenant. It took over 100 ms in a million chunks, and
[runs now keep values in order](keyword-columns.md#ranges).

## A key that is given twice

msgspec keeps the last value, so `{"subject": "p1", "subject": "p2"}` erased only `p2`. Every body but a search's and a job
result's is now parsed a second time, by `json` with a hook on pairs. For a chunk of 384 dimensions that adds 3.6 µs to
msgspec's 3.3 with a base64 vector, and 30 µs to 19 with a list of numbers. Counting keys in the raw bytes would be cheaper,
and would need a list of keys and a rule for escapes.
