"""Takes what was made from a record whose deletion has `cascade` (journal/retention.md).

    the deletion marks its record -> each shard that may cite it sweeps its artifacts -> the marks are cleared

A sweep deletes the descendants without a recipe, and leaves the others only their outline and a build. Each step is
stored before the next and may be repeated, so any primary goes on from what it finds.

The marks outlast a revival, and lineage does not tell a record's lives apart. So a shard takes no post while it has yet
to sweep for a record that lives again: all that a sweep finds is from before the deletion.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import ClassVar
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from efface.base.duties import keep_up
from efface.base.errors import Unavailable
from efface.base.items import Item, Kind, outline_of
from efface.base.job_states import Job, State, with_job
from efface.base.pace import Priority
from efface.base.tasks import attempt_all, every, paced, paced_by
from efface.engine.cascades import Cascades
from efface.engine.catalog import Catalog
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, Slice
from efface.shard import calls
from efface.shard.jobs import changes, deleting
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary
from efface.shard.spread.citers import ask_each, citers
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.updates import body_of, cascade_in, with_cascade

LOOK_S = 1.0
RECORDS_A_SWEEP = 1024
TENANTS_AT_ONCE = 16
ARTIFACTS_A_COMMIT = 256

_sweeping = WeakKeyDictionary[Slice, asyncio.Lock]()
_clean = WeakKeyDictionary[Slice, set[bytes]]()  # what the sweep under way has withdrawn, and only a build can refill


class NoteCascades(calls.ToPrimary[None]):
    """To a shard that may cite these records. Afterwards it has marks of its own for those that it does."""

    since: ClassVar[int] = 7
    records: list[bytes]


async def run(primary: Primary) -> None:
    """Two loops, so that a shard which is away holds up no sweep here."""

    async def step(due: Callable[[Cascades], dict[bytes, int]], work: Callable[..., Awaitable[None]]) -> None:
        async def work_on(slice_: Slice) -> None:
            async for records in paced(list(due(slice_.catalog.cascades or Cascades())), RECORDS_A_SWEEP):
                await work(primary, slice_.tenant, records)

        slices = [each for each in primary.replica.slices() if each.catalog.cascades] if primary.is_writable else []
        async for some in paced(slices, TENANTS_AT_ONCE):
            await attempt_all(primary.env.pace.run(work_on(each), Priority.REBUILD) for each in some)

    await keep_up(
        primary.env,
        sweeping_cascades=lambda: every(LOOK_S, partial(step, lambda due: due.unswept, _sweep_and_save)),
        telling_cascades=lambda: every(LOOK_S, partial(step, lambda due: due.untold, _tell)),
    )


async def before_post(primary: Primary, tenant: bytes, artifact: bytes) -> None:
    """A post must be stored in the step in which this returns."""
    while (due := primary.slice(tenant).catalog.cascades) and due.revived:
        records = list(due.revived)[:RECORDS_A_SWEEP]
        await _sweep(primary, tenant, records)
        if not all(_is_ours(primary.slice(tenant), key) for key in records if key in due.revived):
            raise Unavailable("some of the tenant's records are being moved between its shards")
    _clean.get(primary.slice(tenant), set()).discard(artifact)


async def _sweep_and_save(primary: Primary, tenant: bytes, records: list[bytes]) -> None:
    if left := await _sweep(primary, tenant, records):
        await deleting.delete_parentless(primary, tenant, left)
    await primary.committed()
    await primary.recovery_records.save_recovery_records()


async def _sweep(primary: Primary, tenant: bytes, records: list[bytes]) -> list[bytes]:
    """Returns the artifacts that it has left to a build."""
    await primary.writable()
    slice_ = primary.slice(tenant)
    async with _sweeping.setdefault(slice_, asyncio.Lock()):
        due = (slice_.catalog.cascades or Cascades()).unswept
        versions = {key: due[key] for key in records if key in due}
        _, left = await _take_descendants(primary, slice_, list(versions))
        await _clear(primary, tenant, versions, is_unswept=False)
    return left


async def take_descendants(primary: Primary, tenant: bytes, records: list[bytes]) -> tuple[list[bytes], list[bytes]]:
    """Of records with no mark. Returns all artifacts that it has taken, and those of them that are left to a build."""
    async with _sweeping.setdefault(slice_ := primary.slice(tenant), asyncio.Lock()):
        return await _take_descendants(primary, slice_, records)


async def _take_descendants(primary: Primary, slice_: Slice, records: list[bytes]) -> tuple[list[bytes], list[bytes]]:
    catalog, tenant, taken, left = slice_.catalog, slice_.tenant, dict[bytes, None](), dict[bytes, None]()
    clean = _clean[slice_] = set()
    primary.end_builds(tenant, [key for key in _descendants(catalog, records) if key in catalog.recipes])
    # Meanwhile a post may cite one that has yet to go.
    while reached := [key for key in with_words(catalog, records) if key not in clean]:
        lineages = {key: catalog.lineage.current(key) for key in catalog.parents_first(sorted(reached))}
        async for many in paced(lineages, ARTIFACTS_A_COMMIT):
            async for keys in paced(many, deleting.ARTIFACTS_A_STEP):
                await primary.writable()
                for key in keys:
                    if not catalog.alive(key) or catalog.lineage.current(key) != lineages[key]:
                        continue
                    clean.difference_update(children := list(catalog.children.get(key, ())))
                    taken[key] = None
                    if key in catalog.recipes:
                        changes.store(primary, primary.slice(tenant), [withdrawn(slice_.stored(key))])
                        left[key] = None
                        clean.add(key)
                        primary.end_builds(tenant, [key, *children])  # an overdue one would be stored all the same
                    else:
                        deleting.delete(primary, primary.slice(tenant), key)
            await primary.committed()
    del _clean[slice_]
    return list(taken), list(left)


def _descendants(catalog: Catalog, records: list[bytes]) -> Iterable[bytes]:
    numbers = catalog.living(records)[1]
    return catalog.lineage.reached(numbers[numbers != 0])


def with_words(catalog: Catalog, records: list[bytes]) -> list[bytes]:
    """Their descendants that have content or `meta`, shown or not."""
    heads = filter(None, map(catalog.alive, _descendants(catalog, records)))
    return [head.key for head in heads if head.chunks or head.key in catalog.with_meta]


def withdrawn(artifact: Item) -> Item:
    """No worker may come, and whatever cited its old content would outlast the sweep."""
    outline = Item(replace(artifact.head, chunks=0), outline_of(body_of(artifact)))
    return with_job(outline, Job(State.BUILD))


async def _tell(primary: Primary, tenant: bytes, records: list[bytes]) -> None:
    await primary.writable()
    due = (primary.slice(tenant).catalog.cascades or Cascades()).untold
    versions = {key: due[key] for key in records if key in due}
    await primary.committed()
    others = citers(primary.state.tenants[tenant], list(versions))
    others.pop(primary.replica.number, None)
    await ask_each(others, lambda shard, keys: ask_primary(primary.control, shard, NoteCascades, tenant, keys))
    await _clear(primary, tenant, versions, is_untold=False)
    await primary.committed()


async def note_cascades(primary: Primary, call: NoteCascades) -> None:
    """A post that is under way may have been told that a record lives, and have yet to make its remote record."""
    await primary.writable()
    await primary.publishing.finished(call.tenant)
    if slice_ := primary.replica.find(call.tenant):
        known = filter(slice_.catalog.alive, call.records)
        if (await RemoteParents(primary, call.tenant).describe(known)).unreachable:
            raise Unavailable("a shard with a record that has been deleted cannot be reached")
        await primary.committed()


async def _clear(primary: Primary, tenant: bytes, versions: dict[bytes, int], **marks: bool) -> None:
    """Unless a record has been deleted anew. One that is moved takes its marks along, and may leave no body."""
    slice_ = primary.slice(tenant)

    def weight_of(key: bytes) -> int:
        return max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(key) if slice_.catalog.alive(key) else 0)

    async for keys in paced_by(versions, STEP_BYTES, weight_of):
        await primary.writable()
        cleared = [
            with_cascade(item, cascade._replace(**marks))
            for item in (slice_.stored(key) for key in keys if slice_.catalog.alive(key) and _is_ours(slice_, key))
            if item.body and (cascade := cascade_in(item)) and cascade.version == versions[item.head.key]
        ]
        if cleared:
            changes.store(primary, primary.slice(tenant), cleared)


def _is_ours(slice_: Slice, key: bytes) -> bool:
    is_remote = slice_.catalog.heads[key].kind is Kind.REMOTE_RECORD
    return is_remote or slice_.context.state.tenants[slice_.tenant].writer_of(key) == slice_.shard
