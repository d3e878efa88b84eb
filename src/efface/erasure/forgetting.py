"""Takes the person out of the stubs of her records, once her erasure is complete.

Until then a stub names her, since that is how the snapshots learn which records she had. Afterwards it only keeps the
record's id from being used again. Each replica does this for itself: the seqno stays, so they still agree.
"""

from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.items import Item
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, every, paced
from efface.engine.slice import STEP_ITEMS, Slice
from efface.erasure import calls
from efface.shard.replica import Replica
from efface.shard.store import Store

FORGET_S = 20.0
ASK_S = 10.0


async def forget_erased_people(store: Store) -> None:
    """The sweep, or the next purge, shreds the stubs that this replaces."""
    env = store.env

    async def step() -> None:
        if due := [(replica, slice_) for replica, slice_ in store.slices() if slice_.catalog.naming_stubs]:
            position = store.state.position
            call = calls.ListIncomplete(position, list({slice_.tenant: None for _, slice_ in due}))
            incomplete = set(unpack(await env.net.call(Address(env.node, "steward"), call, ASK_S)))
            for replica, slice_ in due:
                await attempt(env.pace.run(_forget(replica, slice_, position, incomplete)))

    await every(FORGET_S, step)


async def _forget(replica: Replica, slice_: Slice, position: int, incomplete: set[bytes]) -> None:
    catalog = slice_.catalog
    async for keys in paced(list(catalog.naming_stubs), STEP_ITEMS):
        heads = [catalog.heads[key] for key in keys if key in catalog.naming_stubs]
        named = [subject for head in heads for subject in unpack(head.subjects)]
        done = slice_.context.door.logged.among(named, position) - incomplete
        stubs = [
            Item(replace(head, subjects=b"".join(s for s in unpack(head.subjects) if s not in done)), None)
            for head in heads
            if not done.isdisjoint(unpack(head.subjects))
        ]
        if stubs and replica.find(slice_.tenant) is slice_:
            replica.apply(slice_.tenant, stubs)
