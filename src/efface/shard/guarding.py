"""A shard's calls about legal holds (models/holds.py).

The log does not know records' subjects. So the primary logs those of held records as guards: when the hold is placed,
when its term begins, and before it stores such a record.
"""

from collections.abc import AsyncIterator
from itertools import chain
from typing import Annotated, ClassVar

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from efface.base import versions
from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.errors import Unavailable
from efface.base.hidden_records import is_hidden
from efface.base.items import Head, Kind
from efface.base.parts import in_parts
from efface.base.tasks import paced, paced_by
from efface.cluster.control import commands as c
from efface.engine.catalog import Catalog
from efface.engine.heads import DELETED, Rows, distinct
from efface.engine.lost_records import marks_lost, unmarked
from efface.engine.slice import Slice
from efface.engine.table_rows import NOT_ALIVE, RECORD
from efface.engine.view import View
from efface.shard import calls, lines
from efface.shard.holding import Guards, Holding
from efface.shard.matching import living_rows
from efface.shard.near import alias_owners
from efface.shard.replication.primary import Primary

DIGESTS_A_STEP = 1024
HOLDS_A_STEP = 16
GUARDS_A_SORT = 1 << 16
GUARDS_A_COMMAND = 2048  # each node's log process indexes them in one step


class Found(Struct, array_like=True):
    position: int
    matched: list[bytes] = []  # the hold's targets that have a living or lost record
    erased: list[bytes] = []  # those that are records which a subject's erasure has taken


class GuardRecords(calls.ToPrimary[Found]):
    """Afterwards the log guards all that the hold keeps in this shard, and no earlier write can change that."""

    since: ClassVar[int] = 7
    hold: bytes
    only: Annotated[bytes, versions.since(8)] = b""  # targets that an alias has added. `Found` then lists none


class FindOwners(calls.ReadRanges[list[dict[bytes, str]]]):
    """For each of the aliases, the ids of the subjects who have it, by their digests. A lost id is empty."""

    since: ClassVar[int] = 7
    limit_of_line = lines.LOOK_UPS
    aliases: list[bytes]


class ListUnheld(calls.ReadRanges[list[bytes]]):
    """The digests of the ids of these subjects' records and markers that no hold keeps, as `Holding.erasable`."""

    since: ClassVar[int] = 7
    limit_of_line = lines.LOOK_UPS
    subjects: bytes
    most: int


async def log_guards(primary: Primary, tenant: bytes, guards: Guards) -> None:
    """In the order of their digests, or nearly each would cost every node the write of a page."""
    parts = ((hold, part) for hold, its in guards.items() for part in in_parts(sorted(its), GUARDS_A_COMMAND, _one))
    commands = (c.Guard(tenant, hold, b"".join(part)) for hold, part in parts)
    for some in in_parts(commands, GUARDS_A_COMMAND * DIGEST_BYTES, lambda command: len(command.digests)):
        await primary.propose(*some)


def _one(_: object) -> int:
    return 1


async def _records(catalog: Catalog, rows: Rows, lost: list[Head]) -> AsyncIterator[list[Head]]:
    """In steps, the records and markers in these rows that are still alive, and then `lost`, which have no row.

    A record that a loss has taken is held like a living one, so it comes as not `deleted`.
    """
    keys = catalog.heads.column("key", distinct(rows))
    listed = (key for at in range(0, len(keys), DIGESTS_A_STEP) for key in keys[at : at + DIGESTS_A_STEP].tolist())
    heads = chain((head for key in listed if key not in catalog.staged and (head := catalog.alive(key))), lost)
    async for some in paced_by(heads, DIGESTS_A_STEP * DIGEST_BYTES, lambda head: DIGEST_BYTES + len(head.subjects)):
        records = (head for head in some if head.kind is Kind.RECORD and not is_hidden(head))
        yield [replace(head, deleted=False) if head.deleted and marks_lost(catalog, head) else head for head in records]


async def records_of(slice_: Slice, targets: list[bytes]) -> AsyncIterator[list[Head]]:
    """As `_records`, of some subjects and item keys."""
    rows = slice_.catalog.heads.covering(b"".join(targets))[1]
    async for heads in _records(slice_.catalog, rows, unmarked(slice_, targets)):
        slice_.require_open()
        yield heads


