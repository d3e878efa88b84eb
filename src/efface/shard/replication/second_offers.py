"""A merge meets artifacts in any order, and may turn one down because its parent has yet to be taken."""

from collections.abc import Callable

from efface.base.items import Item
from efface.base.tasks import paced
from efface.engine.lineage.sources import unpack
from efface.engine.slice import STEP_ITEMS
from efface.shard.replica import Replica


class SecondOffers:
    """Offers a member's living artifacts again, for as long as that brings any of them to life here."""

    def __init__(self, replica: Replica, adopt: Callable[[bytes, list[Item]], None]) -> None:
        self._replica, self._adopt = replica, adopt
        self._refused: list[tuple[bytes, Item]] = []

    def offer(self, tenant: bytes, items: list[Item]) -> None:
        self._adopt(tenant, items)
        self._refused += [(tenant, item) for item in items if item.head.sources and self._is_refused(tenant, item)]

    async def finish(self) -> None:
        count = 0
        while len(self._refused) != count:
            refused, self._refused, count = self._refused, [], len(self._refused)
            async for some in paced(sorted(refused, key=lambda each: _last_read_at(each[1])), STEP_ITEMS // 4):
                for tenant, item in some:
                    if not self._replica.state.tenants[tenant].gone:
                        self.offer(tenant, [item])

    def _is_refused(self, tenant: bytes, item: Item) -> bool:
        head, slice_ = item.head, self._replica.find(tenant)
        if head.purged or not slice_ or not unpack(head.sources)[0].citations:
            return False
        return (ours := slice_.catalog.alive(head.key)) is None or ours.seqno < head.seqno


def _last_read_at(artifact: Item) -> int:
    """It is higher for a child than for the version of its parent that it was made from."""
    return max(unpack(artifact.head.sources)[0].read_at)
