"""Condenses the records that a shard has gained into summaries. A watermark remembers how far it has come."""

import asyncio
from contextlib import suppress
from itertools import islice
from typing import NoReturn

from efface.base.errors import Refused, Unavailable
from efface.base.items import Head, Item, Kind
from efface.engine.catalog import WATERMARK_KEY
from efface.shard import calls
from efface.shard.jobs.recipes import SUMMARY
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary

RECORDS_A_SUMMARY = 200
DAY_MS = 86_400_000
CHECK_S = 20.0


async def condense(primary: Primary, tenant: bytes) -> int:
    """Returns how many summaries it queued. After a failure, the next run posts the same ids again."""
    await primary.writable()
    if not primary.replica.find(tenant):
        return 0
    slice_, known, queued = primary.slice(tenant), primary.state.tenants[tenant], 0
    catalog, seen = slice_.catalog, 0
    async with slice_.condensing:
        watermark = catalog.heads.get(WATERMARK_KEY)
        heads = (catalog.readable(key) for key in catalog.numbered_after(watermark.version if watermark else 0))
        records = (head for head in heads if head and head.kind is Kind.RECORD)
        while group := list(islice(records, RECORDS_A_SUMMARY)):
            name = f"nightly/{primary.replica.number}/{group[0].number}"
            key = primary.env.digests.of(tenant, "artifact", name)
            while alive := [head.key for head in group if catalog.readable(head.key)]:
                draft = calls.ArtifactDraft(key, name, SUMMARY, SUMMARY, alive, [], None)
                reply = await ask_primary(primary.mirror, known.shards[0], calls.WriteArtifacts, tenant, seen, [draft])
                [outcome], seen = reply.outcomes, reply.seen
                status = outcome and outcome[0]
                if status == "fenced":
                    continue
                if status == "stored":
                    queued += 1
                    break
                if status != "erased" or all(map(catalog.readable, alive)):
                    raise Unavailable("the new records could not all be read")
            primary.put(
                slice_,
                [Item(Head(WATERMARK_KEY, Kind.WATERMARK, primary.last_seqno(slice_) + 1, group[-1].number), None)],
            )
        await primary.committed()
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
