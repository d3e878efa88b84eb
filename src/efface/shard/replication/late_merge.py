"""What a shard takes from a holder that it has gone on without (cluster/control/losses.py).

An item that only the holder has may be of an acknowledged write that an old disk has lost. Far more often it was never
committed. So it is taken only where a write that came this late would be stored.
"""

from efface.base.items import Item, Kind
from efface.engine.lineage.encoding import decode
from efface.engine.slice import Slice


def fitting(slice_: Slice, items: list[Item], artifacts: bool) -> list[Item]:
    """A range may have moved, and an id may have been given another number."""
    tenant = slice_.context.state.tenants[slice_.tenant]

    def fits(item: Item) -> bool:
        head = item.head
        if head.kind is Kind.ARTIFACT:
            return artifacts and slice_.catalog.knows_all(decode(head.sources))
        return head.kind is Kind.REMOTE_RECORD or tenant.shard_of(head.key) == slice_.shard

    return list(filter(fits, items))


def harmless(slice_: Slice, items: list[Item]) -> list[Item]:
    """Without the dead ones that would replace what the shard has served, and signed for, since that erasure.

    A record with a later version is taken even so. A write commits its subjects under the old version first, so the
    erased person was truly in it.
    """

    def is_harmless(kept: Item) -> bool:
        head = kept.head
        if not head.purged or (ours := slice_.catalog.heads.get(head.key)) is None:
            return True
        return head.version > ours.version if head.kind is Kind.RECORD else head.kind is not Kind.ARTIFACT

    screened = slice_.context.door.screen(slice_, items)
    return [item for item, kept in zip(items, screened, strict=True) if is_harmless(kept)]
