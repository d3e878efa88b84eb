"""The one place where the keys that an erasure struck (links.py) or retired (redactions.py) are added to it."""

from efface.base.digests import united, unpack
from efface.cluster.control.local_log import Tombstones
from efface.cluster.control.state import ClusterState
from efface.proof.custody import PurgeTask


def purge_task_of(
    state: ClusterState, logged: Tombstones, shard: int, position: int, erasures: dict[bytes, bytes]
) -> PurgeTask:
    """`erasures` are by tenant."""
    struck: dict[bytes, bytes] = {}
    for tenant, digests in erasures.items():
        if tenant in state.links and (struck_by := state.links[tenant].struck_by):
            struck |= {erasure: struck_by[erasure] for erasure in unpack(digests) if erasure in struck_by}
        if state.tenants[tenant].redacted_at:
            for erasure, keys in logged.redactions.taken_by(list(unpack(digests)), state.position).items():
                struck[erasure] = united(struck.get(erasure, b""), keys)
    return PurgeTask(shard, position, erasures, struck)
