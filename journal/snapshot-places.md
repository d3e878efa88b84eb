# Knowing that the snapshots' places are the right ones

## A marker is copied with the folder

A marker told the archive from an empty mount point, and nothing told it from a copy. A node with a copy mounted wrote its keys
there, and the snapshot was `ready` though none could be restored. The leader now rewrites a pulse in both places every three
seconds. One object answers four questions: whether the leader can still write, whether a worker has the same storage, whether a
place is in use when `efface restore` looks, and which snapshots a copy has seen finished.

The timer alone was not enough. In the simulation a copy made just after a pulse passed the worker's check. The listing at the end
of the snapshot caught it, and marked the snapshot damaged. Each snapshot now begins with a pulse of its own.

## The leader's role

The first node that could read the marker led, so one with a read-only mount held every erasure. A leader now steps back after 3 s of
errors, 9 s without a pulse, or 8 s of failing purges, and whoever leads keeps the role against nodes that are no fitter. Counting the 8 s
from the first failure was wrong for calls that hang: with their time-out of 20 s an erasure took 29 s in the simulation. It counts
from the start of the attempt, and the time-out is 10 s. Failing purges do not pass the role on during a snapshot or a rebuild, which
would begin again each time; they still make the cluster unhealthy.

## An archive that nobody finds

Deleting every snapshot used to open a new archive on the empty mount point and sign for it. It now ends in `abandoned`. That would
stay in every certificate after a mere slip with a mount, so the cluster keeps looking for the old marker, and empties the archive
if it returns.

## Moving

Keys in two places could outlive an erasure in either. Purging both would double every rule, so the archive signs for nothing from the
first key that is copied until the old ones are destroyed. Sealed content is copied before that, since it is nearly all of the bytes.

Each stage opens the archive again, which commits a head. That made the copied head look like an old one: the first moves in the
simulation ended by destroying every snapshot and taking a new one. The log now ignores versions from the freeze to the end.

## Restoring beside a living cluster

The command used to claim both places before it had checked its arguments. Now all that can refuse comes first, including a trial
founding in a temporary folder, and the nodes leave the marker themselves. A node counts as answering only if it replies, since the
kernel accepts connections for a frozen process, and the claim already covers one that thaws.

A drill copies one snapshot under a new secret, so it can be given the live places. Its nodes get numbers that the real cluster will not
reach: a machine remembers each node by cluster and name, and a later real restore would have found its names already used.
