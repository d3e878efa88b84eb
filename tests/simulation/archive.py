"""The two stores that hold a simulated cluster's snapshots, and what an operator could read back from them."""

import asyncio
import hashlib
import random
import zlib
from collections.abc import Callable
from contextvars import ContextVar
from itertools import chain, product
from typing import TYPE_CHECKING, Any, TypeVar

import msgspec

from efface.base.config import shared
from efface.base.config.layout import Credentials
from efface.base.items import Item
from efface.bundle import recovery_records, write_backups
from efface.bundle.entries import Changes, open_entry
from efface.bundle.envelopes import open_envelope
from efface.bundle.recovery_log import segments
from efface.bundle.stores.objects import ArchiveError, Stored, TakenOver
from efface.bundle.tail import Bundle
from efface.cluster.keys import vault
from efface.gate.claim_checks import ClaimChecks
from efface.snapshots import slices
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import HEAD, KeyFile, Turn, View
from efface.snapshots.section import Section, Ticket
from efface.snapshots.sites import Site
from tests.fakes.objects import MemoryStore
from tests.simulation.loop import current
from tests.simulation.words import words_in

if TYPE_CHECKING:
    from tests.simulation.world import World

T = TypeVar("T")


class SlowStore(MemoryStore):
    """Each call takes time. With `trouble`, that share of them fail, some after they have taken effect.

    A late write lands, as in a bucket, unless it `heeds_claims` of its parts, as a folder does.
    """

    def __init__(self, place: str, rng: random.Random, is_local: bool = False) -> None:
        super().__init__(place=place)
        self.is_local = is_local  # as a folder on each machine's own disk, at which a process may peek
        self._random, self.trouble, self.heeds_claims = rng, 0.0, False
        self._writers: dict[str, object] = {}  # by part; the whole store's is a process

    async def claim_part(self, part: str) -> Any:
        self._writers[part] = claimed = _Part(self, part)
        return claimed

    def _change(self) -> None:
        if self.heeds_claims and (writer := _WRITER.get(None)) and self._writers[writer[0]] is not writer[1]:
            raise TakenOver(self.place)
        super()._change()

    async def _travel(self) -> None:
        await asyncio.sleep(0 if _IS_CLAIM_CHECK.get(False) else self._random.uniform(0, 0.01))
        if self._random.random() < self.trouble:
            raise ArchiveError(f"{self.place} does not answer")

    async def get(self, name: str) -> Stored | None:
        await self._travel()
        return await super().get(name)

    def peek(self, name: str, size: int) -> bytes | None:
        return self.objects.get(name, b"")[:size] if self.is_local and not self.trouble else None

    async def replace(self, name: str, data: bytes, tag: str | None) -> str:
        tag = await super().replace(name, data, tag)
        await self._travel()
        return tag

    async def names(self, folder: str) -> list[str]:
        await self._travel()
        names = await super().names(folder)
        await self._travel()
        return names

    async def delete(self, names: list[str]) -> None:
        await self._travel()
        await super().delete(names)


class Folder(SlowStore):
    """As in a real folder, no write lands once another writer has claimed the store, or the part that it is for."""

    async def claim(self) -> None:
        self._writers[""] = current()

    async def swap(self, name: str, data: bytes, tag: str | None) -> str:
        """It needs no claim."""
        return await super().replace(name, data, tag)

    async def replace(self, name: str, data: bytes, tag: str | None) -> str:
        await self.get(name)  # the claim counts at the last moment
        part, writer = _WRITER.get(("", current()))
        if self._writers.get(part) is not writer:
            raise TakenOver(self.place)
        return await MemoryStore(self.objects, self.place).replace(name, data, tag)


_WRITER = ContextVar[tuple[str, object]]("writer")
_IS_CLAIM_CHECK = ContextVar[bool]("is_glance")


class _Part:
    def __init__(self, folder: SlowStore, part: str) -> None:
        self._folder, self._part = folder, part

    def __getattr__(self, name: str) -> object:
        found = getattr(self._folder, name)

        async def write(*arguments: object) -> object:
            before = _WRITER.set((self._part, self))
            try:
                return await found(*arguments)
            finally:
                _WRITER.reset(before)

        return write if name in ("put", "replace") else found


class Mounted:
    """Whichever store is in a place at the time of each call."""

    def __init__(self, current: Callable[[], object]) -> None:
        self._current = current

    def __getattr__(self, name: str) -> object:
        return getattr(self._current(), name)


def places_of(world: "World") -> list[str]:
    """Of the snapshots and the bundle, as they are in force."""
    settings = shared.in_force(world.config, world.etcd.state.settings.values)
    return [settings.snapshot_dir, settings.bundle_path]


