# A lost shard

## The problem
With one shard's three nodes destroyed, of seven, 167 of 248 erasures were open after 88 s, 140 of them in five other
tenants. A dead node can be revoked only by destroying its key, that key guarded the last copies of the lost shard, and the
node also held other shards.

## Options
None was measured against another; they differ in what they can promise.

| Option | Verdict |
| --- | --- |
| Strike the node from the other shards, and keep its key | The certificate would say that a key is destroyed which is not. |
| Deal one key for each replica | The plainest rule, but three dealings a shard where there is one a node, and a dealing before any spare can take a write. |
| Derive each replica's key from the node's, and deal one only when it must outlive the node's | Chosen. It costs nothing until a shard is lost. |

The overseer opens the dead node's key, deals the lost replica's, and only then has the node's destroyed. The node stays a
member, with a new incarnation and no key yet. Marking it revoked would not do: every change of the lost shard's members
names it, and is refused if it names a revoked node, so the shard could never come back.

A replica's key is named under the node's key that it came from, and cannot be dealt once that is destroyed. Otherwise a slow
overseer could bring it back after a certificate. Any later revocation destroys all of a node's keys.

Keys of release 0.1 seal the files directly, and a dead disk cannot be sealed again. Such a node is revoked whole, as before,
until its key has been rotated.

## Giving a shard up
- Partial or old copies on nodes that are up are emptied, not merged. They may lack a subject that was added to a
  record, and would then serve an erased person. The snapshot has the same gap, which the door closes as it loads.
- The old nodes are revoked after `evict_after_s`, not at once. They may only be cut off, and hold their keys in memory until then.
- A record that moved to another shard after the snapshot is loaded as the stand-in that it left behind. Loading it whole would
  give searches a second, stale copy, and leaving it out would take the summaries that name it.
- A record that moved to the lost shard after the snapshot is in another shard's part of it, and is not fetched. The command names those tenants.

## Measured
On seven real nodes with `evict_after_s=6`, the neighbours' erasures complete, and after the command so does the lost tenant's.
The simulation also tries the shares that are left against each replica's key: only the lost shard's still opens.
