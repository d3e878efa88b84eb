"""When every replica of a shard is damaged, each tries to become whole by borrowing just the items that it has lost.

One whole replica lets a primary merge them. Without one, a merge could lack records and pass for whole, so the shard is
lost until it is given up (cluster/control/reloads.py).
"""

from efface.base.items import Item
from efface.base.tasks import attempt
from efface.cluster.control.model import without
from efface.engine import loading
from efface.engine.slice import STEP_ITEMS, Slice
from efface.shard import calls
from efface.shard.replica import Replica

LEND_S = 2.0


class Lend(calls.ToShard[tuple[list[Item], int]]):
    """The items that a holder has of the first of these keys, and how many keys that covers."""

    tenant: bytes
    keys: list[bytes]


async def lend(replica: Replica, call: Lend) -> tuple[list[Item], int]:
    await replica.follower.reach(call.position)
    replica.require_open()
    return replica.peer_view(call.tenant).export(call.keys) if replica.find(call.tenant) else ([], len(call.keys))


async def mend(replica: Replica) -> None:
    if replica.is_listed_incomplete:
        for node in filter(replica.state.usable, without(replica.shard.holders, replica.env.node)):
            await attempt(_borrow_all(replica, node))
        await attempt(_report_if_whole(replica))


async def _borrow_all(replica: Replica, node: str) -> None:
    for slice_ in list(replica.damaged):
        await _borrow(replica, slice_, node)


async def _borrow(replica: Replica, slice_: Slice, node: str) -> None:
    """Only the very versions that were lost. A holder that lags may have others, and none that can be judged here."""
    keys, env = list(loading.missing(slice_) or ()), replica.env
    while keys and not slice_.closed:
        call = Lend(replica.number, replica.state.position, slice_.tenant, keys[:STEP_ITEMS])
        items, used = await env.net.call(env.store_of(node, replica.number), call, LEND_S)
        missing = loading.missing(slice_) or {}
        replica.apply(slice_.tenant, [item for item in items if item.head.seqno == missing.get(item.head.key)])
        del keys[:used]


async def _report_if_whole(replica: Replica) -> None:
    if not replica.lacks_items:
        await replica.sync(dict.fromkeys(replica.damaged, False))
        replica.require_open()
        await replica.report_damage()
