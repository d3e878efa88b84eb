"""A bundle from before a restore lacks the restored cluster's marker, and its head does not open."""

from efface.base.config.settings import NodeConfig
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control.state import ClusterState
from efface.snapshots.bundle import HEAD
from efface.snapshots.sites import MARKERS, Site


async def adopt_earlier_copy(site: Site, config: NodeConfig, state: ClusterState) -> bool:
    """Makes it this cluster's own, with a head that is lost, if that is what stands in the bundle's place."""
    marker = state.snapshots.marker
    if not state.snapshots.restored_at or not await site.content.get(marker) or await site.bundle.get(marker):
        return False
    head, markers = await site.bundle.get(HEAD), await site.bundle.names(MARKERS)
    if not (head and any(map(site.is_own_marker, markers)) and await _lose_head(site, config, state, head.tag)):
        return False
    await site.leave_marker(marker)
    return True


async def drop_earlier_head(site: Site, config: NodeConfig, state: ClusterState, secret: bytes) -> None:
    """Before a new archive is begun, in a place that may have been abandoned under an earlier key."""
    if (state.snapshots.restored_at or state.snapshots.rekeyed_at) and (stored := await site.bundle.get(HEAD)):
        try:
            head = site.own_head(stored.data)
        except ArchiveError:  # the claim replaces one that is damaged, and refuses another cluster's
            return
        if not head.moved_to and not head.opens_with(secret):
            await _lose_head(site, config, state, stored.tag)


async def _lose_head(site: Site, config: NodeConfig, state: ClusterState, tag: str) -> bool:
    """The tail is read after the head. If it is ours, no later restore has written that head."""
    if not await site.has_tail_in_force(config, state):
        return False
    await site.bundle.swap(HEAD, b"lost\n", tag)
    return True
