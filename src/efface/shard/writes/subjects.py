"""Puts a record's subjects into the recovery bundle before a write that lists other ones is acknowledged.

A restore goes back to a snapshot, and the writes since then may be sent again in any order, or only some of them. With
fewer subjects or with more, none may free the record from a person who was once in it (models/subjects.py).
The log gets only subjects that the replicas have committed, so nothing is ever taken back.
"""

from collections.abc import Container, Iterable, Iterator, Mapping

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.errors import Unavailable
from efface.base.items import Head, Kind
from efface.cluster.control import commands as c
from efface.engine.coverage import covers
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary
from efface.shard.spread.citers import ask_each, citers

COMMAND_BYTES = 64 << 10


async def log_subjects(primary: Primary, tenant: bytes, subjects: Mapping[bytes, bytes]) -> list[bytes]:
    """They are by record, and committed. Returns the records of which the log lacked any."""
    lacking = {record: dict.fromkeys(unpack(packed)) for record, packed in subjects.items()}
    for record, subject, _ in primary.replica.context.door.logged.subjects(list(subjects), primary.state.position):
        lacking[record].pop(subject, None)
    unlogged = {record: b"".join(left) for record, left in lacking.items() if left}
    for some in in_commands(unlogged):
        await primary.propose(c.LogSubjects(tenant, some))
    return list(unlogged)


class Bundling:
    """What the bundle must hold before one call may say that its records are stored."""

    def __init__(self, primary: Primary, tenant: bytes) -> None:
        self._primary, self._tenant = primary, tenant
        self._relisted: dict[bytes, Head] = {}
        self._needs: dict[bytes, int] = {}  # by record, a position of the log

    def note(self, relisted: Iterable[Head], shared: Iterable[bytes]) -> None:
        """The subjects of the first are to be logged. Those of the second may be in the log, and not yet the bundle."""
        self._relisted |= {head.key: head for head in relisted}
        self._needs = dict.fromkeys([*self._relisted, *shared], 0) | self._needs

    def require(self, record: bytes, position: int) -> None:
        self._needs[record] = max(position, self._needs.get(record, 0))

    async def lacking(self, but: Container[bytes]) -> set[bytes]:
        """After the commit: waits for the bundle, and returns the records for which that has failed."""
        primary, failed = self._primary, set[bytes]()
        if not self._needs or primary.state.tenants[self._tenant].gone:
            return failed
        relisted = {key: head for key, head in self._relisted.items() if key not in but}
        try:
            await self._log(relisted)
        except Unavailable:
            failed.update(relisted)
        logged = primary.replica.context.door.logged.last_logged(list(self._needs), primary.state.position)
        needs = {key: max(at, logged.get(key, 0)) for key, at in self._needs.items() if key not in but}
        for position in sorted(set(needs.values()) - {0}):
            try:
                await primary.follower.bundled(position)
            except Unavailable:
                return failed.union(key for key, at in needs.items() if at >= position)
        return failed

    async def _log(self, records: Mapping[bytes, Head]) -> None:
        """A subject who was erased before she was logged binds nothing, so the record itself is logged as reached."""
        primary = self._primary
        late = await log_subjects(primary, self._tenant, {key: head.subjects for key, head in records.items()})
        erased = primary.replica.context.door.tombstones(self._tenant, [records[key] for key in late])
        if reached := [key for key in late if covers(erased, records[key])]:
            position = await primary.propose(c.LogReached(self._tenant, b"".join(reached)))
            for key in reached:
                self.require(key, position)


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
    """Those of the records that are not here, though another shard has a remote record for them.

    The first shard is saved last, so a snapshot may hold what was made from a record, and not the record.
    The shard that lost it may be another, whose range has moved here since.
    """
    first, *others = primary.state.tenants[tenant].shards
    if primary.replica.number == first or not any(map(primary.state.losses.went_back_at, [first, *others])):
        return set()
    absent = list(filter(primary.slice(tenant).catalog.lacks, records))
    shares = citers(primary.state.tenants[tenant], absent)
    shares.pop(primary.replica.number, None)
    found = await ask_each(shares, lambda n, keys: ask_primary(primary.follower, n, calls.FindSources, tenant, keys))
    return set[bytes]().union(*found)


async def find_sources(primary: Primary, call: calls.FindSources) -> list[bytes]:
    await primary.writable()
    heads = filter(None, map(primary.slice(call.tenant).catalog.heads.get, call.records))
    if found := [head.key for head in heads if head.number or head.kind is Kind.ARTIFACT]:
        await primary.committed()
    return found
