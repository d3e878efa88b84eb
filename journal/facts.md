# Deletions, first subjects and seqnos go to the bundle before the reply

## The problem

Three bugs had one cause. [Deletions](bugs/restore_undoes_deletion.md), [first subjects](bugs/restore_forgets_first_subjects.md)
and [the fact that a write was made](bugs/bare_majority_with_old_disk.md) were kept only on the disks whose loss they must outlast.

## The design

After a commit, and before its reply, the primary writes one object, a *sheet*, for all the writes that are waiting.
`models/recovery_records.py` has the rules for retention, purges and moves.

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

## The binder

At first each write made a sheet of its own, sealed under the cluster's secret, and a listing told which there were. So
[nothing missed a lost sheet](bugs/restore_misses_lost_sheet.md), and [one that came back](bugs/late_put_brings_sheet_back.md)
counted again. Now each shard has one *binder*, replaced by compare-and-swap, with the latest 32 KiB of facts and a random key
for each sheet. The costs above were measured before this.

| Option | Verdict |
| --- | --- |
| Each sheet names the one before it | Nothing names the last, which is the likeliest to be lost. |
| The tail lists the sheets | Every write would wait for the one appender of the whole cluster. |
| Empty objects in place of purged sheets | They stop a late PUT only in a bucket, and for a day. They show no loss. |
| A binder that lists one sheet for each write | Two writes in a row before each reply. |
| A binder that holds the latest facts itself | Chosen. A small write still costs one PUT, and the merging of small sheets could go. |

It costs one entry of the log for each shard, once, and two writes in each term. Each write sends the whole binder: up to 64 KiB of facts, and about 75 bytes for
each sheet. A batch that fills a sheet waits for two writes in a row. A binder that is lost takes all its sheets with it.

## Wrong guesses

- Versions alone were to tell whether a record came before its deletion. A restore from folders gives a united record a new one,
  so that record now keeps the version that it was made from.
- A lost record's marker first got a new seqno, and then outranked the record itself when an absent holder was merged.

## Limits

- An old copy of a binder [is noticed](bugs/old_binder_passes_for_latest.md), unless its count is put back with it.
- The facts of a forgotten record cannot be saved again if all of them are lost. Every snapshot that is kept has its deletion, so
  only a restore from folders then needs the operator's word.
- Writes under earlier releases have no facts.

Since then, writes [go through the recovery log](fact-entries.md), and sheets [are sorted](sorted-facts.md).
