# Checking the promises before a release

The first part is about 0.2.0, and [the last](#before-040) about 0.4.0.

## The problem

`efface chaos` and the simulation were written together with the code, so they may share its blind spots. A model that wrote none of the code
therefore listed the promises from the manual, and judged real nodes with a load and a checker of its own. The checker imports nothing from efface,
and is not in this repository.

## The method

Each node runs in its own network namespace. Clients record every call with its start, its end and its reply. A call with no answer, or with 429
or 503, may have taken effect or not. Every text names its record and its version, every summary repeats those names, and every vector is a
hash of its text. So a reply shows by itself what it was made from.

The load has writes with and without `seen`, revisions that come late and twice, patches, deletions, expiry, redactions, scans, and erasures of
people, records and tenants. It searches by HTTP, on raw streams and through the Python client. It also has workers that hold their leases, posted and
nightly summaries, an outside store's gate and purger, snapshots, and tenants that spread.

For about 140 s, one or two faults at a time hit the nodes. Every run begins with a kill, a pause, a restart, cut links, a node that runs a fifth of the time, an empty
folder and an old folder. The cluster then comes to rest, and every record is read back. At last it is killed and restored, and the source sends its events again.

| Nodes | Set-up | Restored from |
| --- | --- | --- |
| 3 | It has no encryption, so its files can be searched, and two serving processes a node, between which streams move. | A snapshot that was taken during the faults |
| 5 | It has TLS, power cuts, and a kill while all other disks are nearly full. Its nodes are made to pack all but the newest 8 rows of the log and the proofs, not 2,048, and in smaller blocks. | Its data folders |
| 9 | It grows from two cells to three under load, and has the same faults of disks. | A snapshot, on six nodes |

## The promises and the counts

Each number counts the replies, or items in replies, that were judged. **None broke its promise.** This is one run of each size, side by side on
14 cores, at b5e3224f with the fix below. The same three runs at 22178cd5 broke none either.

| Promise | 3 nodes | 5 nodes | 9 nodes |
| --- | --- | --- | --- |
| 1. No read that starts after `blocked` shows the record or anything made from it. | 15,588 | 21,048 | 18,839 |
| 1. A node that is cut off from the majority answers nothing. | 50 | 85 | 68 |
| 2. Nothing returns after `complete`. | 10,278 | 12,857 | 13,020 |
| 2. Late writes, posts and job results of erased data are refused. | 1,165 | 1,275 | 1,321 |
| 2. Erased and redacted text is in no file. This needs `encrypt=false`. | 1,568 | not tried | not tried |
| 2. Certificates name nobody, never change and lie in one log. Four in each run were given to `efface verify`. | 561 | 626 | 757 |
| 2. A restore keeps every erasure, and every write from before its snapshot or in its folders. | 8,496 | 7,364 | 8,141 |
| 3. Acknowledged writes are never lost. | 13,492 | 13,233 | 10,885 |
| 3. They are found by searches and suggestions within 60 s. | 8,958 | 7,899 | 5,729 |
| 3. An erasure takes or refuses only what it covers. | 949 | 990 | 1,134 |
| 3. Posted and nightly summaries come back, and follow edits and deletions. | 1,888 | 1,475 | 1,608 |
| 4. An erasure's status and events only move forward, on any node. | 7,933 | 9,326 | 11,820 |
| 4. Every erasure completes, here within 120 s of the last fault. | 776 | 698 | 755 |
| An erasure's count of records is exact, or is marked as a lower bound. | 322 | 349 | 349 |
| Only what was written is served, and a hit's text, `meta` and revision are of one version. | 59,032 | 66,749 | 35,369 |
| Versions only rise, a repeat changes nothing, and `if_version` holds. | 2,623 | 2,441 | 2,574 |
| The highest `revision` wins, and a stale write still adds its subjects. | 9,773 | 10,392 | 8,030 |
| A patch changes only what it names, and revives nothing. | 3,069 | 2,520 | 2,119 |
| A deleted record or artifact is not shown. | 328 | 354 | 309 |
| Expiry leaves a record that has changed since the scan. | 134 | 132 | 117 |
| Redacted text and dropped people stay gone, also from artifacts and job inputs. | 10,688 | 10,384 | 6,141 |
| A whole scan gives each living record exactly once. | 156 | 194 | 174 |
| Filters, negative ones too, keep exactly what matches. | 31,249 | 33,132 | 18,003 |
| `collapse` and `offset` cut up one ranking, which every node shares. | 10,759 | 12,253 | 5,239 |
| Stored vectors and their scores belong to their text. | 29,151 | 32,858 | 16,319 |
| A stream gives each search its own answer, once. | 11,335 | 13,041 | 4,955 |
| The gate allows the keys of living records, and no others. | 9,769 | 11,098 | 13,484 |
| An outside store is told of its erased keys before `complete`, and of no others. | 272 | 229 | 262 |
| A revoked token works nowhere. | 517 | 640 | 1,210 |
| No valid call gets a 500 or a false refusal, no node logs a bug, and the cluster heals by itself. | 82,106 | 83,166 | 89,804 |

| What the runs met | 3 nodes | 5 nodes | 9 nodes |
| --- | --- | --- | --- |
| Faults | 14 | 17 | 11 |
| Redactions acknowledged, with their repeats | 234 | 183 | 213 |
| Builds of nightly summaries during the faults | 128 | 106 | 109 |
| Streams that a node moved, or asked to connect again | 15 | 40 | 0 |
| Packed blocks of the log and the proofs, on one node | 3 | 175 | 6 |

To test the checker, 49 false replies were planted in the three nodes' record, one at a time, and at least one for each promise. It caught all 49.

## The repeat before the release

The three runs were repeated once at c07fd033, with the new seed 826. **No promise broke**, and the checker again caught all 49 planted replies.

| What was counted | 3 nodes | 5 nodes | 9 nodes |
| --- | --- | --- | --- |
| Judgements, over all 30 promises | 314,478 | 390,653 | 372,356 |
| Those of reads after `blocked` | 17,073 | 19,535 | 23,104 |
| Those of reads after `complete` | 11,578 | 13,921 | 16,014 |
| Those of acknowledged writes | 11,103 | 15,566 | 17,966 |
| Those of a restore | 9,180 | 10,021 | 10,249 |
| Those of an erasure's completion | 836 | 956 | 1,055 |
| Faults | 15 | 15 | 18 |

## What it found

Four more runs, on three and five nodes that shared two cores, showed one bug: [a record that was written again after its deletion got no nightly
summary](bugs/revived_record_in_no_summary.md). Only one of the seven runs before the fix met it, so a passing run is weak evidence against a bug as rare as that.

Four other alarms were the check's own mistakes:

| Alarm | Why it was wrong, and what changed |
| --- | --- |
| A record lacked an acknowledged subject. | The write came after the read. The rule now compares their times. |
| The feed lacked events. | The load had not read the feed after the restore. It now does. |
| A redaction with `deleted` was stored after its person's erasure. | It named no subject, so it had dropped that person, as the manual says. The load now names the person. |
| `condense` got 404 `unknown_tenant`. | The tenant was erased during the call. Only that case is now allowed. |

## What it does not show

- Tenants have at most about 2,000 records. Copies and moves end within seconds, so few faults fall inside one. One tenant is large enough for index frames of narrow vectors, but its files were not examined for them.
- Only one disk at a time is old or empty, and only in a healthy cluster. No clock is wrong, no file is damaged, and the bundle is never away.
- Nearly full disks keep 4 to 40 MB above the reserve, which may hold such small replicas whole.
- The outside store is a table of keys in the load, not one of the three adapters.
- It does not judge recall, BM25 scores, latency, roles, previews, named models, the console or upgrades.

## Before 0.4.0

A model that wrote none of the code listed the promises of the brief and the manual again, and added load and rules for legal holds, requests,
cascades and changes of model with `keep_serving`. Each cluster has TLS and a mirror. Each node's disk is an ext4 loop device, in memory, which loses what is not synced at a power cut.

For 130 to 170 s, one or two faults at a time are drawn without replacement: the bundle or the mirror is away, a log or store process (each is a recorder) is killed or paused,
or nodes are killed, paused, powered off, cut off, or given an empty or old disk. The five nodes have no encryption. The three are then restored from their folders.

Each number counts what was judged. **None broke its promise in these runs,** one of each size on four crowded cores: three nodes shortly before 77bb1ff1, and five and seven at it, the seven with the seed that had failed.

| Promise | 3 nodes | 5 nodes | 7 nodes |
| --- | --- | --- | --- |
| 1. No read that starts after `blocked` shows the record or anything made from it. | 9,130 | 8,683 | 4,523 |
| 1. A node that is cut off from the majority answers nothing. | none | 412 | 294 |
| 2. Late writes, posts and job results of erased data are refused. | 452 | 439 | 189 |
| 2. Erased text is in no file. This needs `encrypt=false`. | none | 1,307 | none |
| 2. Certificates name nobody, never change, lie in one log, and give true outcomes. | 429 | 465 | 289 |
| 2. An outside store has confirmed its erased keys before `complete`. | 246 | 267 | 93 |
| 2. A restore from folders keeps every erasure, write and hold. | 4,738 | none | none |
| 3. Acknowledged writes last, and are found within 60 s. | 8,752 | 3,990 | 2,057 |
| 3. Summaries come back, and follow edits and deletions. | 1,346 | 759 | 673 |
| 4. A status only moves forward, on any node. | 3,826 | 4,924 | 3,849 |
| 4. Every erasure completes, here within 120 s of the last fault, with a true count. | 345 | 332 | 217 |
| Revisions, patches, deletions and redactions leave what the source's order would. | 9,097 | 6,416 | 3,329 |
| A late or repeated write never replaces a newer one. | 2,633 | 1,874 | 1,056 |
| A whole scan gives each living record once. | 194 | 193 | 133 |
| The gate allows the keys of living records, and no others. | 5,285 | 6,964 | 3,448 |
| A revoked token works nowhere. | 294 | 524 | 891 |
| A held record keeps its text until its last hold is released. | 1,209 | 798 | 399 |
| Its erasure gets 202, and its deletion, redaction or replacement `held`. Retention leaves it. | 159 | 103 | 49 |
| A request matches exactly the address' present owner, in every tenant. | 70 | 45 | 25 |
| An access request gives all her data, nobody else's, and none after her erasure. | 70 | 45 | 25 |
| What a request, a release or a cascade takes is gone, and so are a deferred person's unheld records. | 2,916 | 1,392 | 759 |
| After a deletion, what has a recipe comes back without the record. | 108 | 39 | 19 |
| With `keep_serving` both models answer, and each score is the named model's. | 952 | 780 | 543 |
| A search that is not `partial` finds all that has that model's vector. | 7,125 | 5,866 | 3,271 |
| A dropped model's callers are refused. | 182 | 164 | 121 |
| With one place of two away, searches, writes and erasures go on. Judged only from a healthy start. | none | none | none |
| No valid call gets a 500 or a false refusal, no node logs a bug, and the cluster heals by itself. | 78,258 | 68,378 | 73,559 |

| What the runs met | 3 nodes | 5 nodes | 7 nodes |
| --- | --- | --- | --- |
| Faults | 14 | 20 | 22 |
| Of those, the bundle or the mirror was away | 4 | 4 | 4 |
| A recorder was killed or paused | 3 | 3 | 3 |
| Holds placed | 93 | 65 | 35 |
| Holds that an erasure raced | 18 | 13 | 8 |
| Cascades | 47 | 33 | 18 |
| Changes of model that were finished or cancelled | 22 | 23 | 8 |

To test the checker, 46 false replies were planted in the three nodes' record, one at a time, 12 of them for the new rules. It caught all 46.

### What it found

| Finding | Where |
| --- | --- |
| [A person was attested before her store had the key of one of her records](bugs/named_record_left_out_of_subjects_task.md). | The first run on seven nodes |
| [An installation with no compiler ran the portable kernel](bugs/zig_loads_the_portable_kernel.md), and one quick test failed there. | `./dev test` on a fresh clone |
| Spreads had not ended 60 s after the cluster was healthy. The machine's load was 400 and its disk saturated, so that writes timed out with no fault. No other cause was found, and no later run showed it. The disks were then moved to memory. | The first whole run on three nodes |

Three other alarms were the check's own mistakes. Twice it took a record's id, in a list of parents or a job's input, for its text. Once an export
ended in the very tenth of a millisecond in which the erasure began.

### The repeat on the final source

The three sizes ran again, side by side, at 95e717d0. No later commit changes the source.

| Nodes | Calls | Faults | Erasures | Verdict |
| --- | --- | --- | --- | --- |
| 3 | 110,332 | 15 | 403 | Two findings |
| 5 | 120,517 | 22 | 496 | None broke |
| 7 | 149,949 | 22 | 500 | One finding |

Each finding was a missing artifact with no recipe, one of whose parents an `expire` could have reached. `expire` now cascades, so such an artifact must go, and
the checker's rule was older than that. The rule now excuses just that case, and no plain deletion. Judged again by it, the same records pass. Nobody else has read that change.

### Old releases and a fresh clone

`tests/upgrade` already opened, erased from and restored a sample of each of the six releases. That of b758bfc was committed one change later, as `0.1.0`.
It gave only one certificate of each to `efface verify`, and now gives all, and a changed copy of each.

With no compiler or headers in reach, `./dev demo` passed, and so did `efface demo` after an installation from a git URL. With the fix, `./dev test` passed in 7 min 20 s on two crowded cores, with 11.5 minutes of CPU.

### What it does not show

- The places are folders, so the recorder that a bucket's cluster shares was not tried. The disks' syncs take no time.
- No shard was given up. No clock is wrong, and no file is damaged.
- A cascade is judged only at rest, so its 60 s are not. Nor are recall, latency, roles and upgrades.
