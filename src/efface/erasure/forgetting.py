"""Takes an erased person out of the stubs that have come to a replica after it signed for her erasure, as by a move.

All other stubs lose her in the purge that their replica signs for.
"""

from efface.base.digests import unpack
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, every, paced
from efface.engine.slice import STEP_ITEMS, Slice
from efface.engine.stubs import forget
from efface.erasure import calls
from efface.shard.replica import Replica
from efface.shard.store import Store

FORGET_S = 20.0
ASK_S = 10.0


async def forget_erased_people(store: Store) -> None:
    """The sweep, or the next purge, shreds those that this replaces."""
    env = store.env

    async def step() -> None:
        if due := [(replica, one) for replica, one in store.slices() if one.catalog.naming_stubs]:
            position = store.state.position
            call = calls.ListIncomplete(position, list({slice_.tenant: None for _, slice_ in due}))
            incomplete = set(unpack(await env.net.call(Address(env.node, "coordinator"), call, ASK_S)))
            for replica, slice_ in due:
                await attempt(env.pace.run(_forget(replica, slice_, position, incomplete)))

    await every(FORGET_S, step)


async def _forget(replica: Replica, slice_: Slice, position: int, incomplete: set[bytes]) -> None:
    catalog = slice_.catalog
    async for keys in paced(list(catalog.naming_stubs), STEP_ITEMS):
        heads = [catalog.heads[key] for key in keys if key in catalog.naming_stubs]
        named = [subject for head in heads for subject in unpack(head.subjects)]
        done = slice_.context.door.logged.among(named, position) - incomplete
        if replica.find(slice_.tenant) is slice_:
            forget(slice_, keys, done)
