"""Takes the snapshots along from places that are abandoned and can still be read. It writes nothing to those.

No earlier leader can be shut out there, so the log has stopped taking its receipts (cluster/control/snapshots.py).
The copy is a new archive with a marker of its own, and certificates list the old one as abandoned.
"""

import asyncio
import contextlib
from collections.abc import Container
from dataclasses import replace
from typing import Any, cast

from efface.base.tasks import now_s
from efface.bundle.stores.objects import ArchiveError, Full, ObjectStore, Stored, fetch, own_names
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.snapshots import LOSSES_KEPT
from efface.snapshots.bundle import HEAD, KEY_FOLDERS
from efface.snapshots.move.copying import Confirm, Copies, mark_cleared
from efface.snapshots.sites import MARKERS, Site

UNREADABLE_S = 30.0  # for which a file must fail, in a place that answers, before it is passed over
RETRY_S = 1.0


class _Forgiving:
    """A store in which a file that stays unreadable reads as missing."""

    def __init__(self, store: ObjectStore, marker: str, passed_over: set[str]) -> None:
        self._store, self._marker, self._passed_over = store, marker, passed_over

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    async def get(self, name: str) -> Stored | None:
        end_s = now_s() + UNREADABLE_S
        while True:
            is_last_try = now_s() >= end_s
            try:
                return await self._store.get(name)
            except ArchiveError:
                await fetch(self._store, self._marker)  # which raises if the whole place is away
            if is_last_try:
                self._passed_over.add(name)
                return None
            await asyncio.sleep(RETRY_S)


def forgiving(store: ObjectStore, marker: str, passed_over: set[str]) -> ObjectStore:
    """The names of the files that it passes over are added to the set."""
    return cast(ObjectStore, _Forgiving(store, marker, passed_over))


async def salvage(
    follower: StateFollower, copies: Copies, source: Site, target: Site, move: str, confirm: Confirm
) -> None:
    """It can be repeated. The new marker comes last."""
    snapshots, lost = follower.state.snapshots, set[str]()
    await source.require_marker(old_marker := snapshots.marker)
    if await target.has_marker(marker := target.new_marker(move)):
        return
    await target.require_marker(f"moves/{move}")
    head, replaced = await fetch(source.bundle, HEAD), await target.bundle.get(HEAD)
    bundle, content = (old if old in target.stores else forgiving(old, old_marker, lost) for old in source.stores)
    await copies.mirror(replace(source, bundle=bundle, content=content), target, snapshots.archive, confirm)
    await source.require_marker(old_marker)  # what was not found was not missed on an empty mount point
    await target.require_marker(f"moves/{move}")
    if (await fetch(source.bundle, HEAD)).data != head.data:
        raise ArchiveError(f"{source.bundle.place} has changed while it was copied")
    await confirm()
    if lost:  # only the archive's keys could tell which snapshots need these files
        await _delete(target, sorted(lost), snapshots.archive)  # an earlier copy there may predate an erasure
        losses = [c.Loss(name, b"", 0, 0, snapshots.taken) for name in sorted(lost)[:LOSSES_KEPT]]
        await follower.propose(c.SnapshotsDamaged(losses))
    if target.bundle is not source.bundle:
        await target.bundle.swap(HEAD, head.data, replaced.tag if replaced else None)
    await target.leave_marker(marker)


async def clear_unfinished(
    target: Site, spared: Container[ObjectStore], archive: str, move: str, confirm: Confirm
) -> None:
    """Deletes what a salvage that was given up has copied. A finished copy stays, since it may be the last."""
    if await target.has_marker(target.new_marker(move)):
        return
    folders = [(target.content, archive), *((target.bundle, folder) for folder in KEY_FOLDERS)]
    stores = [store for store in target.stores if store not in spared and await store.get(f"moves/{move}")]
    stores = [store for store in stores if not await store.names(MARKERS)]  # or another archive has come there since
    names = [name for store, folder in folders if store in stores for name in await own_names(store, folder)]
    await confirm()
    for store in stores if names else ():
        with contextlib.suppress(Full):
            await mark_cleared(store)
    await _delete(target, names, archive)


async def _delete(site: Site, names: list[str], archive: str) -> None:
    if content := [name for name in names if name.startswith(archive)]:
        await site.delete_content(content)
    if keys := [name for name in names if not name.startswith(archive)]:
        await site.bundle.delete(keys)