async def words_in_snapshots(world: "World", unshown: bool = False, with_write_backups: bool = True) -> set[str]:
    """All that the stores hold in the open, and all that their keys open. It does not wait, so nothing changes.

    With `unshown`, also in rows that no snapshot shows.
    """
    config, state = world.config, world.etcd.state
    content, bundle = (world.stores[place].copy() for place in places_of(world))
    found = set(words_in(b"\0".join(data for store in world.stores.values() for data in store.objects.values())))
    if with_write_backups:
        found.update(words_in(msgspec.msgpack.encode(items_in_write_backups(world, bundle))))
    if not state.snapshots.marker or HEAD not in bundle.objects:
        return found
    credentials = Credentials.of(config)
    site = Site(content, bundle, config.cluster_id, credentials, config.recovery_public_key, False, _at_once)
    archive = await Archive.open(site, _secret(world), world.inherited_secret, create=False)
    for shard, manifest in archive.catalog.manifests.items():
        section = await Section.read(site, Ticket(archive.catalog.archive, shard, manifest, Turn(0, 0)))
        for tenant in list(section.slices):
            keys = await section.key_file(tenant)
            if unshown:
                rows = {file.name: zlib.compress(b"\xff" * file.tree.rows) for file in keys.files}
                keys = KeyFile(keys.files, [View(0, rows)])
            for number, file in ((v.since, file) for v in keys.views for file, _ in slices.files_in(keys, v.since)):
                async for items in slices.read(section, tenant, keys, file, number):
                    found.update(words_in(msgspec.msgpack.encode(items)))
    return found


def whole_manifest(bundle: Bundle, store: MemoryStore, shard: int) -> recovery_records.RecoveryManifest | None:
    def get(name: str) -> Stored | None:
        return Stored(store.objects[name], "") if name in store.objects else None

    manifest = recovery_records.open_manifest(bundle, shard, get(recovery_records.manifest_of(shard)))
    return manifest and (
        (
            manifest.index
            and recovery_records.with_index(manifest, get(recovery_records.recovery_segment_of(shard, manifest.index)))
        )
        or manifest
    )


def entries_in(world: "World") -> list[segments.Entry]:
    """In any place, in force or not."""
    objects = ((store, *each) for store in world.stores.values() for each in store.objects.items())
    found = (
        segments.contents_of(Bundle.of(world.config, store), data).records
        for store, name, data in objects
        if segments.own([name])
    )
    return list(dict.fromkeys(each for each in chain(*found) if isinstance(each, segments.Entry)))


def changes_in(world: "World", shard: int, manifest: recovery_records.RecoveryManifest) -> list[Changes]:
    """Of all the entries that the recovery manifest has the key to, whether or not it has taken them in."""
    return list(filter(None, (open_entry(each, manifest) for each in entries_in(world) if each.shard == shard)))


def items_in_write_backups(world: "World", store: MemoryStore) -> list[Item]:
    """All that its recovery manifests open, with any secret that the snapshots have had."""
    bundle, objects = Bundle.of(world.config, store), {name: Stored(data, "") for name, data in store.objects.items()}
    secrets = {_secret(world), world.inherited_secret, *(v for k, v in world.secrets.items() if "archive" in k)}
    found = []
    for shard in range(len(world.etcd.state.shards)):
        manifest = whole_manifest(bundle, store, shard)
        for key, secret in product(manifest.write_backups if manifest else (), filter(None, secrets)):
            stored = objects.get(recovery_records.recovery_segment_of(shard, recovery_records.items_key(key)))
            found += chain(*(write_backups.open_items(key, write_backups.secret_from(secret), stored) or {}).values())
        for changes, secret in product(changes_in(world, shard, manifest) if manifest else (), filter(None, secrets)):
            items = open_envelope(
                write_backups.secret_from(secret), write_backups.ITEMS, changes.items, write_backups.Items
            )
            found += chain(*(items or {}).values())
    return found


async def _at_once(work: Callable[[], T]) -> T:
    return work()


def _secret(world: "World") -> bytes:
    name = world.etcd.state.snapshots.secret
    return (
        world.secrets.get(name)
        or hashlib.blake2b(name.encode(), key=world.config.cluster_secret, digest_size=32).digest()
    )


def hasten_claim_checks() -> None:
    """The look before each request takes no time in the store. A pause there would hide races with the last reply."""
    keep_checking = ClaimChecks.run

    async def marked(self: ClaimChecks[Any]) -> None:
        _IS_CLAIM_CHECK.set(True)
        await keep_checking(self)

    ClaimChecks.run = marked


def watch_dealings(world: "World") -> None:
    """Notes the archive's secret as it is dealt."""
    gather = vault.Vault.key

    async def key(self: vault.Vault, name: str) -> bytes:
        world.secrets[name] = await gather(self, name)
        return world.secrets[name]

    vault.Vault.key = key
