"""Records that a merge of replicas has brought back to a shard whose range they have left."""

from msgspec.structs import replace

from efface.base.items import Head, Item
from efface.cluster.control import ranges
from efface.engine.catalog import TERM_SHIFT
from efface.engine.door import record_stub
from efface.engine.slice import Slice
from efface.shard.reloading import as_owned


def misplaced(slice_: Slice) -> list[bytes]:
    """The keys of its records in other shards' ranges."""
    tenant = slice_.context.state.tenants[slice_.tenant]
    outside = ranges.outside(ranges.edges_of(slice_.shard, tenant.starts, tenant.owners))
    return [key for span in outside for key in slice_.catalog.heads.records_between(*span)]


def strays(slice_: Slice) -> list[bytes]:
    """Those of the misplaced records that are not left to its mover."""
    tenant = slice_.context.state.tenants[slice_.tenant]
    if tenant.gone or not tenant.flipped_at or slice_.shard in tenant.handing_over:
        return []
    return [key for key in misplaced(slice_) if not tenant.is_moving(key)]


def retired(slice_: Slice, keys: list[bytes]) -> list[Item]:
    """What takes the place of these strays. One that was never committed dies, and with it what was made from it.

    Its owner knows nothing of it, so a living remote record would stand for whatever is written there under its id.
    """
    state, catalog = slice_.context.state, slice_.catalog
    tenant = state.tenants[slice_.tenant]
    may_be_rebuilt = state.losses.reloaded_at.get(slice_.shard, 0) > tenant.flipped_at

    def was_never_committed(head: Head) -> bool:
        """Unless an earlier release has put it back from a snapshot, or has let it be cited in another term."""
        made = (catalog.heads[key].seqno >> TERM_SHIFT for key in catalog.lineage.reached([head.number]))
        return not may_be_rebuilt and all(term == head.seqno >> TERM_SHIFT for term in made)

    remote = as_owned(tenant, slice_.shard, slice_.copies(keys))
    return [_dropped(item.head) if item.body and was_never_committed(item.head) else item for item in remote]


def _dropped(head: Head) -> Item:
    """It has no version, which tells it from the stub of a record that was erased."""
    return record_stub(replace(head, version=0), set())


def is_dropped(head: Head) -> bool:
    return head.purged and not head.version
