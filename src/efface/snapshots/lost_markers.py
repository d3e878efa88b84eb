"""A bucket may lose the archive's marker alone, as to a lifecycle rule, since that is written only once."""

from efface.base.config.settings import NodeConfig
from efface.bundle.stores.objects import takes_any_writer
from efface.bundle.succession import require_unclaimed
from efface.cluster.control.state import ClusterState
from efface.snapshots import heartbeats
from efface.snapshots.sites import Site


async def mend_marker(site: Site, config: NodeConfig, state: ClusterState) -> bool:
    """The leader's latest heartbeat shows as well that a bucket is the archive's. Files that are lost count as damage.

    A move and a restore delete the marker on purpose, and a folder's may only be on a disk that is not mounted.
    """
    snapshots, marker = state.snapshots, state.snapshots.marker
    lacking = [store for store in site.stores if not await store.get(marker)]
    if not lacking or snapshots.moving or snapshots.restoring or not all(map(takes_any_writer, lacking)):
        return False
    for store in lacking:
        heartbeat = await heartbeats.read(store, site.cluster)
        if not heartbeat or heartbeat.turn < snapshots.version[0]:
            return False
    await require_unclaimed(site.content, snapshots.own_markers)
    if not await site.has_tail_in_force(config, state):
        return False
    for store in lacking:
        await site.replace_marker(marker, store)
    return True
