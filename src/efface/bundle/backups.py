"""What becomes of a copy of the bundle that stopped nodes find at their start (journal/start-on-a-backup.md).

Only the bundle can show that the nodes' folders are old, so a backup of both would pass for the present. So every copy
needs the operator's word. For one at another path, that may also be that the cluster was moved and has lost nothing.

A copy is *adopted* by writing its tail again, with a mark that the nodes then log. It is the original from then on, so
the word covers no backup that is put back later.
"""

import secrets

from msgspec.structs import replace

from efface.bundle.originals import is_in_place, tail_if_copied
from efface.bundle.stores.objects import ArchiveError, Conflict
from efface.bundle.tail import Bundle, Tail

# A hold that was forgotten keeps nothing from an erasure that is repeated.
REDO = "first place every legal hold since then again, and only then repeat every erasure, deletion and revocation"


class PutBack(ArchiveError):
    def __init__(
        self,
        bundle: Bundle,
        finding: str = "is a copy that was put in the original's place",
        may_be_moved: bool = False,
    ) -> None:
        command = f"efface cluster trust-backup NODE_DIR --bundle {bundle.store.place}"
        moved = f" If the cluster was stopped and then moved here, run `{command} --moved`. Otherwise put"
        super().__init__(
            f"the recovery bundle in {bundle.store.place} {finding}, so the nodes could serve people who were erased"
            f" after it was made.{moved if may_be_moved else ' Put'} the latest bundle and data folders back. If you"
            f" have none later, run `{command}`, which says when the copy ends; {REDO}"
        )


async def require_original(bundle: Bundle, position: int) -> None:
    """The caller's own log has come to `position`."""
    if tail := await tail_if_copied(bundle, position):
        if await is_in_place(bundle, tail):
            raise PutBack(bundle)
        raise PutBack(bundle, "is a copy of one that was written elsewhere", may_be_moved=True)


async def adopt(bundle: Bundle, tail: Tail, is_trusted: bool) -> bool:
    """False if a running node has just rewritten it."""
    marked = replace(tail, adoption=secrets.token_hex(8), is_trusted_copy=tail.is_trusted_copy or is_trusted)
    if tail.is_trusted_copy:
        marked = replace(marked, since_trust=() if is_trusted else (*tail.since_trust, tail.adoption))
    try:
        await bundle.swap(marked)
    except Conflict:
        return False
    return True


async def trust(bundle: Bundle) -> bool:
    """Takes the operator's word for a backup. False if it is the original."""
    tail = await tail_if_copied(bundle, 0)
    return tail is not None and await adopt(bundle, tail, is_trusted=True)
