# A spread to a full disk froze half a tenant

**Found by** a tester (a model), with `frozen_range_never_thaws`.

**How it showed.** One node was within its reserve, and a tenant was spread to a shard on it. Half of the tenant's records took
no write until space was freed, and no snapshot ended.

**Cause.** The mover froze the range after a `Flush`, which does not ask for room. The copy did ask, and nothing thaws a range.

**Options.** An `AbortMove` needs two entries and the target's word that it has dropped its copies, or a stale copy would lack a
later subject. So it fails when the target is away, and adds a state. A range is bounded, so it is simpler always to finish it.

**Fix.** Before the freeze the mover sends the copy's own call with no records, so both ask the same. Once frozen, the range may
use the reserve, as a replica that catches up does. A target that refuses no longer holds up moves to other shards.

**Tests.** The first two in `tests/simulation/restores/test_ended_waits.py`.

**Cost.** One range of about 16,000 chunks may come out of the reserve. If that is gone too, the range waits until the node has
left the shard.
