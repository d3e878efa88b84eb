"""Takes the snapshots along from places that are abandoned and can still be read. It writes nothing to those.

No earlier leader can be shut out there, so the log has stopped taking its receipts (cluster/control/snapshots.py).
The copy is a new archive with a marker of its own, and certificates list the old one as abandoned.
"""

from efface.bundle.stores.objects import ArchiveError, fetch
from efface.cluster.control.snapshots import Snapshots
from efface.snapshots.bundle import HEAD
from efface.snapshots.move.copying import Confirm, Copies
from efface.snapshots.sites import Site


async def salvage(
    copies: Copies, source: Site, target: Site, snapshots: Snapshots, move: str, confirm: Confirm
) -> None:
    """It can be repeated. The new marker comes last."""
    await source.require_marker(old_marker := snapshots.marker)
    if await target.has_marker(marker := target.new_marker(move)):
        return
    await target.require_marker(f"moves/{move}")
    head, replaced = await fetch(source.bundle, HEAD), await target.bundle.get(HEAD)
    await copies.mirror(source, target, snapshots.archive, confirm)
    await source.require_marker(old_marker)  # what was not found was not missed on an empty mount point
    await target.require_marker(f"moves/{move}")
    if (await fetch(source.bundle, HEAD)).data != head.data:
        raise ArchiveError(f"{source.bundle.place} has changed while it was copied")
    await confirm()
    if target.bundle is not source.bundle:
        await target.bundle.swap(HEAD, head.data, replaced.tag if replaced else None)
    await target.leave_marker(marker)
