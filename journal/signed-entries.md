# What a node believes of an outside etcd

## The problem

[A removed node could append to the log](bugs/removed_node_appends_to_outside_etcd.md), since we cannot shut it out of the operator's etcd.

| Option | Why not, or why |
| --- | --- |
| A MAC under the cluster's secret | A removed node has that secret. |
| A signature inside each entry | Every log grows by it for ever, and old logs, restores and recoveries each need an exception, which a forger could claim too. |
| Believe an entry once a voter says that it voted for it | It needs no format, but one call for each entry and node, and it stalls if only etcd still has the entry. |
| A signature around the entry, in etcd alone | Chosen. The log, the bundle and receipts do not change. |

No exception is needed for restores, joins or old entries, because etcd was never the only source: a node gets what it cannot check
from its peers, as it gets what etcd has trimmed. Whoever appends a lost entry again signs it anew. The signature covers the position, the founding and
the era, so that no true entry can be moved to where it would look like a fork.

## What needed care

- **A node that was down may not know of a withdrawal,** and the removed node could sign an entry into the part of etcd that it has yet to
  read. So until its start is logged, a node reads etcd only when its peers have nothing more for it, and takes only what the bundle has too. A running node that lags [can still be misled so](bugs/removed_node_appends_to_outside_etcd.md).
  It then holds another log than the voters, who agree to none of its entries. The first version asked the peers only for entries that it knew to
  exist. After a recovery on real nodes, the others then took 45 s to hear of the new era, so a starting node now polls them.
- **The last entry of 0.2.0 may be in etcd alone,** unsigned. A node takes unsigned entries while its own log ends with one of an earlier format.
  The first start under this release ends that.
- **The tip is not signed.** A node gave up its log for a tip that it did not have. It now wants the signed entry.

The nodes do not write over a foreign entry. The writer could do it again at once, and the operator has to hear of it. `cluster recover` begins under new keys in etcd.
