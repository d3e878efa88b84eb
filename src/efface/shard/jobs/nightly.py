"""Condenses the records that a shard has gained into summaries. A watermark remembers how far it has come.

A summary lies beside its records, so the work and the lineage of a large tenant are spread over all its shards. But
records move, and so do summaries (spread/handover.py), so a loss may take a summary and leave a watermark, or the other
way round. Once the cluster has had one, the shards are asked which records they have summarised, and after each loss
about all of them. They are also asked about a revived record, which may have kept a number below the watermark.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import NoReturn

import numpy as np

from efface.api.limits import PROBE_TENANT
from efface.base.errors import Refused, Unavailable
from efface.base.items import Head, Item, Kind
from efface.base.nightly_ids import NIGHTLY, nightly_id
from efface.base.tasks import attempt, now_s, paced
from efface.cluster.control import commands as c
from efface.engine.catalog import RECHECKED_KEY, SUMMARISED, WATERMARK_KEY
from efface.engine.lineage.sources import parent_numbers
from efface.shard import calls
from efface.shard.jobs import changes, refresh, tallies
from efface.shard.jobs.calls import Condense, CountQueued, FindSummarised
from efface.shard.jobs.recipes import SUMMARY
from efface.shard.jobs.watermarks import raise_watermark, watermark_of
from efface.shard.replication.primary import Primary
from efface.shard.retention.nights import NightlyRetention
from efface.shard.routing import ask_primary
from efface.shard.spread.citers import ask_each, citers
from efface.shard.writes.updates import with_detail

RECORDS_A_SUMMARY = 200
QUICK_CALL_S = 0.25
SUMMARIES_A_CALL = 16  # one at a time, a full shard took 25 minutes (journal/full-cells.md)
READS_A_STEP = 8
DAY_MS = 86_400_000
CHECK_S = 5.0
REVIVED = 2 * SUMMARISED  # plus its seqno names a revived record's summary, since its number may name an earlier one

Groups = dict[str, list[Head]]  # the records of each summary, by its id


async def condense_now(primary: Primary, call: Condense) -> tuple[bool, int]:
    await refresh.report(primary, call.tenant, call.request)
    is_done = await condense(primary, call.tenant, call.request, call.budget_s)
    return is_done, primary.state.tenants[call.tenant].flipped_at


async def count_queued(primary: Primary, call: CountQueued) -> int:
    await primary.writable()
    count = tallies.total(slice_, call.request) if (slice_ := primary.replica.find(call.tenant)) else 0
    await primary.committed()
    return count


async def condense(primary: Primary, tenant: bytes, request: str = "", budget_s: float = math.inf) -> bool:
    """Returns False if it has stopped after `budget_s`, and the next run goes on from there.

    Each new summary counts for `request`. After a failure, the next run posts the last call's ids again. If one of
    their records has gone meanwhile, the later groups shift, and some records are in two summaries.
    """
    await primary.writable()
    if not primary.replica.find(tenant) or primary.state.tenants[tenant].gone:
        return True
    slice_ = primary.slice(tenant)
    catalog, seen = slice_.catalog, dict[int, int]()
    if not catalog.chunks and primary.state.outside.covers(tenant):  # it holds only lineage
        return True
    async with slice_.condensing:
        lost_at = primary.state.losses.latest_at
        rechecks = watermark_of(slice_, RECHECKED_KEY) < lost_at
        ends_s = math.inf if rechecks else now_s() + budget_s  # a recheck would begin again from the first record
        await _settle_revived(primary, tenant)
        async for batch in _due_summaries(primary, tenant, rechecks):
            for shard, groups in (await _by_shard(primary, tenant, batch)).items():
                seen[shard] = await _post(primary, tenant, shard, groups, seen.get(shard, 0), request)
            own = (head.number for group in batch.values() for head in group if head.number < SUMMARISED)
            raise_watermark(primary, slice_, WATERMARK_KEY, max(own, default=0))
            if now_s() > ends_s:
                await primary.committed()
                return False
        raise_watermark(primary, slice_, RECHECKED_KEY, lost_at)
        await primary.committed()
    return True


async def _post(primary: Primary, tenant: bytes, shard: int, groups: Groups, seen: int, request: str) -> int:
    """Returns the `seen` of the shard's last reply."""
    readable, key_of = primary.slice(tenant).catalog.readable, partial(primary.env.digests.of, tenant, "artifact")
    while drafts := [
        calls.ArtifactDraft(key_of(name), name, SUMMARY, SUMMARY, alive, [], None)
        for name, group in groups.items()
        if (alive := [head.key for head in group if readable(head.key)])
    ]:
        fields = tenant, seen, calls.Earlier(), drafts
        reply = await ask_primary(primary.control, shard, calls.WriteArtifacts, *fields, request)
        again, seen = Groups(), reply.seen
        for draft, outcome in zip(drafts, reply.outcomes, strict=True):
            status = outcome and outcome[0]
            has_lost_some = status in ("erased", "unknown_parent") and not all(map(readable, draft.records))
            if status == "fenced" or has_lost_some:
                again[draft.id] = groups[draft.id]
            elif status != "stored":
                raise Unavailable("the new records could not all be read")
        groups = again
    return seen


