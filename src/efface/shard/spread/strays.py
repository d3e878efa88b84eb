"""Records that a merge of replicas has brought back to a shard whose range they have left."""

from efface.base.items import Head, Item
from efface.cluster.control import ranges
from efface.cluster.control.model import Move
from efface.engine.catalog import TERM_SHIFT
from efface.engine.door import record_stub
from efface.engine.slice import Slice
from efface.shard.refilling import as_owned


def strays(slice_: Slice) -> list[bytes]:
    """The keys of its records in other shards' ranges. A range that is being moved is left to its mover."""
    tenant, shard = slice_.context.state.tenants[slice_.tenant], slice_.shard
    if tenant.gone or not tenant.flipped_at:
        return []
    outside = ranges.outside(ranges.edges_of(shard, tenant.starts, tenant.owners))
    keys = (key for first, end in outside for key in slice_.catalog.records_in(Move(first, end, shard, shard)))
    return [key for key in keys if tenant.writer_of(key) is not None]


def retired(slice_: Slice, keys: list[bytes]) -> list[Item]:
    """What takes the place of these strays. One that was never committed dies, and with it what was made from it.

    Its owner knows nothing of it, so a living remote record would stand for whatever is written there under its id.
    """
    state, catalog = slice_.context.state, slice_.catalog
    tenant = state.tenants[slice_.tenant]
    may_be_rebuilt = state.losses.reloaded_at.get(slice_.shard, 0) > tenant.flipped_at

    def was_never_committed(head: Head) -> bool:
        """Unless an earlier release has put it back from a snapshot, or has let it be cited in another term."""
        made = (catalog.heads[key].seqno >> TERM_SHIFT for key in catalog.ancestry.reached([head.number]))
        return not may_be_rebuilt and all(term == head.seqno >> TERM_SHIFT for term in made)

    remote = as_owned(tenant, slice_.shard, slice_.copies(keys))
    return [record_stub(item.head, set()) if item.body and was_never_committed(item.head) else item for item in remote]
