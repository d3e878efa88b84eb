"""Takes the person out of the stubs of her records, which then only keep their ids from being used again.

A replica does so in the purge that it signs for, since the log can tell the snapshots which records she had gained.
Where it cannot, they learn that from the stubs, which therefore name her until her erasure is complete.
"""

from efface.base.digests import unpack
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, every, paced
from efface.engine.purge import forget
from efface.engine.slice import STEP_ITEMS, Slice
from efface.erasure import calls
from efface.shard.replica import Replica
from efface.shard.store import Store

FORGET_S = 20.0
ASK_S = 10.0


def snapshots_need_stubs(slice_: Slice) -> bool:
    """Whether a stored row may lack a subject of its record, and the log too.

    The id of a saved record that was lost may have been written anew about other people. Any restore may lose
    one of a spread tenant, since a remote record can be saved without its record.
    """
    state = slice_.context.state
    is_spread = len(state.tenants[slice_.tenant].shards) > 1
    may_be_anew = state.losses.latest_at if is_spread else state.losses.has_lost_saved
    return bool(state.snapshots.marker and (may_be_anew or not slice_.context.door.logged.has_all_gains))


async def forget_erased_people(store: Store) -> None:
    """For the stubs that are left. The sweep, or the next purge, shreds those that this replaces."""
    env = store.env

    async def step() -> None:
        if due := [(replica, one) for replica, one in store.slices() if one.catalog.naming_stubs]:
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
        if replica.find(slice_.tenant) is slice_:
            forget(slice_, keys, done)
