"""Lets a segment store load files that must not change. A load cuts off torn writes, and seals old slots."""

from collections import defaultdict

from efface.base.disk import Disk


class Overlay:
    """Keeps those repairs in memory. It has only the part of `Disk` that a load and a read use."""

    def __init__(self, disk: Disk) -> None:
        self._disk, self.listdir, self.prefetch = disk, disk.listdir, disk.prefetch
        self._writes = defaultdict[str, list[tuple[int, bytes]]](list)
        self._sizes: dict[str, int] = {}

    def size(self, path: str) -> int:
        if path not in self._sizes:
            self._sizes[path] = self._disk.size(path)
        return self._sizes[path]

    def read(self, path: str, offset: int, length: int) -> bytes:
        end = max(offset, min(offset + length, self.size(path)))
        data = bytearray(self._disk.read(path, offset, end - offset).ljust(end - offset, b"\0"))
        for start, written in self._writes.get(path, ()):
            if (low := max(start, offset)) < (high := min(start + len(written), end)):
                data[low - offset : high - offset] = written[low - start : high - start]
        return bytes(data)

    read_cached = read

    def next_data(self, path: str, offset: int) -> int:
        return offset

    def write(self, path: str, offset: int, data: bytes) -> None:
        self._sizes[path] = max(self.size(path), offset + len(data))
        self._writes[path].append((offset, data))

    def truncate(self, path: str, length: int) -> None:
        self._sizes[path] = min(self.size(path), length)

    def sync(self, path: str) -> None:
        """No repair outlasts the overlay."""
