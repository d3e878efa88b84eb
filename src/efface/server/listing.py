"""Lists that go page by page through all that is stored: a tenant's records, and the tenants."""

import asyncio
from bisect import bisect_right
from functools import cached_property, partial
from weakref import WeakValueDictionary

import msgspec

from efface.api import limits
from efface.api import schemas as s
from efface.base.digests import DIGEST_BYTES
from efface.base.read_index import ReadIndex
from efface.base.tasks import now_s, paced, results_of
from efface.cluster.control.model import SLOTS, Tenant
from efface.erasure.cursors import bad_cursor
from efface.server.front import Front
from efface.shard.routing import across_moves
from efface.shard.scanning import PLACES_A_SLOT, CountRecords, ScanRange, Vectors

PAGE_S = 1.0  # after which a page ends, however few records have passed its filter
PAGE_BYTES = 8 << 20  # and the rest of the last step's
STEPS_AT_ONCE = 4  # of one tenant's scans. The others wait here, where they hold up no other tenant
NAMES_A_STEP = 512
COUNTS_AT_ONCE = 32


class Listing(Front):
    @cached_property
    def _steps(self) -> WeakValueDictionary[bytes, asyncio.Semaphore]:
        return WeakValueDictionary()

    async def scan(self, tenant: str, request: s.Scan, at: ReadIndex) -> bytes:
        key = self.tenant_key(tenant)
        subject, conditions = b"", b""
        if narrowing := request.filter:
            subject = self.filter_subject(key, narrowing)
            conditions = msgspec.json.encode(narrowing.meta) if narrowing.meta else b""
        first_slot, last_end = (SLOTS * part // request.parts for part in (request.part, request.part + 1))
        # A scan for another person is another look-up, and needs a first page of its own.
        listed = key + subject.ljust(DIGEST_BYTES) + bytes([request.part, request.parts - 1])
        place = int.from_bytes(self._position_in(request.cursor, listed)) or first_slot * PLACES_A_SLOT
        end = last_end * PLACES_A_SLOT
        vectors: Vectors = ("packed" if request.packed else "numbers") if request.vectors else "none"

        async def step(known: Tenant, first: int, limit: int) -> tuple[list[bytes], int]:
            at_range = bisect_right(known.starts, first // PLACES_A_SLOT) - 1
            owner, end_slot = known.owners[at_range], min((*known.starts, SLOTS)[at_range + 1], last_end)
            found = await self.readers.read(
                at, owner, ScanRange, key, first, end_slot, limit, subject, conditions, vectors
            )
            return found.records, end_slot * PLACES_A_SLOT if found.next is None else found.next

        records, size, end_s = list[bytes](), 0, now_s() + PAGE_S
        while place < end and len(records) < request.limit and size < PAGE_BYTES and now_s() < end_s:
            if (known := self.living(key)) is None:
                records, place = [], end
                break
            async with self._steps.setdefault(key, asyncio.Semaphore(STEPS_AT_ONCE)):
                some, place = await across_moves(
                    self.follower, known, partial(step, known, place, request.limit - len(records))
                )
            records += some
            size += sum(map(len, some))
        cursor = self._cursor(listed, place.to_bytes(8)) if place < end else None
        return b'{"records":[%b],"next":%b}' % (b",".join(records), msgspec.json.encode(cursor))

    async def list_tenants(self, grant: s.Grant, request: s.Page, at: ReadIndex) -> s.Tenants:
        """In the order of their names."""
        after, names = self._position_in(request.cursor, b"tenants").decode(), list[str]()
        async for keys in paced(
            [self.tenant_key(grant.tenant)] if grant.tenant else list(self.state.tenants), NAMES_A_STEP
        ):
            opened = (self.sealer.open_name(known.sealed_name) for known in map(self.living, keys) if known)
            later = [name for name in opened if name > after and name != limits.PROBE_TENANT]
            names = sorted(names + later)[: request.limit + 1]
        tenants: list[s.TenantSize] = []
        for first in range(0, min(len(names), request.limit), COUNTS_AT_ONCE):
            some = names[first : min(first + COUNTS_AT_ONCE, request.limit)]
            tenants += filter(None, await results_of([self._size_of(name, at) for name in some]))
        is_cut = len(names) > request.limit
        return s.Tenants(tenants, self._cursor(b"tenants", names[-2].encode()) if is_cut else None)

    async def _size_of(self, name: str, at: ReadIndex) -> s.TenantSize | None:
        if (known := self.living(key := self.tenant_key(name))) is None:
            return None
        counts = await across_moves(
            self.follower,
            known,
            lambda: results_of([self.readers.read(at, shard, CountRecords, key) for shard in known.shards]),
        )
        return s.TenantSize(name, *map(sum, zip(*counts, strict=True)))

    def _cursor(self, listed: bytes, position: bytes) -> str:
        """Sealed, so that it shows nothing of a key or a name, and serves no other list."""
        return self.sealer.seal("cursor", listed + position).hex()

    def _position_in(self, cursor: str | None, listed: bytes) -> bytes:
        try:
            opened = listed if cursor is None else self.sealer.open("cursor", bytes.fromhex(cursor))
        except ValueError:
            raise bad_cursor() from None
        if not opened.startswith(listed):
            raise bad_cursor()
        return opened.removeprefix(listed)
