"""The one place where the records that an erasure struck (links.py) are added to it."""

from efface.base.digests import unpack
from efface.cluster.control.state import ClusterState
from efface.proof.custody import Debt


def debt_of(state: ClusterState, shard: int, position: int, erasures: dict[bytes, bytes]) -> Debt:
    """`erasures` are by tenant."""
    struck: dict[bytes, bytes] = {}
    for tenant, digests in erasures.items():
        if tenant in state.links and (struck_by := state.links[tenant].struck_by):
            struck |= {erasure: struck_by[erasure] for erasure in unpack(digests) if erasure in struck_by}
    return Debt(shard, position, erasures, struck)
