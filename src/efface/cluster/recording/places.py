"""The places of the recovery log as one process sees them, and whether what it did there counts."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from efface.base.environment import Environment
from efface.base.tasks import attempt
from efface.bundle.recovery_log import gate as gates
from efface.bundle.recovery_log.gate import Gate, Seen
from efface.bundle.recovery_log.reading import Reader
from efface.bundle.stores.objects import ArchiveError, Conflict, ObjectStore
from efface.bundle.tail import Bundle
from efface.cluster.control.state import ClusterState


class Control(NamedTuple):
    """The control log, as the process has it."""

    env: Environment
    state: ClusterState
    reach: Callable[[int], Awaitable[object]]
    confirm: Callable[[], Awaitable[object]]  # appends an empty entry, so that the state has all that came before
    link: Callable[[int], bytes] | None = None  # only the log process knows links, and only it records the log


class Place:
    def __init__(self, control: Control, bundle: Bundle, mirror: str = "") -> None:
        self.control, self._state, self.bundle, self.mirror = control, control.state, bundle, mirror
        self.reader = Reader(bundle)

    @contextlib.asynccontextmanager
    async def within(self, timeout_s: float) -> AsyncIterator[asyncio.Timeout]:
        try:
            async with asyncio.timeout(timeout_s) as limit:
                yield limit
        except TimeoutError:
            raise ArchiveError(f"{self.bundle.store.place} does not answer") from None

    @property
    def takes_copies(self) -> bool:
        """Nothing names a shard's last entry, so that must not rest on one object. A run has its note (holding.py)."""
        return False

    def is_open(self, gate: Gate | None) -> bool:
        known = self._state.bundle
        ours = known.origin, known.generation, self.mirror
        return gate is not None and gate.is_open and (gate.origin, gate.generation, gate.mirror) == ours

    async def counts(self, gate: Gate | None) -> bool:
        """Whether what came before this reading of the gate counts. If so, the state has come as far as its fence."""
        if not (gate and self.is_open(gate)):
            return False
        if gate.position > self._state.position:
            await attempt(self.control.reach(gate.position))
        link, (started_at, its_link) = self.control.link, gate.start
        return gate.position <= self._state.position and (not (link and started_at) or link(started_at) == its_link)

    async def open(self) -> Gate:
        """A gate that is missing, damaged, left closed or of a lost history is opened, if the place is in force."""
        while True:
            seen = await gates.read(self.bundle)
            if seen.gate and await self.counts(seen.gate):
                return seen.gate
            known = self._state.bundle
            if seen.gate and seen.gate.origin == known.origin and seen.gate.generation > known.generation:
                raise ArchiveError(f"another cluster has taken over {self.bundle.store.place}")
            if seen.gate and seen.gate.mirror in known.mirrors.read.keys() - {self.mirror}:
                raise ArchiveError(f"{self.bundle.store.place} holds a mirror of the recovery log")
            await self._require_in_force(seen)
            if not await self.counts(seen.gate):
                gate = Gate(known.origin, known.generation, True, self._state.position, (0, b""), gates.new_epoch())
                with contextlib.suppress(Conflict):
                    await gates.swap(self.bundle, replace(gate, mirror=self.mirror, adoption=known.adoption), seen.tag)

    async def _require_in_force(self, seen: Seen) -> None:
        """Comes after the reading of the gate. It must bring the state up to date, as the new gate's fence is that."""
        raise NotImplementedError

    async def change(self, edit: Callable[[Gate], Gate]) -> None:
        """Of an open gate."""
        while True:
            await self.open()
            if self.is_open(await gates.change(self.bundle, lambda old: old and self._edited(old, edit))):
                return

    def _edited(self, gate: Gate, edit: Callable[[Gate], Gate]) -> Gate:
        return edit(gate) if self.is_open(gate) else gate

    async def fence(self, position: int) -> None:
        """The fence goes as far as the state, so that the other primaries of a failover find theirs in place."""
        await self.change(
            lambda gate: replace(gate, position=self._state.position) if gate.position < position else gate
        )


class Home(Place):
    @property
    def takes_copies(self) -> bool:
        return not self._state.bundle.mirrors.written

    async def _require_in_force(self, seen: Seen) -> None:
        """A claim changes the tail before the gate, and a move closes the gate only once its switch is logged."""
        await self._require_tail()
        await self.control.confirm()
        await self._require_tail()

    async def _require_tail(self) -> None:
        state = self._state
        if state.snapshots.is_switching:
            raise ArchiveError("it is being moved")
        tail = await self.bundle.require()
        if tail.moved_to or (tail.origin, tail.generation) != (state.bundle.origin, state.bundle.generation):
            raise ArchiveError(f"the one in {self.bundle.store.place} is not in force")


class Mirror(Place):
    async def _require_in_force(self, seen: Seen) -> None:
        """It has no tail to tell it from an empty mount point, so only its joining makes a gate (mirrors.py)."""
        if not self.is_open(seen.gate):
            raise ArchiveError(f"the recovery log is missing from {self.bundle.store.place}, or is an old copy")
        await self.control.confirm()


class Snapshots(Place):
    """Their place gets the control log's entries too while there is no mirror, to show an old copy of the bundle."""

    async def _require_in_force(self, seen: Seen) -> None:
        if not (marker := self._state.snapshots.marker) or not await self.bundle.store.get(marker):
            raise ArchiveError(f"the snapshots are missing from {self.bundle.store.place}")
        await self.control.confirm()


class Places:
    def __init__(self, control: Control, open_store: Callable[[str], ObjectStore]) -> None:
        self.control, self._env, self._state = control, control.env, control.state

        @cache
        def place(kind: type[Place], path: str, mirror: str = "") -> Place:
            return kind(control, Bundle.of(self._env.config, open_store(path)), mirror)

        self._place: Callable[..., Place] = place

    @property
    def home(self) -> Place:
        return self._place(Home, self._env.settings.bundle_path)

    @property
    def snapshots(self) -> Place:
        return self._place(Snapshots, self._env.settings.snapshot_dir)

    @property
    def written(self) -> list[Place]:
        return [self.home, *self.mirrors(self._state.bundle.mirrors.written)]

    @property
    def read_mirrors(self) -> list[Place]:
        return self.mirrors(self._state.bundle.mirrors.read)

    def mirrors(self, by_mark: dict[str, str]) -> list[Place]:
        return [self._place(Mirror, path, mark) for mark, path in by_mark.items()]
