"""Condenses the records that a shard has gained into summaries. A watermark remembers how far it has come."""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from itertools import compress, islice
from typing import NoReturn

from msgspec.structs import replace

from efface.base.errors import Refused, Unavailable
from efface.base.items import Head, Item, Kind
from efface.engine.catalog import WATERMARK_KEY, Catalog
from efface.engine.heads import keys_in
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.jobs.changes import store
from efface.shard.jobs.recipes import SUMMARY
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary
from efface.shard.spread import homes

RECORDS_A_SUMMARY = 200
SUMMARIES_A_CALL = 32
DAY_MS = 86_400_000
CHECK_S = 20.0


async def condense(primary: Primary, tenant: bytes) -> int:
    """Returns how many summaries it queued. After a failure, the next run posts the same ids again."""
    await primary.writable()
    if not primary.replica.find(tenant):
        return 0
    slice_, queued, seen = primary.slice(tenant), 0, dict[int, int]()
    catalog = slice_.catalog
    async with slice_.condensing:
        watermark = catalog.heads.get(WATERMARK_KEY)
        records = _records_after(catalog, watermark.version if watermark else 0)
        while some := list(islice(records, SUMMARIES_A_CALL * RECORDS_A_SUMMARY)):
            groups = [some[at : at + RECORDS_A_SUMMARY] for at in range(0, len(some), RECORDS_A_SUMMARY)]
            queued += await _post(primary, slice_, [_draft(slice_, group) for group in groups], seen)
            store(primary, slice_, [Item(Head(WATERMARK_KEY, Kind.WATERMARK, version=some[-1][0]), None)])
        await primary.committed()
    return queued


def _records_after(catalog: Catalog, number: int) -> Iterator[tuple[int, bytes]]:
    """The numbers and keys of those that are alive."""
    keys, table = catalog.numbered_after(number), catalog.heads
    while some := b"".join(islice(keys, SUMMARIES_A_CALL * RECORDS_A_SUMMARY)):
        rows = table.find(keys_in(some))
        rows = rows[table.column("kind", rows) == Kind.RECORD]
        yield from zip(table.numbers_at(rows).tolist(), table.keys_at(rows), strict=True)


def _draft(slice_: Slice, group: list[tuple[int, bytes]]) -> calls.ArtifactDraft:
    name = f"nightly/{slice_.shard}/{group[0][0]}"
    key = slice_.context.env.digests.of(slice_.tenant, "artifact", name)
    return calls.ArtifactDraft(key, name, SUMMARY, SUMMARY, [record for _, record in group], [], None)


async def _post(primary: Primary, slice_: Slice, drafts: list[calls.ArtifactDraft], seen: dict[int, int]) -> int:
    """Each with the parents that it has left. `seen` is by shard."""
    tenant, queued = slice_.tenant, 0

    def living(draft: calls.ArtifactDraft) -> list[bytes]:
        return list(compress(draft.records, slice_.catalog.living(draft.records)[1].tolist()))

    while drafts := [replace(draft, records=alive) for draft in drafts if (alive := living(draft))]:
        placed, drafts = list(zip(await homes.place(primary.mirror, tenant, drafts), drafts, strict=True)), []
        for shard in dict.fromkeys(home for home, _ in placed):
            some = [draft for home, draft in placed if home == shard]
            reply = await ask_primary(primary.mirror, shard, calls.WriteArtifacts, tenant, seen.get(shard, 0), some)
            seen[shard] = reply.seen
            for draft, outcome in zip(some, reply.outcomes, strict=True):
                status = outcome and outcome[0]
                if status == "stored":
                    queued += 1
                elif status == "fenced" or (status == "erased" and living(draft) != draft.records):
                    drafts.append(draft)
                else:
                    raise Unavailable("the new records could not all be read")
    return queued


async def run_nightly(primary: Primary) -> NoReturn:
    """A night that passes during a failover, or while a disk is nearly full, is made up for by the next."""
    env = primary.env
    hours, minutes = map(int, env.settings.nightly_at.split(":"))

    def night() -> int:
        return (env.wall_ms() - (hours * 60 + minutes) * 60_000) // DAY_MS

    done = night()
    while True:
        await asyncio.sleep(CHECK_S)
        if night() != done:
            done = night()
            for tenant in primary.replica.tenants():
                with suppress(Refused, Unavailable):
                    await condense(primary, tenant)
