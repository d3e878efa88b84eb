"""Tells the log when a shard has the vectors of its tenant's new model. A new primary finds that out again."""

from typing import NoReturn

from efface.base.tasks import every
from efface.cluster.control import commands as c
from efface.engine.slice import Slice
from efface.shard.replication.primary import Primary

CHECK_S = 0.5
REPORTS_AN_ENTRY = 1000


class _Owed:
    """The jobs that a slice had at one moment, and has had ever since. Later writes do not put the end off."""

    def __init__(self, slice_: Slice) -> None:
        self._catalog = catalog = slice_.catalog
        self._pages, self._keys = dict(catalog.waiting.pages), list(catalog.waiting.by_key)

    def is_left(self) -> bool:
        """An artifact with no content is in no search, so nothing waits for it."""
        catalog, pages = self._catalog, self._catalog.waiting.pages
        self._pages = {page: left for page, bits in self._pages.items() if (left := bits & pages.get(page, 0))}
        while self._keys and not (self._keys[-1] in catalog.waiting.by_key and catalog.readable(self._keys[-1])):
            self._keys.pop()
        return bool(self._pages or self._keys)


async def report_ends(primary: Primary) -> NoReturn:
    state, shard = primary.state, primary.replica.number
    owed: dict[tuple[bytes, int], _Owed] = {}  # by tenant, and the position from which it counts

    def has_ended(tenant: bytes, since: int) -> bool:
        if (slice_ := primary.replica.find(tenant)) is None:
            return True
        if slice_.is_renewing:
            return False
        if (tenant, since) not in owed:
            owed[tenant, since] = _Owed(slice_)
        return not owed[tenant, since].is_left()

    async def step() -> None:
        due = [(tenant, one.since) for tenant, one in state.reembedding.items() if shard in one.shards]
        for ended in owed.keys() - due:
            del owed[ended]
        if primary.is_writable and (done := [one for one in due if has_ended(*one)][:REPORTS_AN_ENTRY]):
            await primary.committed()
            await primary.mirror.propose(*(c.Reembedded(tenant, shard, since) for tenant, since in done))

    await every(CHECK_S, step)
