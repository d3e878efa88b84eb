# What bounds each entry of the control log

An entry holds 1 MiB. A proposer that passes it gets an error at every try, so its work stops for good. That has happened more
than once, most recently with [a wide redaction](bugs/wide_redaction_stops_shard.md), so every proposer was read.

| Commands | What bounds them |
| --- | --- |
| Whatever a caller asks for: `Erase`, `SetCustodian`, `ChangeSettings`, `AddNode`, `Entrust`, `MoveArchive`, `Spread`, tokens, models, snapshots | **New:** `Front.decide` refuses them by bytes. 10,000 targets take under 400 KB. |
| `Redact` | Parts of 64 KiB, or one record's dropped subjects, which are at most 800 KB. **New:** the subjects that stay go ahead. |
| `LinkSubjects` | A step's effort bounded them, but not with subjects that only the log remembers after a restore. **New:** cut by bytes. |
| `Counted` | `counts` were cut by bytes. **New:** so are `shared`, which passed an entry at 46,000 tenants in a pass, and the erasures of unregistered rows, which did at 58,000 in a call. |
| `Want`, `Configure`, `Revoke` from the overseer | One for each of up to 4,096 shards, with nodes' names. **New:** cut by bytes. |
| `LogSubjects` | Cut by bytes. |
| `LogReached`, `LogForgotten`, `UnlinkSubjects`, `HasEmbedder`, `Reembedded`, `Attested` | Items of a fixed size, cut by count: at most 11,000. |
| `PutTenant`, `Note` | At most 500 with a name each. |
| `Receipted`, `Release`, `Restarted`, `RevokeReplicas`, `AvoidShards` | A number for each shard. |
| `SnapshotsDamaged`, `OpenDealing`, `Away`, `Withdraw` | A page of losses, or an item for each node. |
| What is rescued from a forked log | Each was an entry before. |
| All others | They have a fixed size. |

Two other ways were rejected. A larger entry only moves the limit, and an outside etcd takes 1.5 MiB by default. Cutting every
proposal in `propose` would part commands that must share an entry, with no word. So `propose_each` is for those that need not,
and a proposal that still does not fit [shows as a failed duty or a stall](stalled-work.md).
