"""What a simulated machine keeps: its files and its SQLite databases, and what a power loss leaves of each."""

import pickle
import random
from collections.abc import Callable
from typing import Any

import apsw

from efface.cluster.keys import replica_keys
from tests.fakes.disk import MemoryDisk, PowerCut


class Drive(MemoryDisk):
    """A disk that can end its machine between any two changes."""

    on_cut: Callable[[], None] | None = None
    slices_destroyed = 0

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
