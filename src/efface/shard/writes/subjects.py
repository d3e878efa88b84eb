"""Puts a record's subjects into the recovery bundle before a write that lists other ones is stored.

A restore goes back to a snapshot, and the writes since then may be sent again in any order, or only some of them. With
fewer subjects or with more, none may free the record from a person who was once in it (models/subjects.py).
"""

from collections.abc import Iterator, Mapping

from efface.base.digests import DIGEST_BYTES, unpack
from efface.cluster.control import commands as c
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary

COMMAND_BYTES = 64 << 10


async def bundle_subjects(primary: Primary, tenant: bytes, subjects: Mapping[bytes, bytes]) -> None:
    """`subjects` are by record. The log keeps each pair once, so it grows only with the subjects themselves."""
    position, lacking = 0, {record: dict.fromkeys(unpack(packed)) for record, packed in subjects.items()}
    for record, subject, logged_at in primary.replica.context.door.logged.subjects(
        list(subjects), primary.state.position
    ):
        if subject in lacking[record]:
            del lacking[record][subject]
            position = max(position, logged_at)
    for some in _in_commands({record: b"".join(left) for record, left in lacking.items() if left}):
        position = await primary.mirror.propose(c.LogSubjects(tenant, some))
    await primary.mirror.bundled(position)


def _in_commands(subjects: dict[bytes, bytes]) -> Iterator[dict[bytes, bytes]]:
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
    """
    first, shard = primary.state.tenants[tenant].shards[0], primary.replica.number
    if shard == first or shard not in primary.state.losses.reloaded_at:
        return set()
    heads = primary.slice(tenant).catalog.heads
    absent = [record for record in records if record not in heads]
    return set(await ask_primary(primary.mirror, first, calls.FindSources, tenant, absent)) if absent else set()


async def find_sources(primary: Primary, call: calls.FindSources) -> list[bytes]:
    await primary.writable()
    return list(filter(primary.slice(call.tenant).catalog.heads.__contains__, call.records))
