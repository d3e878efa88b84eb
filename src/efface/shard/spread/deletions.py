"""Tells a tenant's first shard of another shard's deletions, and of writes that undo one, before they are acknowledged.

Each of its replicas decides from its own memory which artifacts an erasure leaves a parent to be rebuilt from. The
artifacts themselves follow a deletion later, with the next report of changes (jobs/refresh.py).
"""

from efface.base.errors import Unavailable
from efface.base.tasks import attempt_for_client
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary
from efface.shard.spread.remote_parents import RemoteParents


class NoteDeletions(calls.ToPrimary[bool]):
    """To the tenant's first shard."""

    is_deleted: dict[bytes, bool]  # by record


async def untold_deletions(primary: Primary, tenant: bytes, records: list[bytes]) -> list[bytes]:
    """Tells whether these committed records are deleted. Returns them if the first shard cannot be reached."""
    slice_, first = primary.replica.find(tenant), primary.state.tenants[tenant].shards[0]
    if not records or not slice_ or slice_.shard == first:
        return []
    is_deleted = {key: key in slice_.catalog.markers for key in records}
    is_told = await attempt_for_client(ask_primary(primary.follower, first, NoteDeletions, tenant, is_deleted))
    return [] if is_told else records


async def note_deletions(primary: Primary, call: NoteDeletions) -> bool:
    await primary.writable()
    if slice_ := primary.replica.find(call.tenant):
        known = filter(None, map(slice_.catalog.alive, call.is_deleted))
        parents = [head.key for head in known if head.deleted != call.is_deleted[head.key]]
        if (await RemoteParents(primary, call.tenant).describe(parents)).unreachable:
            raise Unavailable("a shard with a record that has been deleted cannot be reached")
        await primary.committed()
    return True
