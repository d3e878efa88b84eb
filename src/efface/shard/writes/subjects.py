"""Puts a record's subjects into the recovery bundle before a write that lists other ones is stored.

A restore goes back to a snapshot, and the writes since then may be sent again in any order, or only some of them. With
fewer subjects or with more, none may free the record from a person who was once in it (models/subjects.py).
A write that is then refused retracts them before it says so, or a restore would give the record to a stranger.
"""

import contextlib
from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.errors import Unavailable
from efface.base.items import Item
from efface.cluster.control import commands as c
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary
from efface.shard.writes.fence import Fence

COMMAND_BYTES = 64 << 10


@contextlib.contextmanager
def adding(primary: Primary) -> Iterator[dict[bytes, bytes]]:
    """For the subjects that a write logs. Nobody retracts them until it has been stored or refused."""
    primary.adding.append(subjects := dict[bytes, bytes]())
    try:
        yield subjects
    finally:
        primary.adding = [other for other in primary.adding if other is not subjects]


async def bundle_subjects(
    primary: Primary, tenant: bytes, subjects: Mapping[bytes, bytes], unstored: Mapping[bytes, bytes]
) -> None:
    """Both are by record. A pair is logged once, and again only if a retraction of it may be on its way."""
    position, lacking = 0, {record: dict.fromkeys(unpack(packed)) for record, packed in subjects.items()}
    logged, seen = primary.replica.context.door.logged, primary.retracted_through
    at_risk = logged.retractable(list(unstored), 0, max(seen, primary.state.tenants[tenant].flipped_at))
    for record, subject, logged_at in logged.subjects(list(subjects), primary.state.position):
        if subject in lacking[record] and not ((record, subject) in at_risk and subject in unpack(unstored[record])):
            del lacking[record][subject]
            position = max(position, logged_at)
    for some in in_commands({record: b"".join(left) for record, left in lacking.items() if left}):
        position = await primary.mirror.propose(c.LogSubjects(tenant, some))
    await primary.mirror.bundled(position)


async def retract_subjects(primary: Primary, tenant: bytes, fence: Fence, refused: Mapping[bytes, bytes]) -> set[bytes]:
    """`refused` has the subjects that writes listed, by record. Returns the records that it has failed for.

    It must begin in the step of the event loop that refused them. What was logged before a loss may be of a lost write.
    """
    seen, heads = primary.state.position, primary.slice(tenant).catalog.heads
    logged = primary.replica.context.door.logged.retractable(list(refused), primary.state.losses.latest_at, seen)
    stray, failed = dict[bytes, bytes](), set[bytes]()
    for record in refused.keys() & {record for record, _ in logged}:
        unstored = set(unpack(refused[record])).difference(unpack(heads[record].subjects) if record in heads else ())
        subjects = sorted(subject for subject in unstored if (record, subject) in logged)
        if any(not set(subjects).isdisjoint(unpack(other.get(record, b""))) for other in primary.adding):
            failed.add(record)
        elif subjects:
            stray[record] = b"".join(subjects)
    if stray:
        primary.retracted_through = seen
        try:
            await _stamp_anew(primary, tenant, fence, sorted(filter(heads.__contains__, stray)))
            for some in in_commands(dict(sorted(stray.items()))):
                position = await primary.mirror.propose(c.RetractSubjects(tenant, some, seen))
            await primary.mirror.bundled(position)
        except Unavailable:
            failed.update(stray)
    return failed


async def _stamp_anew(primary: Primary, tenant: bytes, fence: Fence, records: list[bytes]) -> None:
    """An earlier try may lie on a former primary's disk. It must lose to what is here, if that disk is ever merged."""
    slice_ = primary.slice(tenant)
    stored = enumerate(map(slice_.stored, records), primary.last_seqno(slice_) + 1)
    items = [Item(replace(item.head, seqno=seqno), item.body) for seqno, item in stored]
    primary.put(slice_, items)
    fence.passed(items)
    await primary.committed()


def in_commands(subjects: dict[bytes, bytes]) -> Iterator[dict[bytes, bytes]]:
    some, size = dict[bytes, bytes](), 0
    for record, packed in subjects.items():
        for at in range(0, len(packed), COMMAND_BYTES):
            some[record] = packed[at : at + COMMAND_BYTES]
            size += DIGEST_BYTES + len(some[record])
            if size >= COMMAND_BYTES:
                yield some
                some, size = {}, 0
    if some:
        yield some


async def outlived(primary: Primary, tenant: bytes, records: list[bytes]) -> set[bytes]:
    """Those of the records that are not here, though the tenant's first shard has a source for them.

    That shard is saved last, so a snapshot may hold what was made from a record, and not the record.
    The shard that lost it may be another, whose range has moved here since.
    """
    first, *others = primary.state.tenants[tenant].shards
    if primary.replica.number == first or not any(map(primary.state.losses.went_back_at, [first, *others])):
        return set()
    heads = primary.slice(tenant).catalog.heads
    absent = [record for record in records if record not in heads]
    return set(await ask_primary(primary.mirror, first, calls.FindSources, tenant, absent)) if absent else set()


async def find_sources(primary: Primary, call: calls.FindSources) -> list[bytes]:
    await primary.writable()
    return list(filter(primary.slice(call.tenant).catalog.heads.__contains__, call.records))
