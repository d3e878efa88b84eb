# One person, many spellings

## The problem

Ids were compared byte for byte. On 4,716 mails of a public support list, three senders had two spellings of their
address. Erasing one of them left 5 of 11 mails, under a certificate that said every copy was gone. Erasing another sender
took 88 mails and left 57 that quoted the address, and nothing pointed to those.

## What is folded, and what is only shown

A tombstone never expires, so a fold that joins two people cannot be taken back, while a spelling that was missed can be
erased afterwards. So there are two rules in `base/spellings.py`. `fold` is narrow and decides digests. `near_forms` is
wide, and only fills the preview.

| | `fold` | `near_forms` |
| --- | --- | --- |
| `Ann Lee <Ann@x.org>` and `ann@x.org` | one | one |
| `weiß@x.de` and `weiss@x.de` | two | one |
| `u1` and `U1`; `8052` and `8052.0` | two | one |
| `p1@x.org, p2@x.org` and `p1@x.org` | two; the list is refused | one |

`str.casefold` is the obvious function for the first column, and turns `ß` into `ss`, which may be another mailbox.
The invisible characters are listed by code point, not taken from `unicodedata`, so that a new Python changes no digest.

Records store the folded spelling. Keeping each as it was sent would let a record's list of subjects grow while its
digests, which the limit counts, stay the same.

## Who chooses `subject_match`

An erasure in a new tenant can race a `PUT` that asks for `exact`. Had it made its digests first and lost, erasing
`Ann@x.org` would have blocked `ann@x.org`, who in that tenant is somebody else. So it first appends a `PutTenant` with no
shards, and makes its digests by what the log then says. That costs one more append, only in a tenant that the log has never named.
Commands of earlier releases lack the field and decode as `exact`.

`efface verify` has no cluster to ask. Accepting either digest would let a certificate of an `exact` tenant vouch for a
spelling that was never erased, and a digest of its own for addresses would break programs that compute them by the
documented rule. The certificate therefore names the matching, in its leaf.

## Finding what an erasure leaves

The report is made after the erasure, when the cluster has only the digest. Three ways were weighed; only the last was built.

| Way | Against it |
| --- | --- |
| Put the ids of the mentions in the log when the erasure is asked for | Ids can hold personal data, and the list is stale once the officer acts |
| Search the keyword index for the address's words, and read the candidates | Needs the address, so no report could do it. `example` and `com` are in most records |
| Tag each item in the keyword index with the digest of every address in it | Parsing on each write and load |

The tags are purged and verified with the rest of the index, and data of earlier releases gets them when it is loaded.
A subject that differs from its near form is tagged too. Items with no chunks have no rows in the kernel, so their tags
are in a small table beside it. A record with more than 65,536 `@` is not parsed when it is stored, but [later](bugs/preview_never_answers.md).

All figures are from one run on a machine with a load of about 80 on 32 cores.

| Tags for a record of four chunks | First version | After a fast path for plain ids, and decoding the record once |
| --- | --- | --- |
| Subject `u123`, no mention | 4.4 µs | 3.1 µs |
| Subject `ann@x.org` | 9.6 µs | 3.1 µs |
| The same, with an address in each chunk | 51 µs | 31 µs |

On three nodes, with 200,000 records in one shard, each mentioning two addresses:

| Preview of | Took | Slowest read of a record meanwhile |
| --- | --- | --- |
| one person, in 10 other records | 12 ms | 13 ms |
| an address that is in all 200,000 | 541 ms | 56 ms |
| 10,000 people with 100,000 records | 2.1 s | 67 ms |

## More forms of one id

Erasing `+12025550142` said nothing of `+1 202-555-0142`, and `00123`, `ada+shop@` and Salesforce's two ids were missed in the same way.
The first idea was one more rule in the single canonical form. It fails where a form leaves something out. With the country code
dropped, `+1 202…` and `+44 202…` become near. With the tag dropped, ten thousand `reply+N@` are each near all the others, and a preview of
them lists ten million ids. So an id has *whole* and *shorter* forms (`base/near.py`), and two shorter forms never match. For the
same reason `--include-near` no longer follows near ids of near ids.

Salesforce's long id is not cut to 15 letters. Neighbouring customers differ only in the case of those, and would all have been near.
The short id gets its three check letters instead.

## The guard in the client

| Way | Against it |
| --- | --- |
| Preview first, as the command does | The given person stays visible meanwhile, and for as long as a shard is away |
| Put near ids into the acknowledgement | Every erasure pays for it, and in a long list each call delays the hiding of the next |
| Only log a warning | Nobody reads it, and the program reports success |
| Erase, then ask `POST …/near`, and raise | Chosen. It costs one more read for each call, which a slice with no near tags answers from its catalog |

Raising for every near id broke a program that erased `ada@` and then `ada+shop@` as two people, which the manual has always called
them. A `+tag` is the one form that a mailbox's owner hands out on purpose, so for it alone the client warns. The command still stops.

## Mentions of numbers, and in artifacts

The report said "None holds it" while a posted summary served the address. Artifacts' text and records' own ids are now tagged too.

A report has only digests, and a phone number has too many spellings to tag them all. Tagging the national number under every
country code would take 200 tags for each. So text is tagged with each number's digits without the country code, and the erasure's log entry notes
the digest of the same digits. That also lets the report say when an id could not be searched for at all.

`phonenumbers` parses ids. Its matcher for text took 131 µs for a kilobyte with one number, and finds no national number without being
told the country, so text is read by a pattern, behind a count of digits by `bytes.translate`. One run each on a shared machine, the best of five:

| Tags for one record | Before | After |
| --- | --- | --- |
| Four chunks of 120 bytes, subject `u123` | 3.4 µs | 4.9 µs |
| The same, subject `ann.lee@x.org` | 3.5 µs | 11 µs, and one tag |
| The same, subject `+12025550142` | 4.0 µs | 52 µs, and three tags |
| 1 KB, with a time in `meta` | 4.2 µs | 12 µs. It was 52 until the count passed over times |
| 1 KB with an address | 43 µs | 39 µs |
| 1 KB with a phone number | 5.7 µs | 37 µs, and six tags |
| 64 KB of nothing but long numbers | 0.6 ms | 29 ms |

## References

A reference that holds a target is refused, not cleaned, since a cleaned one would no longer find its case. Matching every substring
would refuse `BATCH-3` for any list with the customer `3`, so short ids count only at the edges of words (`base/references.py`).
An id that was erased by another call is not looked for: in a tenant with numbered customers, most case numbers would be refused.
