"""What a simulated machine keeps: its files and its SQLite databases, and what a power loss leaves of each."""

import asyncio
import pickle
import random
from collections.abc import Callable
from typing import Any, TypeVar

import apsw

from efface.cluster.keys import replica_keys
from tests.fakes.disk import MemoryDisk, PowerCut
from tests.simulation.loop import VirtualLoop, current, note_sync

T = TypeVar("T")

PAGE_BYTES = 4096


class Throttle:
    """The device under one machine's files and databases. With limits, it serves one sync at a time."""

    def __init__(self, loop: VirtualLoop) -> None:
        self._loop = loop
        self.limits: list[tuple[float, float]] = []  # the seconds that a sync takes, and bytes a second
        self.read_s = 0.0  # if it is set, nothing is cached, and each read takes this long
        self._free_s = 0.0
        self._thread_waits_s: float | None = None

    def lift(self, limit: tuple[float, float]) -> None:
        self.limits.remove(limit)
        self._free_s = 0.0

    def sync(self, size: int) -> None:
        if self.limits:
            now_s = self._loop.now_s
            self._free_s = max(self._free_s, now_s) + max(each_s + size / rate for each_s, rate in self.limits)
            self._hold_caller(self._free_s - now_s)

    def read(self) -> None:
        """Only the reads of one thread take turns."""
        if self.read_s:
            self._hold_caller((self._thread_waits_s or 0.0) + self.read_s * (1 + current().pauses))

    def _hold_caller(self, seconds: float) -> None:
        if self._thread_waits_s is None:
            self._loop.block(current(), seconds)
        else:
            self._thread_waits_s = seconds

    def in_thread(self, fn: Callable[[], T]) -> tuple[T, float]:
        """The result, and how long the thread would have waited for the device."""
        self._thread_waits_s = 0.0
        try:
            return fn(), self._thread_waits_s
        finally:
            self._thread_waits_s = None


class Drive(MemoryDisk):
    """A disk that can end its machine between any two changes."""

    on_cut: Callable[[], None] | None = None
    throttle: Throttle | None = None
    slices_destroyed = _bytes_synced = 0

    async def run(self, fn: Callable[[], T]) -> T:
        if (throttle := self.throttle) is None:
            return await super().run(fn)
        result, waits_s = await super().run(lambda: throttle.in_thread(fn))
        if waits_s:
            await asyncio.sleep(waits_s)
        return result

    def read(self, path: str, offset: int, length: int) -> bytes:
        if self.throttle:
            self.throttle.read()
        return super().read(path, offset, length)

    def read_cached(self, path: str, offset: int, length: int) -> bytes:
        return b"" if self.throttle and self.throttle.read_s else super().read_cached(path, offset, length)

    def sync(self, path: str) -> None:
        note_sync(self.bytes_written - self._bytes_synced)
        self._bytes_synced = self.bytes_written
        super().sync(path)

    def _count_change(self) -> None:
        try:
            super()._count_change()
        except PowerCut:
            if on_cut := self.on_cut:
                self.on_cut = None
                on_cut()
            raise

    def shred_file(self, path: str) -> None:
        self.slices_destroyed += path.startswith(replica_keys.FOLDER)
        super().shred_file(path)

    def image(self) -> "Drive":
        """A copy with the same unsynced writes, and none of the faults that were to come."""
        image = Drive(self.random.getrandbits(32), max_delay_s=self.max_delay_s)
        image.capacity_bytes, image.slices_destroyed = self.capacity_bytes, self.slices_destroyed
        image.throttle, image._bytes_synced = self.throttle, image.bytes_written
        image._files, image._durable = pickle.loads(pickle.dumps((self._files, self._durable)))
        return image

    def synced(self, folder: str = "") -> MemoryDisk:
        """What the worst power loss would leave under a folder."""
        view = MemoryDisk()
        for path, file in self._durable.items():
            if path.startswith(folder):
                data = file.data.ljust(file.sizes[0], b"\0")
                for at, earlier in file.history.items():
                    data[at : at + self.sector_bytes] = earlier[0].ljust(self.sector_bytes, b"\0")
                view.create(path)
                view._files[path].data = data[: file.sizes[0]]
        return view


class Database(apsw.Connection):
    """Real SQLite in memory. It keeps an image of each state that a power loss may go back to."""

    def __init__(self, images: list[bytes]) -> None:
        super().__init__(":memory:")
        self._images, self._syncs, self._committed = list(images), False, False
        if images:
            self.deserialize("main", images[-1])
        self.set_commit_hook(self._on_commit)
        self.exec_trace = self._before_statement

    def pragma(self, name: str, value: Any = None, **options: Any) -> Any:
        self.images()
        if name == "synchronous":
            self._syncs = value == "full"
        return super().pragma(name, value, **options)

    def _on_commit(self) -> bool:
        self._committed = True
        if self._syncs:
            note_sync(PAGE_BYTES)
        return False

    def _before_statement(self, *_: object) -> bool:
        self.images()
        return True

    def images(self) -> list[bytes]:
        """The last that was synced, then some of those committed since, then the latest."""
        if self._committed:
            self._committed = False
            kept = [] if self._syncs else self._images
            self._images = [*(kept if len(kept) < 12 else kept[::2]), self.serialize("main")]
        return self._images


class Databases:
    """A machine's databases. Its processes share one connection to each, as none waits inside another's transaction."""

    def __init__(self, images: dict[str, list[bytes]] | None = None) -> None:
        self._images, self._open = images or {}, {}

    def open(self, name: str) -> Database:
        if name not in self._open:
            self._open[name] = Database(self._images.get(name, []))
        return self._open[name]

    def images(self) -> dict[str, list[bytes]]:
        return self._images | {name: db.images() for name, db in self._open.items()}

    def after_kill(self) -> "Databases":
        return Databases(self.images())

    def after_power_loss(self, rng: random.Random) -> "Databases":
        return Databases({name: [rng.choice(images)] for name, images in self.images().items() if images})