async def _targets(slice_: Slice, hold: bytes, only: bytes = b"") -> AsyncIterator[tuple[list[bytes], list[bytes]]]:
    """In steps: some of its targets, and their item keys."""
    door = slice_.context.door
    async for targets in paced(unpack(only) if only else door.logged.guards.targets(hold), DIGESTS_A_STEP):
        slice_.require_open()
        yield targets, door.current_keys(slice_.tenant, targets)


def _held_slice(primary: Primary, tenant: bytes, hold: bytes) -> Slice | None:
    is_held = primary.state.holds.get(tenant, hold) and not primary.state.tenants[tenant].gone
    return primary.replica.find(tenant) if is_held else None


async def find_targets(primary: Primary, tenant: bytes, hold: bytes) -> Found:
    found = Found(0)
    if slice_ := _held_slice(primary, tenant, hold):
        table = slice_.catalog.heads
        async for targets, keys in _targets(slice_, hold):
            places, rows = table.covering(b"".join(keys))
            is_shown = table.column("flags", rows) & (NOT_ALIVE | DELETED) == 0
            matched = {keys[at] for at in distinct(places[is_shown & (table.column("kind", rows) == RECORD)])}
            stored = ((target, table.get(key)) for target, key in zip(targets, keys, strict=True))
            found.erased += [target for target, head in stored if head and head.number and slice_.is_erased(head)]
            if primary.state.losses.latest_at:
                async for heads in records_of(slice_, [key for key in keys if key not in matched]):
                    matched.update(*((head.key, *unpack(head.subjects)) for head in heads if not head.deleted))
            found.matched += [target for target, key in zip(targets, keys, strict=True) if key in matched]
    return found


async def guard_records(primary: Primary, tenant: bytes, hold: bytes, only: bytes = b"") -> None:
    """Of the records that are here now. A write guards its own."""
    if not (slice_ := _held_slice(primary, tenant, hold)) or primary.state.holds.active[tenant][hold].has_everything:
        return
    holding, due = Holding(slice_.context, tenant), Guards()

    async def guard(heads: list[Head]) -> None:
        ids = holding.ids(head.key for head in heads)
        for each, digests in holding.unguarded({ids[head.key]: head for head in heads}).items():
            due.setdefault(each, {}).update(digests)
        if sum(map(len, due.values())) >= GUARDS_A_SORT:
            await log_guards(primary, tenant, due)
            due.clear()
        slice_.require_open()

    async for _, keys in _targets(slice_, hold, only):
        async for heads in records_of(slice_, keys):
            if not primary.state.holds.get(tenant, hold):
                return
            await guard([head for head in heads if not head.deleted])
    await log_guards(primary, tenant, due)


async def guard_all(primary: Primary) -> None:
    """At a term's start and after a late merge, which may have brought back records that no primary has guarded."""
    active, find = primary.state.holds.active, primary.replica.find
    async for some in paced(
        [(key, hold) for key, holds in active.items() if find(key) for hold in holds], HOLDS_A_STEP
    ):
        for tenant, hold in some:
            await guard_records(primary, tenant, hold)


async def find_owners(view: View, call: FindOwners) -> list[dict[bytes, str]]:
    found = list[dict[bytes, str]]()
    async for aliases in paced(call.aliases, DIGESTS_A_STEP // 8):
        found += (dict(alias_owners(view, alias)) for alias in aliases)
    return found


async def list_unheld(view: View, call: ListUnheld) -> list[bytes]:
    context, found = view.context, list[bytes]()
    holding, tenant = Holding(context, view.tenant), context.state.tenants[view.tenant]
    if tenant.handing_over:
        raise Unavailable("the tenant's records are being moved between its shards")
    table, subjects = view.catalog.heads, list(unpack(call.subjects))
    targets = holding.keeping(dict.fromkeys(subjects, b""))  # of whom only markers can be left over
    rows = living_rows(view, b"".join(targets))
    others = living_rows(view, b"".join(subject for subject in subjects if subject not in targets))
    rows = np.append(others, rows[table.column("flags", rows) & DELETED != 0])
    async for heads in _records(view.catalog, rows, view.lost_records(subjects)):
        heads = [head for head in heads if tenant.shard_of(head.key) == view.shard]
        kept = holding.kept(head for head in heads if not head.deleted)
        found += holding.erasable(list(holding.ids(head.key for head in heads if head.key not in kept).values()))
        if len(found) >= call.most:
            break
    return found[: call.most]
