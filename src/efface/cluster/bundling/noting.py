"""Notes in both places how far the bundle is, so that a restore can tell an old copy of it, or of its tail alone."""

import contextlib
from typing import NoReturn

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.tasks import Signal
from efface.bundle.copies import Damaged
from efface.bundle.stores.objects import ArchiveError, Conflict
from efface.bundle.succession import HEARTBEAT_S, POSITION
from efface.bundle.tail import LATEST, Bundle, Tail
from efface.cluster.bundling.site import Site
from efface.cluster.control.state import ClusterState

WAIT_S = 3.0


class Noting:
    """In the snapshots' place."""

    _NAME = POSITION

    def __init__(self, env: Environment, state: ClusterState, site: Site) -> None:
        self._env, self._state, self._site = env, state, site
        self._wanted = self._noted = 0
        self._last: tuple[str, Bundle, Tail] | None = None  # its own last write, and where
        self._failure: Unavailable | None = None
        self._asked, self._ended = Signal(), Signal()

    def ask(self, position: int) -> None:
        """The bundle has held the log through this position."""
        self._wanted = max(self._wanted, position)
        self._asked.notify()

    async def note(self, position: int) -> None:
        """Comes before a reply. Without the note, an older bundle and this place would look like the present ones."""
        self.ask(position)
        before, place = self._failure, self._place

        def is_done() -> bool:
            return self._noted >= position or not self._is_wanted or not self._is_awaited

        await self._ended.until(lambda: is_done() or self._failure is not before, WAIT_S, f"{place} does not answer")
        if not is_done():
            raise Unavailable(str(self._failure))

    @property
    def _place(self) -> str:
        return self._env.settings.snapshot_dir

    @property
    def _is_awaited(self) -> bool:
        return bool(self._state.snapshots.marker)

    @property
    def _is_wanted(self) -> bool:
        is_filled = self._wanted >= self._state.bundle.decided_at  # a new owner's first steps must not lower the note
        return self._wanted > self._noted and is_filled and bool(self._is_awaited or self._state.snapshots.abandoned)

    async def run(self) -> NoReturn:
        while True:
            if not self._is_wanted:
                await self._asked.wait(60)
                continue
            try:
                await self._write()
            except Conflict:
                continue
            except Unavailable as failure:
                self._failure = failure
                self._ended.notify()
                await self._asked.wait(HEARTBEAT_S)
            else:
                self._ended.notify()

    async def _write(self) -> None:
        known, position = self._state.bundle, self._wanted
        last, self._last, place = self._last, None, self._place
        last = last if last and (last[0], last[2].origin) == (place, known.origin) else None
        async with self._site.within(10 * HEARTBEAT_S, place):
            beside, old = last[1:] if last else await self._find(place)
            if not old or (old.generation, old.position) < (known.generation, position):
                new = Tail(known.origin, known.generation, position, tag=old.tag if old else None)
                self._last = place, beside, await beside.swap(new, self._NAME)
        self._noted = position

    async def _find(self, place: str) -> tuple[Bundle, Tail | None]:
        beside, marker = Bundle.of(self._env.config, self._site.open_store(place)), self._state.snapshots.marker
        old = await self._read(beside)
        if not (old and old.origin == self._state.bundle.origin) and not (marker and await beside.store.get(marker)):
            raise ArchiveError(f"the snapshots are missing from {place}")
        return beside, old

    async def _read(self, beside: Bundle) -> Tail | None:
        stored = await beside.store.get(self._NAME)
        try:
            return stored and beside.decode(stored, self._NAME)
        except Damaged:
            return Tail("", 0, tag=stored.tag if stored else None)


class NotingBesideTail(Noting):
    _NAME = LATEST

    @property
    def _place(self) -> str:
        return self._env.settings.bundle_path

    @property
    def _is_awaited(self) -> bool:
        return True

    async def _find(self, place: str) -> tuple[Bundle, Tail | None]:
        """Beside our tail, any other note is one that an earlier bundle has left."""
        bundle, tail = await self._site.find()
        origin = self._site.require_ours(bundle, tail).origin
        if (stored := await bundle.store.get(LATEST)) is None:
            return bundle, None
        with contextlib.suppress(ArchiveError):
            if (old := bundle.decode(stored, LATEST)).origin == origin:
                return bundle, old
        return bundle, Tail("", 0, tag=stored.tag)
