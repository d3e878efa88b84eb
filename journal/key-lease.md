# A key's lease is two minutes, whatever `evict_after_s` is

## The problem

One setting said both how long a node may be away before its place is taken, and how long it may keep its key in memory. So replacing a dead node
[hastened no erasure](bugs/removed_node_keeps_key.md). With `evict_after_s=1200`, one run's last certificate took 746 s, and the default is an hour.

Silence is the only sign that a node has dropped its key, since a firewall can fake every other. So the wait can shrink only with the lease.

| Option | Verdict |
| --- | --- |
| The operator says that the node is stopped | The certificate would rest on that word, and list the node as `abandoned` for good. |
| A short lease, which a look at the bundle renews too | It spares a load only when every node is cut off from the others and not from the bundle. It must also be right for mirrors, moves and abandoned bundles. |
| Half a minute | Turned down before: an ordinary partition would end with a load. |
| **Two minutes, or `evict_after_s` if that is less** | Chosen. It is the time after which a node is no longer taken to be restarting, and its spares are filled. |

None was timed. A node that is merely away is still revoked only after `evict_after_s`, since that costs a copy of all its replicas.
One whose last start was under an earlier release gets the long lease, and so does a sick one, which may be renewing it.

On three real nodes with the default settings, a killed node was replaced at once, and its erasure completed after 120 s. That is one run.

## Cost

A node that reaches no majority for 108 s loads its replicas again. If a minority was cut off, the others serve meanwhile. If a majority was down, it loads
at the same time as they do. Only an outage of the whole network is longer by one start. From eleven nodes up, nodes that have started again wait for
`bundle_lease_s` before they recover the control store unasked, so that recovery comes later if it could not be made in the first 108 s.
