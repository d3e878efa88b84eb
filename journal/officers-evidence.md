# What a privacy officer is told, and how she proves it

A trial of the console on three nodes found that an officer could not see what other people lose, had to erase a person
again to find the erasure, and needed 500 runs of `efface verify` for a case of 500 people.

## Which artifacts are lost for good

A posted summary over two people's tickets went with either's erasure, while the preview said "Other people 0".

| Option | Why not, or why |
| --- | --- |
| Call an artifact rebuilt if it has a recipe. It needs no read | It is wrong for an artifact whose parents all go, which is every profile of one person, and for all that rests only on such an artifact |
| Count living parents from the reverse index in memory | That index holds flattened sources, not declared parents. It also copies the purge's rule, which changed while this was written: an id that holds an erased address now bars a rebuild |
| **Ask the door's `can_rebuild` about the slice as it would be afterwards** | Chosen. There is one rule. A test erases people from random graphs and compares what came back with the forecast |

The cost is one read of each artifact that the targets reach, in short steps. A lineage pays it twice for each page. Fates are
those of the whole request, since two people together may take a summary's last parents. A list that needs several calls
can therefore miss some. The ids are listed once for the request, not for each target: 8,000 people in 500 summaries each
would pass the limit on a preview's lists.

## Ids in URLs

Refusing a filter that looks like an address would not catch a customer number. So the filter goes in a body
(`POST /v1/lookup/erasures`), and the console keeps it in memory. `history.state` was rejected because browsers write it to
disk. The cost is that a filtered list cannot be bookmarked, and that a reload clears the filter.

## Finding an erasure

A person may have an erasure of her own and one of her tenant. Always giving the tenant's would turn a `complete` answer into a
`blocked` one when the tenant goes, and always giving her own would do so when she is erased after the tenant. `find` gives the earlier,
so no later request changes its answer. It tests 10,000 addresses a call, so the audit trail counts it like a preview.

## Periods

A period excludes its end, so that consecutive periods share no row. Times come from several clocks and do not strictly rise with
a row's number, which rules out a binary search. An index by time gives the lowest and highest number in the period, and the
page is read between those. Each page costs a pass over the period's part of that index.

## One file for a case

The file is a list of ordinary certificates. A signature over the list would prove that none was left out, but needs a new
signed format and a second node that checks the list; it was not built. So `verify` trusts nothing of the wrapper, and names the
reference only for the certificates whose signed reference it is. The command writes all certificates or none.

## A lost admin token

The recovery key is an X25519 key, so it can decrypt and cannot sign.

| Option | Why not, or why |
| --- | --- |
| A node makes a token and returns it sealed to the recovery key | Anyone who reaches a node could fill the log with tokens |
| Open the operator's sealed signing key, and sign a request with it | `signing.key` alone would then give an admin token, and an upgraded cluster may have no such key |
| A proof under the secret that all nodes share, so that any node takes it | A removed node's folder holds that secret |
| A proof under the node's own key | This was built first. A model tester then got an admin token on real nodes from a copy of a member's folder and the API's port alone, and the audit trail named the recovery key |
| **A proof under a secret that lives only in the node's memory, for one token's hash, sealed to the recovery key** | Chosen. It needs no stored state and no clock, and a replay adds nothing |

The seal also names the node. Otherwise a drill's node could relay the real cluster's challenge, and then be sent a token that is valid there.

The cost is that both calls must reach one node, which must not restart between them. The first version answered 503 on any other, and the test that generates requests
from the OpenAPI description then retried for ever. It is now a 409, on which the client tries the next node.
