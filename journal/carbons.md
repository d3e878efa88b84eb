# From seven nodes up, writes are copied to the bundle

## The problem

Three of seven nodes are a minority, and can hold all replicas of a shard. When their disks were destroyed, a give-up
[lost the writes since the snapshot](bugs/minority_holds_all_replicas.md).

## The design

The primary notes the key of each item that it puts. Before a reply it exports those items from the slice into a *carbon*, and lists
that in the write of [the binder](facts.md#the-binder) for which the reply waited already. Together the carbons are a partial replica,
as a spare is, and a give-up merges them by the same rule: the highest seqno wins, and all pass the door. No options were timed.

| Question | Choice | What was rejected |
| --- | --- | --- |
| Where? | The bundle | Replicas on a majority would be 26 copies on 51 nodes. |
| In the sheets? | In objects of their own | A purge would read and judge content, and facts stay until the oldest snapshot goes. |
| Clients' writes, or all items? | All, as of one step of the loop | A posted artifact would come back as an orphan, without the remote record or the built summary that it cites. |
| Taken when they are put, or when saved? | When saved | While the bundle is away, jobs would fill the memory with content that erasures must reach. |
| What does a purge drop? | Each carbon with an item of the tenant that is dead or has changed in the slice. Its keys are exported again | An old version of an artifact may have had an ancestor that the present one lacks, so today's lineage cannot clear it. |
| A late PUT, or an old copy of a carbon? | Its random key is only in the binder | Deleting it at the next listing leaves it readable after the certificate. |
| Under which secret? | Also the snapshots', which is dealt in shares | The cluster's secret is in every node's folder, a revoked one's too. |
| A commit whose primary died before its carbon? | Carbons say how far each tenant is copied, and the next primary exports what is above | Waiting for the client's repeat misses the sources of later artifacts. |
| The place that a move leaves? | The snapshots sign after the nodes, and not until it is cleared | A wait of its own in the purge. Its test passed without it. |
| In a restore? | At first they were dropped. [Now they stay](carbon-bases.md#a-restore), unless the operator goes back | |
| With no snapshots? | None are made | They would never go, and no certificate would list a bundle that is abandoned with them. |

## Wrong guesses

- An equal seqno was to show that the slice has a carbon's item. But a give-up turns a record that has moved into a remote record with the same
  seqno, which no erasure need reach. So the kinds are compared too. That comes from reading: no test fails without it.
- Saving first waited until the primary took writes. But a new primary finishes redactions before that, and each needs its carbon.

## Cost

Only from seven nodes up. It has not been measured.

- A group of commits waits for two more PUTs, side by side, before that of the binder. The primary reads each changed item back.
- The bundle holds the content of about two intervals between snapshots, or a tenth of the shard if that is less. The binder grows by about 75 bytes for each 256 to 512 items.
- A new primary reads every carbon's summary before its first reply, and keeps 18 bytes for each item in them.
- Every purge needs the bundle, and copies the living items of each carbon that it drops. Redactions and spreads wait for a carbon.
- Each carbon takes one X25519 exchange, [so that no write needs the snapshots' key](bugs/writes_need_snapshot_shares.md).

## What is left

- A large shard's writes from before a lost binder or a damaged snapshot are exposed until [an interim snapshot](carbon-bases.md) is whole.
- The operator had to give the shard up. [Now the cluster does](lossless-give-ups.md), if nothing is missing.
- Nobody read a carbon's items before a give-up. [Now its primary does](bugs/write_backups_never_read_back.md).

## The checks

At first every simulated give-up skipped the carbons unless its test asked for them. With them on, 19 of about 900 cases in the files that
mention a give-up failed, in tests that count on a write being lost. Those now ask for `losing_writes()`, and the random lives run both ways.

A binder's bytes differed from one process to the next, since facts were saved again in the order of a hash table. `keys_in_steps` now sorts.