async def _by_shard(primary: Primary, tenant: bytes, groups: Groups) -> dict[int, Groups]:
    """Each stays here, unless one of its records is being moved, or the first shard has something under its id."""
    known, here = primary.state.tenants[tenant], primary.replica.number
    if (first := known.shards[0]) == here:
        return {first: groups}
    staying = {
        primary.env.digests.of(tenant, "artifact", name): name
        for name, group in groups.items()
        if all(known.writer_of(head.key) == here for head in group)
    }
    taken = await ask_primary(primary.control, first, calls.FindSources, tenant, [*staying]) if staying else []
    own = {name: groups[name] for key, name in staying.items() if key not in taken}
    return {here: own, first: {name: group for name, group in groups.items() if name not in own}}


async def _due_summaries(primary: Primary, tenant: bytes, rechecks: bool) -> AsyncIterator[Groups]:
    """As many at a time as go in one call."""
    slice_ = primary.slice(tenant)
    catalog, watermark = slice_.catalog, watermark_of(slice_, WATERMARK_KEY)
    keys = catalog.numbered_after(0 if rechecks else watermark, summarised_too=rechecks)
    records = (head for head in map(catalog.readable, keys) if head and head.kind is Kind.RECORD)
    renumbered = [head.number for head in map(catalog.readable, catalog.revived) if head]
    async for batch in _batches(_groups(primary, tenant, records)):
        yield {nightly_id(slice_.shard, group[0].number): group for group in batch}
    raise_watermark(primary, slice_, WATERMARK_KEY, max((n for n in renumbered if n < SUMMARISED), default=0))
    revived = filter(None, map(catalog.readable, sorted(catalog.revived)))
    passed = (head for head in revived if not watermark < head.number < SUMMARISED)
    async for batch in _batches(_groups(primary, tenant, passed)):
        yield {nightly_id(slice_.shard, REVIVED + group[0].seqno): group for group in batch}


