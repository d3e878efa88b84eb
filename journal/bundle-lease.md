# The lease of the bundle, and the wait after a restore

## The problem

Two known bugs let an erased person be served, and a test showed each.

- A node took its ten-second lease from the bundle or from the snapshots' place. A restore from a *copy* of the snapshots
  claims only the copy, so an old cluster that had lost the bundle and saw the originals served on for ever.
- While the snapshots' place was away, erasures were acknowledged without the note that says how far the bundle is. A
  restore then could not tell an older copy of the bundle from the current one.

There was also a cost. The two places usually share a bucket or a mount, so any outage of it stopped all searches after ten seconds.

## The rule

Whatever lets a cluster serve, every restore must claim. That is only the bundle, so only the bundle gives a lease. The
lease is `bundle_lease_s`, 900 s by default, and whoever claims the bundle must wait it out. Every reply that waits for the bundle
also waits for the note.

## What waits

| Option | Why not |
| --- | --- |
| `efface restore` sleeps for the lease, as it did for the ten seconds | The first trial did this, with 300 s. Every restore is an outage that much longer, and the lease cannot be long |
| The new cluster serves at once, and only acknowledgements of erasures wait | Chosen. The promise begins at the acknowledgement, and the person is hidden meanwhile |
| Count the wait from the time of day of the claim, or of the tail's last write | It would often be over before the nodes start, but it compares the clocks of two machines |

Each node counts on its own clock, from when it knows that the bundle has the claim. The first to finish logs `LeasesLapsed`.
The ledger completes no later erasure before that entry, so no certificate bears a time at which the old cluster could still serve.

## The proof that the old nodes have stopped

Fifteen minutes would make every trial of a restore on one machine look broken. A lease lives only in memory, so it is enough
to see at one instant that no process has one.

| Option | Why not |
| --- | --- |
| Each old address refuses a connection | So does a firewall, another container's loopback, and a node whose serving process is starting again |
| The lock on each data folder | The folders are usually deleted, and a process can run on in a deleted folder |
| Process ids in the log | A node that restarts while the bundle is away borrows a lease under an id that the bundle never hears of |
| A lock file in `/dev/shm` or in the bundle | A file can be deleted or copied, and a bucket has no locks |
| An abstract socket for each node | The nodes are asked one after another, and a lease can pass between two questions. It also ends at a network namespace |
| The machine's id, with a new boot id | Cloned virtual machines share the first |
| A shared lock on one byte of the folder `/dev/shm` | Chosen. It stores nothing, needs no rights, and one query covers all nodes |

A *host* is the kernel's boot id with that folder's device and inode, so two processes have the same host only if each sees the
other's locks. I had overlooked that virtual machines cloned from one memory image share all three, so the node's address is part of it too.
Nodes in separate network namespaces of one machine therefore wait. The lock belongs to a descriptor that all processes of one boot inherit, like the memory that holds the lease.
The byte depends on the cluster and the generation. So the new nodes can ask, and go on asking, and a recovery needs no code of its own.

The bundle must know where leases can be. Nodes log their host, and while all have the same, no lease is taken or borrowed elsewhere.
`models/leases.py` (7,499 states) catches six ways to get this wrong. Two were in my first design: a node locked only when a
peer's answer had come, and a look that was paused for long still gave a lease. A longer `bundle_lease_s` counts only once the bundle has it.

My first version took the whole lease only at the second or third look after a founding, and a test that took the bundle away at
once lost its searches after ten seconds. A node now writes new terms to the bundle and looks again without waiting for its turn.

## Clones that both use loopback

The address does not tell two clones apart if both use loopback. A simulation showed the leak: the old nodes ran on without their
bundle, a restore on a clone saw no lock, and an erased record was still served after the acknowledgement.

| Option | Why not |
| --- | --- |
| No proof on loopback | That is where nearly every trial of a restore runs, and each would wait for 15 minutes |
| The machine's other addresses, or its hardware's ids | Clones behind address translation have the same ones, and a laptop's change |
| The hypervisor's generation id | Linux does not show it to programs |
| One random number for each machine or cluster, in `/dev/shm` | An image that was made after any earlier run carries it into every clone |
| A random trace of each start, in `/dev/shm` and in the log | Chosen. A clone has only the traces of starts from before its image was made |

A node takes a whole lease on the common host only once the bundle has the trace of its start, and the proof needs all of those traces.
A node that does not find the trace of its own last start says so, and earlier leases are then in doubt, as after a move to another host.
Deleting the traces only makes a restore wait.

This leaves an image of a machine *while its nodes run*, resumed twice. Nothing inside one copy can show that the other exists, and
the two would also share each node's key and its vote in etcd. The manual names that among the assumptions.

## What it costs

- An outage of the bundle alone stops tenants after 15 minutes. Before, it never did while the snapshots' place answered, or if there
  were no snapshots. An outage of both is borne for 15 minutes instead of ten seconds.
- On several machines or containers, and on one that has rebooted since the old nodes ran, erasures get 503 for the first 15 minutes
  after a restore or a recovery. They hide at once.
- While there are snapshots and their place is away, erasures, changes of subjects, tokens and settings get 503, as they do without the bundle.
- Each node adds one small entry to the log when its host changes, and at each start if all nodes have one host. Each start adds 16 bytes to a file in `/dev/shm`.
