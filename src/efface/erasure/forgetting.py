"""Takes the person out of the stubs of her records, once her erasure is complete.

Until then a stub names her, since that is how the snapshots learn which records she had. Afterwards it only keeps the
record's id from being used again. Each replica does this for itself: the seqno stays, so they still agree.
"""

from functools import partial
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.items import Item
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, every, paced
from efface.engine.heads import Heads, Rows, keys_in
from efface.engine.purge import STUBS_A_STEP, put_stubs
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

    def take(keys: list[bytes], in_slots: bool) -> tuple[Rows, Heads]:
        rows = catalog.heads.find(keys_in(b"".join(filter(catalog.naming_stubs.__contains__, keys))))
        if in_slots:  # a frame that lost its slot here would be taken for a leftover until the next purge
            rows = rows[catalog.heads.places_at(rows)["length"] == 0]
        heads = catalog.heads.heads_at(rows)
        named = heads.subjects.tolist()
        done = slice_.context.door.logged.among(list(dict.fromkeys(named)), position) - incomplete
        stubs = heads.stubs(np.array([subject not in done for subject in named], bool))
        changed = np.flatnonzero(stubs.fields["subjects"] != heads.fields["subjects"])
        return rows[changed], stubs.take(changed)

    async for keys in paced(list(catalog.naming_stubs), STUBS_A_STEP):
        async with slice_.upkeep:
            if replica.open and replica.find(slice_.tenant) is slice_:
                with slice_.closing_on_failure():
                    await put_stubs(slice_, partial(take, keys, True))
        if not any(key in catalog.naming_stubs for key in keys):
            continue
        rows, stubs = take(keys, False)
        ends = stubs.fields["subjects"].cumsum().tolist()
        items = [
            Item(replace(catalog.heads[key], subjects=stubs.subjects[start:end].tobytes()), None)
            for key, (start, end) in zip(catalog.heads.keys_at(rows), pairwise([0, *ends]), strict=True)
        ]
        async for some in paced(items, STEP_ITEMS):
            if replica.find(slice_.tenant) is slice_:
                replica.apply(slice_.tenant, [item for item in some if catalog.heads.holds(item.head)])
