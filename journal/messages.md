# What bounds each message

A proposal must fit an entry of 1 MiB, and a call or its reply a frame of 256 MiB. One that does not is refused to its
sender, and ends no process. But a sender that makes the same message again never gets on, so whatever grows with a burst or
a tenant must be cut. `base/parts.py` cuts by encoded bytes. The sizes below come from reading the code and the API's limits.

## Commands

| Command | Grows with | Bound |
| --- | --- | --- |
| `Erase` | Targets | 10,000 a call: 170 KB |
| `Counted` | Erasures of one entry, and their shards | Parts of 256 KiB. **It had none** |
| `LinkSubjects` | New subjects | One step of a write: 256 KiB and one record |
| `UnlinkSubjects` | Pending links | 10,000 a tenant and one step: under 200 KB |
| `LogSubjects`, `RetractSubjects` | Subjects | Parts of 64 KiB |
| `LogReached` | Reached records | 2,048 a proposal |
| `Spread` | Tenants that outgrow their shards at once | 256 KiB a step. **It had none** |
| `Note` | Callers and tenants | 500 tallies that name a tenant, and 500 that do not: 350 KB |
| `SnapshotsDamaged` | Damaged files | `LOSSES_KEPT` a command |
| `DeleteSnapshot`, `Restored` | Snapshots | About 30 bytes each, so 30,000 snapshots |
| `Want`, `Suspect`, `Merged`, `AvoidShards`, `Release`, `CloseArchive` | Shards | 1,024 of them: under 100 KB |
| `Found`, `Entrust`, `Withdraw`, `OpenDealing` | Nodes | About 200 bytes each, so 5,000 nodes |
| What a fork's repair proposes again | | One command, or the irrevocable part of one entry |

## Calls

| Call | Grows with | Bound |
| --- | --- | --- |
| `Follow`, `Forward` | The log | Pages of 1 MiB and one entry |
| `GetState` | Tenants | Parts of 16 MiB. **It had none**, and no process could have started |
| `Replicate`, `Fetch`, `Export`, `TakeRecords`, `Load` | Items | Batches of 1 MiB and one item, which is at most 95 MiB, or twice that while it holds the draft of a write that adds a subject |
| `WriteRecords` | A batch | Parts of 4 MiB and one id's writes, which are at most 112 MiB. **It had none** |
| `States`, `ListSeqnos`, `ListGoneArtifacts` | A slice's keys | Ranges of buckets with 100,000 to 200,000 keys |
| `Fingerprints`, `Weigh`, `CountSearches`, `Report` | Tenants of one process | Under 50 bytes each, so millions |
| `Discharge`, `PrepareFor`, `LogReached` | Open erasures | 20 receipts a pass: 31 MB |
| `ListIncomplete` | Open erasures | 16 bytes each, so 8 million |
| `ListErasures` | References of each erasure | A page ends at 32 MiB. **It had only a count** |
| `GetEvents`, `GetAuditTrail`, `GetHeads`, `ListReached`, `ListBacklog` | | Pages of 10,000 bounded rows |
| `LeaseJobs` | Jobs' inputs | 16 MiB and one job of at most 101 MiB. **Ids were not counted** |
| `ListPhrases` | Phrases | Pages of 4,096 |
| `Describe`, `ReadInputs`, `QueueRefresh`, `StillUnembedded`, `GetMetas` | Keys | A fixed number a call |
| `ListErased`, `PurgeSlices`, `VerifySlices` | Records that a burst reaches | Pages; see the bug `snapshot_purge_too_large` |

## Not cut

`Preview` and `Gather` grow with one request. Where they pass a frame, that request fails, and nothing waits
for it. `Preview` does so only by its lists of ids, from about 3 million. `Gather` does so from about 1,000 candidates of 64 KiB in a search by both vector and text. Its parts would leave hits
in a serving process between two calls, where an erasure would have to reach them.
