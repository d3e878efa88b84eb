"""Checks the operator's word that a place is destroyed. The command may be a repeat, or the trouble may have ended."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Literal

from efface.base.errors import Unavailable
from efface.bundle.copies import Damaged
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.tail import Bundle
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.snapshots import ArchiveMove
from efface.snapshots.election import Election
from efface.snapshots.move.hung_places import limited
from efface.snapshots.sites import Sites

PATIENCE_S = 10.0  # for which a check may fail or hang
RETRY_S = 0.5

Verdict = Literal["needless", "movable", "readable", "lost"]


class Soundness:
    def __init__(
        self, follower: StateFollower, sites: Sites, election: Election, is_key_lost: Callable[[], Awaitable[bool]]
    ) -> None:
        self._env, self._state, self._snapshots = follower.env, follower.state, follower.state.snapshots
        self._sites, self._election, self._is_key_lost = sites, election, is_key_lost

    async def judge(self, move: ArchiveMove) -> Verdict:
        """Snapshots are lost only if they cannot be read. They are movable if a plain move can clear their places."""
        site, marker = self._sites.at(), self._snapshots.marker
        if (stays := self._sites.at(move.target).stores == site.stores) and await self._is_needless(move):
            return "needless"
        if not (marker and self._snapshots.kept):
            return "lost"
        if not await _patiently(lambda: site.has_marker(marker)):
            if stays and self._snapshots.last_abandoned_for(move.target):
                raise ArchiveError(
                    f"{' or '.join(move.target.values())} is empty, and this command has been carried out before. Mount"
                    " the place again. If it is destroyed too, delete every snapshot first, or give another place"
                )
            return "movable" if not stays and await self._election.is_seen() else "lost"
        if not await _patiently(self._has_key):
            return "lost"
        if not stays and await _patiently(self._has_tail) and await self._takes_writes():
            return "movable"
        return "readable" if await _patiently(self._has_head) else "lost"

    async def _is_needless(self, move: ArchiveMove) -> bool:
        """Of one that abandons places for themselves. Unless they are lost, it repeats a move that has ended."""
        site, marker = self._sites.at(), self._snapshots.marker
        stores = {"snapshot_dir": site.content, "bundle_path": site.bundle}
        async with limited(site.stores):
            lost = {setting for setting, store in stores.items() if marker and not await store.get(marker)}
            has_tail = await self._has_tail()
        if lost and await self._election.is_seen():  # only this node's mount is empty
            return True
        if not has_tail:
            lost.add("bundle_path")
        if lost and lost.isdisjoint(move.target):
            raise ArchiveError(f"the place given is sound, and {stores[min(lost)].place} is empty; give that one")
        return not lost and not (marker and await self._is_key_lost())

    async def _has_key(self) -> bool:
        return not await self._is_key_lost()

    async def _has_head(self) -> bool:
        with contextlib.suppress(Damaged):
            head, _ = await self._sites.at().head()
            return bool(head and not head.moved_to)
        return False

    async def _takes_writes(self) -> bool:
        return await _patiently(self._writes) or await self._election.is_seen(True)

    async def _writes(self) -> bool:
        await self._sites.at().try_write(self._snapshots.marker)
        return True

    async def _has_tail(self) -> bool:
        if not self._state.bundle.shared:
            return True
        tail = await Bundle.of(self._env.config, self._sites.at().bundle).read()
        return tail is not None and not tail.moved_to and tail.origin == self._state.bundle.origin


async def _patiently(check: Callable[[], Awaitable[bool]]) -> bool:
    """False if it gives no answer in time."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(PATIENCE_S):
            while True:
                with contextlib.suppress(Unavailable):
                    return await check()
                await asyncio.sleep(RETRY_S)
    return False
