"""A shard's calls about legal holds (models/holds.py).

The log does not know records' subjects. So the primary logs those of held records as guards: when the hold is placed,
when its term begins, and before it stores such a record.
"""

from collections.abc import AsyncIterator
from typing import ClassVar

from msgspec import Struct

from efface.base.digests import DIGEST_BYTES
from efface.base.errors import Unavailable
from efface.base.hidden_records import is_hidden
from efface.base.items import Head, Kind
from efface.base.parts import in_parts
from efface.base.tasks import paced, paced_by
from efface.cluster.control import commands as c
from efface.engine.catalog import Catalog
from efface.engine.heads import DELETED, Keys, distinct
from efface.engine.table_rows import NOT_ALIVE, RECORD
from efface.engine.view import View
from efface.shard import calls
from efface.shard.holding import Guards, Holding
from efface.shard.matching import living_rows
from efface.shard.previews import alias_owners
from efface.shard.replication.primary import Primary

DIGESTS_A_STEP = 1024
HOLDS_A_STEP = 16
GUARDS_A_COMMAND = 2048  # each node's log process indexes them in one step


class Found(Struct, array_like=True):
    position: int
    matched: list[bytes] = []  # the hold's targets that have a living record
    erased: list[bytes] = []  # those that are records which a subject's erasure has taken


class GuardRecords(calls.ToPrimary[Found]):
    """Afterwards the log guards all that the hold keeps in this shard, and no earlier write can change that."""

    since: ClassVar[int] = 7
    hold: bytes


class FindOwners(calls.ReadRanges[list[bytes]]):
    """For each of the aliases, the concatenated subjects who have it."""

    since: ClassVar[int] = 7
    aliases: list[bytes]


class ListUnheld(calls.ReadRanges[list[bytes]]):
    """The digests of the ids of these subjects' records and markers that no hold keeps or guards."""

    since: ClassVar[int] = 7
    subjects: bytes
    most: int


async def log_guards(primary: Primary, tenant: bytes, guards: Guards) -> None:
    parts = ((hold, part) for hold, digests in guards.items() for part in in_parts(digests, GUARDS_A_COMMAND, _one))
    commands = (c.Guard(tenant, hold, b"".join(part)) for hold, part in parts)
    for some in in_parts(commands, GUARDS_A_COMMAND * DIGEST_BYTES, lambda command: len(command.digests)):
        await primary.propose(*some)


def _one(_: object) -> int:
    return 1


async def _heads(catalog: Catalog, keys: Keys) -> AsyncIterator[list[Head]]:
    """In steps, those of the items that are still alive."""
    listed = (key for at in range(0, len(keys), DIGESTS_A_STEP) for key in keys[at : at + DIGESTS_A_STEP].tolist())
    heads = (head for key in listed if key not in catalog.staged and (head := catalog.alive(key)))
    async for some in paced_by(heads, DIGESTS_A_STEP * DIGEST_BYTES, lambda head: DIGEST_BYTES + len(head.subjects)):
        yield [head for head in some if head.kind is Kind.RECORD]


async def guard_records(primary: Primary, tenant: bytes, hold: bytes) -> Found:
    """Of the records that are here now. A write guards its own."""
    found, known, slice_ = Found(0), primary.state.holds.get(tenant, hold), primary.replica.find(tenant)
    if not (known and slice_) or primary.state.tenants[tenant].gone:
        return found
    door, table, holding = slice_.context.door, slice_.catalog.heads, Holding(slice_.context, tenant)
    async for targets in paced(door.logged.guards.targets(hold), DIGESTS_A_STEP):
        slice_.require_open()
        places, rows = table.covering(b"".join(keys := door.current_keys(tenant, targets)))
        is_living = (table.column("flags", rows) & (NOT_ALIVE | DELETED) == 0) & (table.column("kind", rows) == RECORD)
        found.matched += [targets[place] for place in distinct(places[is_living]).tolist()]
        stored = ((target, table.get(key)) for target, key in zip(targets, keys, strict=True))
        found.erased += [target for target, head in stored if head and head.number and slice_.is_erased(head)]
        if not known.has_everything:
            async for heads in _heads(slice_.catalog, table.column("key", distinct(rows[is_living]))):
                ids = holding.ids(head.key for head in heads)
                await log_guards(primary, tenant, holding.unguarded({ids[h.key]: h for h in heads if not h.deleted}))
                slice_.require_open()
    return found


async def guard_all(primary: Primary) -> None:
    """At a term's start and after a late merge, which may have brought back records that no primary has guarded."""
    active, find = primary.state.holds.active, primary.replica.find
    async for some in paced(
        [(key, hold) for key, holds in active.items() if find(key) for hold in holds], HOLDS_A_STEP
    ):
        for tenant, hold in some:
            await guard_records(primary, tenant, hold)


async def find_owners(view: View, call: FindOwners) -> list[bytes]:
    found = list[bytes]()
    async for aliases in paced(call.aliases, DIGESTS_A_STEP // 8):
        found += (b"".join(owner for owner, _ in alias_owners(view, alias)) for alias in aliases)
    return found


async def list_unheld(view: View, call: ListUnheld) -> list[bytes]:
    context, found = view.context, list[bytes]()
    state, holding, tenant = context.state, Holding(context, view.tenant), context.state.tenants[view.tenant]
    if tenant.handing_over:
        raise Unavailable("the tenant's records are being moved between its shards")
    keys = view.catalog.heads.column("key", distinct(living_rows(view, call.subjects)))
    async for heads in _heads(view.catalog, keys):
        heads = [head for head in heads if tenant.shard_of(head.key) == view.shard and not is_hidden(head)]
        kept = holding.kept(heads)
        ids = list(holding.ids(head.key for head in heads if head.key not in kept).values())
        guarded = context.door.logged.guards.held_by(state, view.tenant, ids, state.position)
        found += (record for record in ids if record not in guarded)
        if len(found) >= call.most:
            break
    return found[: call.most]
