"""Tells the log when a shard has the vectors of its tenant's new model. A new primary finds that out again."""

import asyncio
from typing import NoReturn

from efface.base.tasks import every
from efface.cluster.control import commands as c
from efface.engine.renewal import has_lost_vector
from efface.engine.slice import Slice
from efface.engine.waiting import PAGE
from efface.shard.replication.primary import Primary

CHECK_S = 0.5
REPORTS_AN_ENTRY = 1000


class _Owed:
    """Goes once through the items that wait, and stops at each that has lost a vector until it has the new one.

    An item that never had a vector does not put the end off: there may be no embedder, or new writes without end.
    """

    def __init__(self, slice_: Slice) -> None:
        self._slice, catalog = slice_, slice_.catalog
        pages = (catalog.keys_of(range(page * PAGE, (page + 1) * PAGE)) for page in list(catalog.waiting.pages))
        self._pages, self._keys = pages, list(catalog.waiting.by_key)

    async def is_left(self) -> bool:
        slice_ = self._slice
        catalog = slice_.catalog
        while True:
            if self._keys:
                key = self._keys[-1]
                if key in catalog.waiting and catalog.readable(key) and has_lost_vector(slice_.stored(key)):
                    return True
                self._keys.pop()
            elif (page := next(self._pages, None)) is not None:
                self._keys = catalog.waiting.among(page)
            else:
                return False
            await asyncio.sleep(0)


async def report_ends(primary: Primary) -> NoReturn:
    state, shard = primary.state, primary.replica.number
    owed: dict[tuple[bytes, int], _Owed] = {}  # by tenant, and the position from which it counts

    async def has_ended(tenant: bytes, since: int) -> bool:
        if (slice_ := primary.replica.find(tenant)) is None:
            return True
        if slice_.is_renewing:
            return False
        if (tenant, since) not in owed:
            owed[tenant, since] = _Owed(slice_)
        return not await owed[tenant, since].is_left()

    async def step() -> None:
        due = [(tenant, one.since) for tenant, one in state.reembedding.items() if shard in one.shards]
        for ended in owed.keys() - due:
            del owed[ended]
        if primary.is_writable and (done := [one for one in due if await has_ended(*one)][:REPORTS_AN_ENTRY]):
            await primary.committed()
            await primary.propose(*(c.Reembedded(tenant, shard, since) for tenant, since in done))

    await every(CHECK_S, step)
