# A node outside the shard knows how far the bundle has come

## The problem

A [give-up with no operator](lossless-give-ups.md) took the bundle's word that it had every write. If the bundle had gone back to a copy from
[the last minute](bugs/older_bundle_passed_for_proof.md), or its only mirror to any copy, the shard served without acknowledged writes, and the old
replicas were revoked. Waiting would have lost nothing.

## Options

None was timed against another.

| Option | Verdict |
| --- | --- |
| Log the binder's count more often, or put it into heartbeats | It shortens the window, and proves nothing |
| A live node writes a counter to each place, and remembers it | The same: a copy may be taken and put back between two counts |
| Ask the recorder | In a folder that is the lost primary itself, and in a bucket any voter may stand in |
| Tell a node while the entry is on its way | After a crash it could not tell an entry that never landed from one that was lost, so most losses under load would need an operator |
| Tell a majority of the voters | Three calls for one, and voters are replaced just when a shard is lost |
| **Tell one node, which the log names, once the entry has landed** | Chosen |

## The design

From seven nodes up, a primary tells its witness the last entry with none missing before it, and the binder's count. Only then is a change shown or acknowledged.

- The witness keeps that in memory under a random token, so one that has restarted vouches for nothing.
- If it is 0.1 s late, or has become a holder, the primary names another through the log. That entry has the numbers too, so with no witness the log is one.
- Once a shard is seen to be lost, its witness is recalled and its last word is logged. So does the primary of an idle shard, within 90 s. The proof reads only the log.
- A give-up needs the last word of each term, and a bundle that reaches it. The binder keeps where each earlier term was found to end, since
  a new primary's first writes would otherwise cover the hole. Those terms are forgotten once it has copied their writes again.
- An operator's give-up accepts the loss, and status warns if the bundle falls short of a witness. A restore clears them all.

## Cost

One small call for each entry, after its sync or PUT, which writes in flight share. The first write after an idle minute waits for one entry of the log.
Smaller clusters pay nothing.

## Wrong guesses

Entries were sought in the bundle's present generation. But `cluster recover` begins a new one, and a sound bundle then looked old.

The last word of an idle shard made its next write need the log, so no such shard took one while an outside etcd was down. With an outside etcd
a primary now keeps its witness, and asks it each minute whether it still knows the token.

## What is left

- A witness that answers within 0.1 s is kept, and each write pays its time: with 90 ms more to that node, simulated writes took 116 ms, and not 28.
- If the witness restarts or dies in the seconds around the loss, the shard waits for an operator. So it does after a power cut of all nodes under load.
- Until version 7 nobody is told, and a give-up goes by the binder's count alone.
- No model has the witness.
