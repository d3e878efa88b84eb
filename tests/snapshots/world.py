"""An archive on stores in memory, and one tenant's live items to save into it."""

import contextlib
from collections import Counter

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from efface.base.config.layout import Credentials
from efface.base.digests import Digests
from efface.base.items import ArtifactDetail, Body, Chunk, Head, Item, Kind
from efface.engine.coverage import causes
from efface.engine.lineage.encoding import encode
from efface.snapshots import slices
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import SliceName
from efface.snapshots.calls import Cursor
from efface.snapshots.erase import purge, verify
from efface.snapshots.erase.reach import Erased
from efface.snapshots.scrub import scrub
from efface.snapshots.section import Section, Ticket
from efface.snapshots.sites import Site
from efface.snapshots.take import saving
from tests.fakes.objects import MemoryStore

DIGESTS = Digests(b"k" * 32)
TENANT = DIGESTS.tenant("acme")
SLICE = SliceName(3, TENANT)
OPERATOR = X25519PrivateKey.generate()
SECRET = b"s" * 32


def subject(name):
    return DIGESTS.of(TENANT, "subject", name)


async def inline(work):
    return work()


class Live:
    def __init__(self, world):
        self._world = world

    async def states(self):
        return {item.head.key: item.head.seqno << 2 | item.head.purged for item in self._world.live.values()}

    async def items(self, keys):
        world = self._world
        if world.meanwhile:
            world.meanwhile.pop(0)()
        world.fetched += len(keys)
        by_key = {item.head.key: item for item in world.live.values()}
        yield [by_key[key] for key in keys]

    def owns(self, record):
        return True


class World:
    def __init__(self, plain=False, content=None, bundle=None):
        public = OPERATOR.public_key().public_bytes_raw()
        credentials = Credentials(b"c" * 32, b"a" * 32, b"s" * 32)
        self.site = Site(
            content or MemoryStore(), bundle or MemoryStore(), "cluster-1", credentials, public, plain, inline
        )
        self.live, self.fetched, self._clock, self.losses = {}, 0, 0, []
        self.meanwhile = []  # one of these happens before each fetch of a snapshot

    async def open(self, create=True):
        self.archive = await Archive.open(self.site, SECRET, create=create)
        await self.archive.sweep([SLICE.shard])
        return self

    def ticket(self):
        catalog = self.archive.catalog
        return Ticket(catalog.archive, SLICE.shard, catalog.manifests.get(SLICE.shard), self.archive.next_turn())

    @contextlib.asynccontextmanager
    async def task(self):
        section = await Section.claim(self.site, self.ticket())
        yield section
        self.losses += section.losses
        await self.archive.apply(SLICE.shard, await section.finish())

    async def key_file(self):
        return await (await Section.read(self.site, self.ticket())).key_file(TENANT)

    async def retain(self, *numbers):
        async with self.task() as section:
            await purge.retain(section, list(numbers))

    def record(self, name, *subjects, text=None):
        key = DIGESTS.of(TENANT, "record", name)
        number = self.live[name].head.number if name in self.live else self._tick()
        head = Head(key, Kind.RECORD, self._tick(), 1, number, b"".join(map(subject, subjects)), chunks=1)
        self.live[name] = Item(head, Body(name, "chunk", [Chunk(text or f"text of {name}.", b"\1" * 16)], b""))

    def summary(self, name, *parents, recipe="summary"):
        sources = encode([self.live[parent].head.number for parent in parents])
        head = Head(DIGESTS.of(TENANT, "artifact", name), Kind.ARTIFACT, self._tick(), 1, sources=sources, chunks=1)
        detail = msgspec.msgpack.encode(ArtifactDetail(recipe, None, []))
        self.live[name] = Item(head, Body(name, "summary", [Chunk(f"summary of {' '.join(parents)}.")], detail))

    def purge(self, *names):
        for name in names:
            self.live[name] = Item(replace(self.live[name].head, purged=True), None)

    def erased(self, *subjects):
        purged = [item.head for item in self.live.values() if item.head.purged]
        gone = b"".join(head.key for head in purged if head.kind is Kind.ARTIFACT)
        tombstones = frozenset(map(subject, subjects))
        return Erased(tombstones, {h.key: causes(tombstones, h) for h in purged if h.kind is Kind.RECORD}, gone)

    async def take(self, number):
        async with self.task() as section:
            await saving.save(section, number, TENANT, Live(self))

    async def erase(self, *subjects, whole=0) -> Counter[bytes]:
        async with self.task() as section:
            removed = await purge.purge(section, TENANT, self.erased(*subjects), whole)
        assert await self.leftovers(*subjects) == 0
        return removed

    async def leftovers(self, *subjects):
        """With no subjects, of the whole tenant."""

        async def erased(_):
            return self.erased(*subjects) if subjects else None

        manifest = await verify.committed(self.site, SECRET, SLICE.shard, self.archive.catalog.turn)
        ticket = replace(self.ticket(), manifest=manifest)
        return await verify.leftovers(self.site, ticket, [TENANT], erased)

    async def scrub(self):
        """Returns what it found."""
        async with self.task() as section:
            await scrub(section, self.archive.catalog.manifests.get(SLICE.shard), Cursor(), lambda: True)
        return section.losses

    async def items(self, number):
        section = await Section.read(self.site, self.ticket())
        keys, items = await section.key_file(TENANT), []
        for file, _ in slices.files_in(keys, number):
            async for batch in slices.read(section, TENANT, keys, file, number, not section.losses):
                items += batch
        self.losses += section.losses
        return items

    async def texts(self, number):
        return {i.body.id: [chunk.text for chunk in i.body.chunks] for i in await self.items(number) if i.body}

    def _tick(self):
        self._clock += 1
        return self._clock
