"""One tenant's slice of one shard, as a copy or a snapshot has it. Only heads stay in memory."""

from collections.abc import AsyncIterator, Collection
from typing import Protocol

from msgspec.structs import replace

from efface.base.config.settings import ConfigError
from efface.base.items import Item
from efface.cluster.control.snapshots import Snapshot
from efface.cluster.control.state import ClusterState
from efface.engine.offline import Corrupt
from efface.snapshots import slices
from efface.snapshots.folders.copies import Copy
from efface.snapshots.section import Section


class Source(Protocol):
    shard: int
    term: int  # as in `Copy`
    lost_at: int | None  # as in `Folder`; None for a snapshot, which holds only what was committed
    last_loss_at: int  # the position of the last loss that may have come before it

    @property
    def is_whole(self) -> bool:
        """After `scan`: whether it has every record that its shard had when it was made."""

    def owns(self, record: bytes) -> bool:
        """Whether the record's range belonged to its shard when it was made."""

    def scan(self) -> AsyncIterator[Item]:
        """Comes first."""

    def fetch(self, keys: Collection[bytes]) -> AsyncIterator[Item]: ...


def _changed(place: str) -> ConfigError:
    return ConfigError(f"{place} has changed while it was being read. Stop whatever uses it, and run this again")


class InFolder:
    lost_at: int | None

    def __init__(self, copy: Copy, tenant: bytes) -> None:
        self.shard, self.term, self._copy, self._store = copy.shard, copy.term, copy, copy.files.open(tenant, copy.key)
        self.lost_at = self.last_loss_at = copy.folder.lost_at
        self.is_whole, self._tenant = copy.testifies, copy.state.tenants.get(tenant)

    def owns(self, record: bytes) -> bool:
        return bool(self._tenant and self._tenant.shards and self._tenant.writer_of(record) == self.shard)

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

    def __init__(self, section: Section, tenant: bytes, snapshot: Snapshot, state: ClusterState) -> None:
        self.shard, self._section, self._tenant, self._number = section.shard, section, tenant, snapshot.number
        today = state.tenants[tenant]
        starts, owners = snapshot.ranges.get(tenant, (today.starts, today.owners))
        self._then = replace(today, starts=starts, owners=owners)
        self.last_loss_at, self.is_whole = max(state.losses.latest_at, state.losses.trusted_at), snapshot.is_whole

    def owns(self, record: bytes) -> bool:
        return self._then.shard_of(record) == self.shard

    async def scan(self) -> AsyncIterator[Item]:
        keys = await self._section.key_file(self._tenant)
        for file, _ in slices.files_in(keys, self._number):
            async for items in slices.read(self._section, self._tenant, keys, file, self._number):
                for item in items:
                    yield item
        if keys.view_of(self._number).is_partial or any(loss.tenant == self._tenant for loss in self._section.losses):
            self.is_whole = False

    async def fetch(self, keys: Collection[bytes]) -> AsyncIterator[Item]:
        left = set(keys)
        async for item in self.scan():
            if item.head.key in left:
                left.remove(item.head.key)
                yield item
        if left:
            raise _changed(self._section.site.content.place)