async def _batches(groups: AsyncIterator[list[Head]]) -> AsyncIterator[list[list[Head]]]:
    """They grow while the caller is quick with them, so that it can still stop near its budget."""
    batch, size = list[list[Head]](), 1
    async for group in groups:
        batch.append(group)
        if len(batch) == size:
            began_s = now_s()
            yield batch
            batch, size = [], min(2 * size, SUMMARIES_A_CALL) if now_s() < began_s + QUICK_CALL_S else max(size // 2, 1)
    if batch:
        yield batch


async def _groups(primary: Primary, tenant: bytes, records: Iterator[Head]) -> AsyncIterator[list[Head]]:
    """The records that are in no summary, as many at a time as make one."""
    group, revived = list[Head](), primary.slice(tenant).catalog.revived
    while some := list(islice(records, RECORDS_A_SUMMARY)):
        if primary.state.losses.latest_at or any(head.key in revived for head in some):
            done = await _summarised(primary, tenant, [head.key for head in some], only_built=False)
            some = [head for head in some if head.key not in done]
        if len(group := group + some) >= RECORDS_A_SUMMARY:
            yield group[:RECORDS_A_SUMMARY]
            group = group[RECORDS_A_SUMMARY:]
    if group:
        yield group


async def _summarised(primary: Primary, tenant: bytes, records: list[bytes], only_built: bool) -> set[bytes]:
    async def ask(shard: int, keys: list[bytes]) -> list[bytes]:
        return await ask_primary(primary.control, shard, FindSummarised, tenant, keys, only_built)

    return set[bytes]().union(*await ask_each(citers(primary.state.tenants[tenant], records), ask))


async def _settle_revived(primary: Primary, tenant: bytes) -> None:
    """A revived record counts as any other once a summary has been built from it."""

    def settled(_: object, record: Item) -> Item | None:
        return with_detail(record, revived=False) if record.head.version == versions[record.head.key] else None

    known, slice_ = primary.state.tenants[tenant], primary.slice(tenant)
    async for keys in paced(sorted(slice_.catalog.revived), RECORDS_A_SUMMARY):
        versions = dict(zip(keys, slice_.catalog.living(keys)[0].tolist(), strict=True))
        built = await _summarised(primary, tenant, keys, only_built=True)
        staying = [key for key in keys if key in built and known.writer_of(key) == slice_.shard]
        await changes.change_all(primary, tenant, staying, settled)


async def find_summarised(primary: Primary, call: FindSummarised) -> list[bytes]:
    await primary.writable()
    found: list[bytes] = []
    if slice_ := primary.replica.find(call.tenant):
        catalog = slice_.catalog
        numbers = catalog.living(call.records)[1]
        numbers = numbers.compress(numbers)
        async for keys in paced(sorted(catalog.lineage.reached(numbers)), READS_A_STEP):
            for key in keys:
                item = slice_.stored(key) if catalog.recipes.get(key) == SUMMARY else None
                is_unsure = call.only_built and catalog.waiting.get(key) == SUMMARY
                if item and item.body and item.body.id.startswith(NIGHTLY) and not is_unsure:
                    found += catalog.keys_of(numbers[np.isin(numbers, parent_numbers(item))])
    await primary.committed()
    return found


async def run_nightly(primary: Primary) -> NoReturn:
    """The log has the last night that was done. So one that passes in an outage, or fails, is made up for at once."""
    env, shard = primary.env, primary.replica.number
    state, looked_ms, begun, seen = primary.state, env.wall_ms(), None, 0
    owed, retention = dict[bytes, None](), NightlyRetention(primary)
    while True:
        nightly_at, now_ms = env.settings.nightly_at, env.wall_ms()
        was_at, done_ms = state.nights.get(shard, ("", 0))
        await attempt(retention.note_upgrade())
        with suppress(Unavailable):
            if nightly_at != was_at:  # no night from before the change is owed
                await primary.propose(c.NightsDone(shard, nightly_at, looked_ms, state.position))
            elif nightly_at:
                night = _night(nightly_at, now_ms)
                is_due = night != _night(nightly_at, done_ms)
                if is_due and night != begun:
                    await primary.writable()
                    begun, owed = night, dict.fromkeys(primary.replica.tenants())
                    owed.pop(env.digests.tenant(PROBE_TENANT), None)
                    retention.owe(owed)
                    await attempt(retention.note_time())
                arrivals = state.arrivals.get(shard, {}).items()
                late = {tenant: at for tenant, (its_ms, at) in arrivals if _night(nightly_at, its_ms) < night}
                if is_due or late:
                    owed |= {tenant: None for tenant, at in late.items() if at > seen}
                    retention.owe(tenant for tenant, at in late.items() if at > seen)
                    seen = state.position
                    await retention.run()  # first, so that no summary is made of what is due
                    await _condense_each(primary, owed)
                    if not owed and retention.is_done:
                        await primary.propose(c.NightsDone(shard, nightly_at, now_ms, seen))
            looked_ms = now_ms
        await asyncio.sleep(CHECK_S)


async def _condense_each(primary: Primary, owed: dict[bytes, None]) -> None:
    """Leaves in `owed` the tenants that have failed."""
    for tenant in list(owed):
        with suppress(Refused, Unavailable):
            await condense(primary, tenant)
            del owed[tenant]


def _night(nightly_at: str, at_ms: int) -> int:
    """When the last one before that time began."""
    hours, minutes = map(int, nightly_at.split(":"))
    return at_ms - (at_ms - (hours * 60 + minutes) * 60_000) % DAY_MS
