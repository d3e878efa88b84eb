# A write waits for one entry of the recovery log, and the binder is its checkpoint

## The problem

Each write with a [fact](facts.md) swapped its shard's whole binder, and then [a count](bugs/old_binder_passes_for_latest.md). Each was followed by a look at the gate. From seven nodes up, two
objects of a [carbon](carbons.md) came first. So a reply waited for four to six requests in a row, no two shards shared any, and nothing was acknowledged while `bundle_path` was away.

The least that the promises allow is one write outside the cluster, after the commit. The recovery log shares that write between all shards.

## The design

An entry has the facts, the last seqno and, from seven nodes up, the changed items. It is sealed when a call asks for it, and sent when the members have synced, beside the round that shows
the change. `models/entries.py` has the rules, in 670,000 states, and catches ten planted mistakes.

| Question | Choice | What was rejected |
| --- | --- | --- |
| Who has the entries' key? | The binder has the private half, and the control log the public one | A shared key in the members' memory needs a message of its own, and is gone once they restart. A key in the last entry may have been dropped since. Either way, a new primary could not tell that a late checkpoint of its predecessor keeps it. |
| When is it dropped? | At a purge, if an entry under it may name the person | At every checkpoint would cost an entry of the control log for each shard and minute, for ever. |
| Who may write one? | It is signed, with the key that signs the binder | A code made from the two keys could be forged by any node's folder, which opens the binder. |
| How many are on their way? | Up to eight, which count in order | With one at a time, a write would wait for the one before it, then for the recorder's last request, and then for its own. |
| How does a lost one show? | Each says how many were durable when it was sealed | A hole in the numbers alone is no sign, since a crash leaves those too. |
| What does a new primary do with earlier entries? | It puts their facts into sheets, and their items into carbons, still sealed | Taking them from its slices misses a deletion that a later write has undone, and a forgotten marker. It also serves no shard that has lost its disks. |
| What does it copy before it shows anything, with no binder? | All after the last record or artifact that its replica had shown | The carbons say that exactly, but they are at home. Copying only what is held back misses the remote record that an artifact cites. |
| A large batch? | Its items go straight to a checkpoint. If that fails or takes 3 s, they go as entries | As entries alone, an import would pass through one recorder, and be written twice. Its facts do go as entries, since a checkpoint for each batch left small sheets. |

A checkpoint comes once a minute, at a purge, and after 1 MB of facts or 8 MB of entries.

## What it gains

Requests to the bundle before the reply to a lone write, counted in `tests/simulation/bundle/test_entries.py` and in the code:

| | Before | Now |
| --- | --- | --- |
| Three nodes | 2 writes and 2 reads, in a row | 1 write and 1 read, shared with all shards, and beside the confirmation. With no mirror, a copy is written at the same time |
| Seven nodes | 4 writes and 4 reads, in six steps | The same 1 and 1 |

It costs a signature for each entry, and one entry of the control log for a purge that drops a key. From seven nodes up, each item is read back and written twice: for its entry, and for its carbon.

## Wrong guesses

- The binder was to hold two keys, the present one and the next. The model showed that after a restore, the lost cluster may have used the next one too. So each primary makes its own spare.
- The stand-ins of `access.py` and the merging of small carbons were to go. But a purge still needs the home, which one node may not reach, and a checkpoint a minute makes 1,440 small carbons a day.
- A purge forgot whom it had sealed to a key that the binder had lost, since nobody can read such an entry. But those facts were still in memory, and the next checkpoint would have written them.

## What is left

- Nothing names a shard's last entry. If it is deleted from every place, or from [both folders of a bundle with no mirror](bugs/last_entry_in_one_object.md), and the nodes are lost before the next checkpoint, a restore does not notice. Only a second write before the reply would show that.
- A new primary that cannot read a mirror which it needs saves all its facts again, and a restore needs the operator's word until then. Seqnos in the binder for every tenant would narrow that to a minute's.
- From seven nodes up, a primary that has just restarted does not know what was shown. If the home stays away for 3 s, it hands over to a replica that has gone on serving.
  If all have restarted, they wait for the home. A note of what was shown on each disk would cost a sync, and asking a peer a second way to begin a term.
