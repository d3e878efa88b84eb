"""Up to what time the inputs have every acknowledged write.

A whole copy speaks only for the records that its shard owned when it was made. So a range that has moved may be in no
input, though each shard has a whole copy: its new shard from before the move, and its old one from after.
"""

from collections.abc import Sequence

from efface.cluster.control.snapshots import Snapshot
from efface.cluster.control.state import ClusterState
from efface.snapshots.folders.copies import Copy


def covered_until(state: ClusterState, copies: Sequence[Copy], snapshot: Snapshot | None) -> dict[int, int | None]:
    """By shard in use: a time, 0 if that is not known, or None if some of its records may be in no input at all.

    The snapshot must be whole. It counts for no range if it is older than every copy, since nobody expects that loss.
    """
    whole = [copy for copy in copies if not copy.flaw]
    is_recent = snapshot and any(copy.state.snapshots.taken < snapshot.number for copy in whole)
    saved_ms = [snapshot.at_ms] if snapshot and is_recent else []
    times: dict[int, set[int | None]] = {}
    for key, tenant in state.tenants.items():
        if tenant.gone:
            continue
        for shard in set(tenant.shards) - times.keys():
            times[shard] = {max((copy.whole_at_ms for copy in whole if copy.shard == shard), default=None)}
        earlier = (then.starts for copy in whole if (then := copy.state.tenants.get(key)))
        for slot in set(tenant.starts).union(*earlier) if tenant.flipped_at else ():
            copied_ms = [copy.whole_at_ms for copy in whole if _speaks_for(copy, key, slot)]
            times[tenant.owner_of(slot)].add(max(copied_ms + saved_ms, default=None))
    return {shard: None if None in each else min(ms or 0 for ms in each) for shard, each in times.items()}


def _speaks_for(copy: Copy, tenant: bytes, slot: int) -> bool:
    """Also if the tenant had no record yet."""
    then = copy.state.tenants.get(tenant)
    return then is None or not then.shards or then.owner_of(slot) == copy.shard
