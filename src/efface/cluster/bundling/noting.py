"""Tells the snapshots' place how far the bundle is, so that a restore can tell an old copy of the bundle."""

import asyncio
import contextlib
from typing import NoReturn

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.tasks import Signal, attempt
from efface.bundle.copies import Damaged
from efface.bundle.stores.objects import Conflict
from efface.bundle.succession import BEAT_S, POSITION
from efface.bundle.tail import Bundle, Tail
from efface.cluster.bundling.site import Site
from efface.cluster.control.state import ClusterState

WAIT_S = 0.4


class Noting:
    def __init__(self, env: Environment, state: ClusterState, site: Site) -> None:
        self._env, self._state, self._site = env, state, site
        self._wanted = self._noted = 0
        self._last: tuple[str, Tail] | None = None  # its own last write, and where
        self._is_away = False
        self._asked, self._ended = Signal(), Signal()

    def ask(self, position: int) -> None:
        """The bundle has held the log through this position."""
        self._wanted = max(self._wanted, position)
        self._asked.notify()

    async def note(self, position: int) -> None:
        """Comes before a reply. Erasures go on while that place is away, so it then waits once, and no more."""
        self.ask(position)
        if self._is_wanted:
            try:
                await self._ended.until(lambda: self._noted >= position or self._is_away, WAIT_S, "it is slow")
            except Unavailable:
                self._is_away = True

    @property
    def _is_wanted(self) -> bool:
        snapshots = self._state.snapshots
        is_filled = self._wanted >= self._state.bundle.decided_at  # a new owner's first steps must not lower the note
        return self._wanted > self._noted and is_filled and bool(snapshots.marker or snapshots.abandoned)

    async def run(self) -> NoReturn:
        while True:
            if not self._is_wanted:
                await self._asked.wait(60)
                continue
            self._is_away = not await attempt(self._write())
            self._ended.notify()
            if self._is_away:
                await asyncio.sleep(BEAT_S)

    async def _write(self) -> bool:
        known, marker, position = self._state.bundle, self._state.snapshots.marker, self._wanted
        last, self._last, place = self._last, None, self._env.settings.snapshot_dir
        beside = Bundle.of(self._env.config, self._site.open_store(place))
        with contextlib.suppress(Conflict):
            async with self._site.within(10 * BEAT_S):
                old = last[1] if last and last[0] == place else await self._read(beside)
                is_ours = (old and old.origin == known.origin) or (marker and await beside.store.get(marker))
                if is_ours and (not old or (old.generation, old.position) < (known.generation, position)):
                    new = Tail(known.origin, known.generation, position, tag=old.tag if old else None)
                    self._last = place, await beside.swap(new, POSITION)
            self._noted = position
        return True

    async def _read(self, beside: Bundle) -> Tail | None:
        stored = await beside.store.get(POSITION)
        try:
            return stored and beside.decode(stored, POSITION)
        except Damaged:
            return Tail("", 0, tag=stored.tag if stored else None)
