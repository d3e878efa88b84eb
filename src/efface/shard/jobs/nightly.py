"""Condenses the records that a shard has gained into summaries. A watermark remembers how far it has come."""

import asyncio
from contextlib import suppress
from itertools import islice
from typing import NoReturn

from efface.api.limits import PROBE_TENANT
from efface.base.errors import Refused, Unavailable
from efface.base.items import Head, Item, Kind
from efface.cluster.control import commands as c
from efface.engine.catalog import WATERMARK_KEY
from efface.shard import calls
from efface.shard.jobs.recipes import SUMMARY
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary

RECORDS_A_SUMMARY = 200
DAY_MS = 86_400_000
CHECK_S = 5.0


async def condense(primary: Primary, tenant: bytes) -> int:
    """Returns how many summaries it queued. After a failure, the next run posts the same ids again."""
    await primary.writable()
    if not primary.replica.find(tenant) or primary.state.tenants[tenant].gone:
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
                fields = tenant, seen, calls.Earlier(), [draft]
                reply = await ask_primary(primary.mirror, known.shards[0], calls.WriteArtifacts, *fields)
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
    """The log has the last night that was done. So one that passes in an outage, or fails, is made up for at once."""
    env, shard = primary.env, primary.replica.number
    looked_ms, begun = env.wall_ms(), None
    owed: dict[bytes, None] = {}
    while True:
        nightly_at, now_ms = env.settings.nightly_at, env.wall_ms()
        was_at, done_ms = primary.state.nights.get(shard, ("", 0))
        with suppress(Unavailable):
            if nightly_at != was_at:  # no night from before the change is owed
                await primary.mirror.propose(c.NightsDone(shard, nightly_at, looked_ms))
            elif nightly_at and (night := _night(nightly_at, now_ms)) != _night(nightly_at, done_ms):
                if night != begun:
                    await primary.writable()
                    begun, owed = night, dict.fromkeys(primary.replica.tenants())
                    owed.pop(env.digests.tenant(PROBE_TENANT), None)
                for tenant in list(owed):
                    with suppress(Refused, Unavailable):
                        await condense(primary, tenant)
                        del owed[tenant]
                if not owed:
                    await primary.mirror.propose(c.NightsDone(shard, nightly_at, now_ms))
            looked_ms = now_ms
        await asyncio.sleep(CHECK_S)


def _night(nightly_at: str, at_ms: int) -> int:
    """When the last one before that time began."""
    hours, minutes = map(int, nightly_at.split(":"))
    return at_ms - (at_ms - (hours * 60 + minutes) * 60_000) % DAY_MS
