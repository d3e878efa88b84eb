# Deletions, first subjects and seqnos go to the bundle before the reply

## The problem

Three bugs had one cause. [Deletions](bugs/restore_undoes_deletion.md), [first subjects](bugs/restore_forgets_first_subjects.md)
and [the fact that a write was made](bugs/bare_majority_with_old_disk.md) were kept only on the disks whose loss they must outlast.

## The design

After a commit, and before its reply, the primary writes one object, a *sheet*, for all the writes that are waiting.
`models/facts.py` has the rules for retention, purges and moves.

| Question | Choice | What was rejected |
| --- | --- | --- |
| Where? | Objects beside the log | The log never expires and is on every node. It made ingest 3.6 times slower. |
| Beside the commit, or after it? | After it | Side by side hides the wait, but a restore would then apply a deletion that failed. |
| Who applies them? | The primary of a reloaded shard, before any replica is trusted. One path serves snapshots, folders and give-ups | A lookup in the door needs an index of all facts on every replica. |
| What stands for a lost record? | A marker of version 0. Previews, erasures, moves and snapshots treat it as any marker, and events as absent | Logging its subjects would pair them with it for ever. |
| How does an erasure reach them? | The primary rewrites the sheets that may name her, which it knows from four bytes a pair in memory. The fact stays, with no subjects | Dropping the fact frees the id if the cluster is lost before the log has it. |
| When do they go? | Once the oldest snapshot that is kept has them | The newest is not enough, since a restore or a damaged snapshot can choose an older one. |
| Which snapshot has them? | Any after the one that the primary knew of at an entry of its own. It asks once a snapshot | An entry for each merge would fill the log. |
| A commit whose primary died before its sheet? | Each primary saves a record's fact when it first changes or confirms it | Reading all sheets at each failover would delay it. |
| A move? | It closes a gate object, then lists and copies. A writer looks at the gate after its write | Writing to both places needs every primary to know of the move in time. |
| The bundle is away? | The write gets 503. A primary that alone cannot reach it goes through another member | To acknowledge and save later leaves all three bugs in that window. |

## Cost

One run each, on three nodes with a folder as the bundle, one client and 100,300 small records of 20,000 people. The machine had a
load of 50 to 80 on 32 cores, so the first two rows show only that the cost is below that noise.

| | Before | With it |
| --- | --- | --- |
| A write of one new record, median | 15.4 ms | 9.8 ms |
| Batches of 1,000 | 2,751 a second, 50.9 s of processor | 3,163 a second, 47.2 s |
| The bundle's size | 19 KB | 8.1 MB |
| An erasure of one person, to `complete` | 0.87 s | 1.43 s |
| Of 500 people | 1.44 s | 2.29 s |

- New records and deletions get 503 while the bundle is away, and for the copy of the sheets in a move. So does every
  write with one node or from five up. `efface chaos` had checked that writes go on then, and now checks that no new
  record is acknowledged.
- A purge that concerns a sheet waits for the bundle, and rewrites up to 256 KiB for each. A burst may rewrite them all.
- In a bucket, a group of commits costs a PUT and a GET, and each shard lists its sheets once a minute and at each purge.
- A record that is sent or registered again unchanged gets a new fact each time, unless the present primary has changed it.
  Without snapshots nothing removes those.

## Wrong guesses

- Versions alone were to tell whether a record came before its deletion. A restore from folders gives a united record a new one,
  so that record now keeps the version that it was made from.
- A lost record's marker first got a new seqno, and then outranked the record itself when an absent holder was merged.

## Limits

- A PUT that a deposed primary has sent can land after a purge, and an old copy of the bundle brings purged sheets back.
  The next listing purges them, within a minute.
- A PUT that is held up until a move has cleared its bucket stays there, if its sender has died or given it up.
- Sheets that the bundle loses are written again from the slice only if a running primary had seen them, or one is damaged.
- A restore cannot tell that a sheet is missing. Of one that is damaged in both copies, `efface status` warns.
- Writes under earlier releases have no facts.
