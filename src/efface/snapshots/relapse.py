"""A copy of the bundle from before a restore lacks the restored cluster's marker, and its head does not open."""

from efface.base.config.settings import NodeConfig
from efface.bundle.tail import Bundle
from efface.cluster.control.state import ClusterState
from efface.snapshots.bundle import HEAD
from efface.snapshots.sites import MARKERS, Site


async def adopt_earlier_copy(site: Site, config: NodeConfig, state: ClusterState) -> bool:
    """Makes it this cluster's own, with a head that is lost, if that is what stands in the bundle's place.

    The tail is read after the head. If it is ours, no later restore has written that head.
    """
    marker, known = state.snapshots.marker, state.bundle
    if not state.snapshots.restored_at or not await site.content.get(marker) or await site.bundle.get(marker):
        return False
    head, markers = await site.bundle.get(HEAD), await site.bundle.names(MARKERS)
    tail = await Bundle.of(config, site.bundle).read()
    is_ours = tail and not tail.moved_to and (tail.origin, tail.generation) == (known.origin, known.generation)
    if not (head and is_ours and any(map(site.is_own_marker, markers))):
        return False
    await site.bundle.swap(HEAD, b"lost\n", head.tag)
    await site.leave_marker(marker)
    return True
