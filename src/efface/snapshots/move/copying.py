"""Copies an archive's objects to another place, for a move or a drill."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.bundle.stores.objects import ArchiveError, Conflict, ObjectStore, own_names, reserve, takes_any_writer
from efface.cluster.control.follower import StateFollower
from efface.snapshots import calls
from efface.snapshots.bundle import KEY_FOLDERS
from efface.snapshots.dispatch import AWAIT_S
from efface.snapshots.sites import Site, for_each

T = TypeVar("T")
Confirm = Callable[[], Awaitable[None]]  # raises if the move has gone on

CLEARED = "moves/cleared"  # in a bucket: a move has sent deletions there


async def copy(
    source: ObjectStore,
    target: ObjectStore,
    names: Iterable[str],
    are_plain: bool = False,
    confirm: Confirm | None = None,
) -> list[str]:
    """Returns those that the source has. The target must be claimed, and may hold an old or unfinished copy."""

    async def copy_one(name: str) -> str | None:
        old = await target.get(name)  # first, so that what has been purged there since is never overwritten
        if (stored := await source.get(name)) is None:
            return None
        if old is None or old.data != stored.data:
            if old and confirm:  # an abandoned place keeps what has since been purged from the new one
                await confirm()
            await target.require_room(len(stored.data))
            tag = old.tag if old else await reserve(target, name) if are_plain else None
            await target.replace(name, stored.data, tag)
        return name

    return [name for name in await for_each(names, copy_one) if name]


async def mark_cleared(store: ObjectStore) -> None:
    if takes_any_writer(store) and not await store.get(CLEARED):
        with contextlib.suppress(Conflict):
            await store.swap(CLEARED, b"efface-cleared-1\n", None)


class Copies:
    """A move's copying and clearing at this node. A leader may be paused in them, and a bucket does not shut it out."""

    def __init__(self, follower: StateFollower) -> None:
        self._follower, self._env = follower, follower.env
        self._running: set[asyncio.Task[Any]] = set()
        self._env.net.handle(calls.AwaitCopies, self._await_own)

    async def copy(
        self,
        source: ObjectStore,
        target: ObjectStore,
        names: Iterable[str],
        are_plain: bool = False,
        confirm: Confirm | None = None,
    ) -> list[str]:
        """If it is cancelled, the files that are on their way still arrive, and no more are begun."""
        await self._ended()
        is_wanted = True
        try:
            wanted = (name for name in names if is_wanted)
            return await self._to_its_end(copy(source, target, wanted, are_plain, confirm))
        finally:
            is_wanted = False

    async def mirror(
        self, source: Site, target: Site, archive: str, confirm: Confirm, copied: Iterable[str] = ()
    ) -> None:
        """Gives the new places just the content and the keys that the old ones have, but not the head."""
        keys = [(source.bundle, target.bundle, folder) for folder in KEY_FOLDERS]
        for old, new, folder in (source.content, target.content, archive), *keys:
            if new is not old:
                await new.claim()
                names, present = set(await own_names(old, folder)), set(await own_names(new, folder))
                await confirm()
                are_plain = folder == archive and source.holds_plain
                await self.copy(old, new, sorted(names - present.intersection(copied)), are_plain, confirm)
                await (new.bury if are_plain else new.delete)(sorted(present - names))

    async def discard(self, store: ObjectStore, names: list[str], buries: bool) -> None:
        await self._to_its_end(store.bury(names) if buries else store.discard(names))

    def _to_its_end(self, work: Coroutine[Any, Any, T]) -> asyncio.Future[T]:
        self._running.add(task := asyncio.create_task(work))
        task.add_done_callback(self._running.discard)
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        return asyncio.shield(task)

    async def await_all(self) -> None:
        state = self._follower.state
        nodes = [name for name, node in state.nodes.items() if node.started and not node.revoked_at]
        for name in nodes:
            try:
                await self._env.net.call(Address(name, "coordinator"), calls.AwaitCopies(state.position), AWAIT_S)
            except Unavailable:
                raise ArchiveError(
                    f"{name} does not answer, and could still be at work in these places; start it or remove it"
                ) from None

    async def _await_own(self, call: calls.AwaitCopies) -> None:
        await self._follower.reach(call.position)
        await self._ended()

    async def _ended(self) -> None:
        if self._running:
            await asyncio.wait(self._running)
