"""One tenant's slice of one shard, as a copy or a snapshot has it. Only heads stay in memory."""

from collections.abc import AsyncIterator, Collection
from typing import Protocol

from efface.base.config.settings import ConfigError
from efface.base.items import Item
from efface.engine.offline import Corrupt
from efface.snapshots import slices
from efface.snapshots.folders.copies import Copy
from efface.snapshots.section import Section


class Source(Protocol):
    shard: int
    term: int  # as in `Copy`
    lost_at: int | None  # as in `Folder`; None for a snapshot, which holds only what was committed

    def scan(self) -> AsyncIterator[Item]:
        """Comes first."""

    def fetch(self, keys: Collection[bytes]) -> AsyncIterator[Item]: ...


def _changed(place: str) -> ConfigError:
    return ConfigError(f"{place} has changed while it was being read. Stop whatever uses it, and run this again")


class InFolder:
    lost_at: int | None

    def __init__(self, copy: Copy, tenant: bytes) -> None:
        self.shard, self.term, self._copy, self._store = copy.shard, copy.term, copy, copy.files.open(tenant, copy.key)
        self.lost_at = copy.folder.lost_at

    async def scan(self) -> AsyncIterator[Item]:
        for item in self._store.load():
            yield item
        if self._store.is_damaged and not self._copy.damage:
            raise _changed(self._copy.folder.path)

    async def fetch(self, keys: Collection[bytes]) -> AsyncIterator[Item]:
        try:
            for key in keys:
                yield self._store.get(key)
        except Corrupt:
            raise _changed(self._copy.folder.path) from None


class InSnapshot:
    term = 0
    lost_at: int | None = None

    def __init__(self, section: Section, tenant: bytes, number: int) -> None:
        self.shard, self._section, self._tenant, self._number = section.shard, section, tenant, number

    async def scan(self) -> AsyncIterator[Item]:
        keys = await self._section.key_file(self._tenant)
        for file, _ in slices.files_in(keys, self._number):
            async for items in slices.read(self._section, self._tenant, keys, file, self._number):
                for item in items:
                    yield item

    async def fetch(self, keys: Collection[bytes]) -> AsyncIterator[Item]:
        left = set(keys)
        async for item in self.scan():
            if item.head.key in left:
                left.remove(item.head.key)
                yield item
        if left:
            raise _changed(self._section.site.content.place)
