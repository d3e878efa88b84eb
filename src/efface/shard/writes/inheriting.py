"""Unites the sources of an artifact's parent artifacts in steps. There may be thousands, each with a million."""

import asyncio
from collections.abc import Iterable, Iterator

from efface.base.items import Head
from efface.base.parts import in_parts
from efface.engine.lineage.encoding import count_of, union
from efface.engine.slice import Slice

SOURCES_A_STEP = 1 << 19
_A_READ = 2048  # costs as much as uniting so many sources
_UNITED_A_US = 50


def _weight(sources: bytes) -> int:
    return _A_READ + count_of(sources)


async def unite(sets: Iterable[bytes]) -> bytes:
    united = b""
    for some in in_parts(sets, SOURCES_A_STEP, _weight):
        united = union([united, *some])
        await asyncio.sleep(0)
    return united


class Inheritance:
    """`sources` is exact whenever it is asked. After `gather`, it only has to read the parents that have changed."""

    def __init__(self, parents: Iterable[tuple[bytes, int]] = ()) -> None:
        self._parents = list(dict.fromkeys(key for key, _ in parents))
        self._read: dict[bytes, tuple[Head, int]] = {}  # each as it was, with a hash of its sources
        self._sources = b""
        self._is_stale = False  # it may hold a source that no parent has any longer
        self.cost_us = 0

    async def gather(self, slice_: Slice | None) -> None:
        for _ in self._steps(slice_) if slice_ and self._parents else ():
            await asyncio.sleep(0)
            if slice_ and slice_.closed:
                return

    def sources(self, slice_: Slice) -> bytes:
        for _ in self._steps(slice_):
            pass
        return self._sources

    def _steps(self, slice_: Slice) -> Iterator[None]:
        """Yields between them, and may be left there. It ends in a step in which no parent is unread."""
        weight = 0
        while unread := self._unread(slice_):
            some: list[bytes] = []
            for key in unread:
                some.append(sources := self._take(slice_, key))
                if (weight := weight + _weight(sources)) >= SOURCES_A_STEP:
                    self._add(some)
                    some, weight = [], 0
                    yield
            self._add(some)

    def _unread(self, slice_: Slice) -> list[bytes]:
        if self._is_stale:
            self._read, self._sources, self._is_stale = {}, b"", False
        heads, read = slice_.catalog.heads, self._read
        return [key for key in self._parents if heads.get(key) != (read[key][0] if key in read else None)]

    def _take(self, slice_: Slice, key: bytes) -> bytes:
        head, before = slice_.catalog.heads.get(key), self._read.pop(key, None)
        sources = slice_.stored(key).head.sources if head else b""
        if head:
            self._read[key] = head, hash(sources)
        self._is_stale |= before is not None and before[1] != hash(sources)
        return sources

    def _add(self, some: list[bytes]) -> None:
        self.cost_us += sum(map(_weight, some)) // _UNITED_A_US
        if sets := list(filter(None, [self._sources, *some])):
            self._sources = union(sets) if len(sets) > 1 else sets[0]
