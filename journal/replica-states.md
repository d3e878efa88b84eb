# One state machine for a replica

## The problem

Whether a replica was whole followed from four lists in `Shard`, six maps in `Losses` and five flags in `Replica`. The gate, the
primary, the custodian and the census each combined some of them by hand. Slow members were about to add one more state.

## What was built

The log's state has one `Holder` for each shard and node, with a role, its doubts and two disk stamps. It changes only by the table in
`cluster/control/holders.py`. The lists, such as `trusted` and `holders`, are derived once for each version of a shard. On the node,
`shard/phases.py` derives one phase, and `may_read`, `may_write`, `may_witness` and `may_sign` follow from that.

| Option | Verdict |
| --- | --- |
| One enum for the role and the doubts together | Rejected. Doubts are independent of the role and of each other, and random logs reached 98 different records. |
| Store the local phase, and move it at each event | Rejected. A stored phase can lag behind the log entry that ends it, which a derived one cannot. |
| Forget a holder's doubts when it is released | Rejected. Earlier releases kept them, and a replay must give the same state. |
| Keep the lists stored, and derive the record | Rejected. It needs no conversion, but every command would still edit the lists by hand. |

Two orders are part of the state. The order of the members decides who takes over. The order of the custodians is that of a certificate,
and so decides the hash of its leaf.

## How it was checked

600 random logs of 80 commands each, on three to seven nodes, were applied by the code before and after. After every command the old
checkpoint was converted and compared with the new state. That found one difference, in the order of custodians when a restore uses a
node's name again. After it was mended all 48,000 states were equal. The samples of all four releases open.

One rule became stricter. A primary now takes no client's write while its records are regaining subjects, as it already answered no read.
