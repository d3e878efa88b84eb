"""What becomes of a copy of the bundle that stopped nodes find at their start (journal/start-on-a-backup.md).

Only the bundle can show that the nodes' folders are old, so a backup of both would pass for the present. A copy in the
original's place therefore needs the operator's word. One in another place does not, unless the original contradicts it.

A copy is *adopted* by writing its tail again, with a mark that the nodes then log. It is the original from then on, so
the word covers no backup that is put back later.
"""

import secrets

from msgspec.structs import replace

from efface.bundle.originals import is_in_place, tail_if_copied
from efface.bundle.stores.objects import ArchiveError, Conflict
from efface.bundle.tail import Bundle, Tail


class PutBack(ArchiveError):
    def __init__(self, bundle: Bundle, finding: str = "is a copy that was put in the original's place") -> None:
        super().__init__(
            f"the recovery bundle in {bundle.store.place} {finding}, so the nodes could serve people who were erased"
            " after it was made. Put the latest bundle and data folders back. If you have none later, run"
            f" `efface cluster trust-backup NODE_DIR --bundle {bundle.store.place}`, and repeat every erasure since"
        )


async def copy_from_elsewhere(bundle: Bundle, position: int) -> Tail | None:
    """The tail of such a copy, or None for the original. The caller's own log has come to `position`."""
    if (tail := await tail_if_copied(bundle, position)) and await is_in_place(bundle, tail):
        raise PutBack(bundle)
    return tail


async def adopt(bundle: Bundle, tail: Tail, is_trusted: bool) -> None:
    await bundle.swap(replace(tail, adoption=secrets.token_hex(8), is_trusted_copy=tail.is_trusted_copy or is_trusted))


async def trust(bundle: Bundle) -> bool:
    """Takes the operator's word for a copy. False if it is the original, or a running node has just rewritten it."""
    if not (tail := await tail_if_copied(bundle, 0)):
        return False
    try:
        await adopt(bundle, tail, is_trusted=True)
    except Conflict:
        return False
    return True
