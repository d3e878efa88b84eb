"""Stores subjects' hidden records (base/hidden_records.py). journal/hidden-records.md has the reasons for their form.

One lies on the shard that owns its key, and moves like any record. Its subject never changes, so the first shard makes
its own remote record and needs no link. But the owner must have it first, since only an owner forgets anything.
"""

from collections.abc import Iterable, Mapping
from typing import ClassVar

from msgspec.structs import replace

from efface.base.hidden_records import hidden_key
from efface.base.items import Body, Head, Item, Kind, RecordDetail, encode_detail
from efface.base.tasks import attempt_all, now_s, paced
from efface.engine.slice import STEP_ITEMS, Slice
from efface.shard import calls
from efface.shard.jobs import changes
from efface.shard.recovery.items import recovery_records_of
from efface.shard.replication.primary import Primary
from efface.shard.routing import MOVED_S, ask_primary
from efface.shard.writes.updates import Reviser, with_detail

People = Mapping[bytes, str]  # each subject's id by its digest. It is empty where a loss has left only the digest
Versions = dict[bytes, int]  # of hidden records, by their subjects


class KeepHidden(calls.ToPrimary[Versions]):
    """To their owner. The reply leaves out the people who are erased, and those whose keys it may not write now."""

    since: ClassVar[int] = 7
    people: dict[bytes, str]


async def keep_hidden(primary: Primary, call: KeepHidden) -> Versions:
    await primary.writable()
    await primary.recovery_records.admit(call.tenant)
    primary.require_room()
    tenant, versions = primary.state.tenants[call.tenant], Versions()
    async for some in paced(call.people, STEP_ITEMS):
        if tenant.gone:
            return {}
        slice_ = primary.slice(call.tenant)
        erased = slice_.context.door.erased_people(some)
        own = [each for each in some if each not in erased and tenant.writer_of(hidden_key(each)) == slice_.shard]
        store(primary, slice_, {person: call.people[person] for person in own}, {})
        versions |= {person: slice_.catalog.heads[hidden_key(person)].version for person in own}
    await primary.durable(call.tenant, list(map(hidden_key, versions)))
    return versions


async def ask_owners(primary: Primary, tenant: bytes, people: People) -> Versions:
    """Has other shards keep those that this one lacks, and waits for ranges that are being moved."""
    known, versions, deadline_s = primary.state.tenants[tenant], Versions(), now_s() + MOVED_S
    while not known.gone:
        slice_, shares = primary.slice(tenant), dict[int | None, dict[bytes, str]]()
        due = lacking(slice_, (person for person in people if person not in versions))
        erased = slice_.context.door.erased_people(due)
        for person in (person for person in due if person not in erased):
            shares.setdefault(known.writer_of(hidden_key(person)), {})[person] = people[person]
        others = [shard for shard in shares if shard is not None and shard != slice_.shard]
        answers = await attempt_all(ask_primary(primary.control, n, KeepHidden, tenant, shares[n]) for n in others)
        for answer in filter(None, answers):
            versions |= answer
        is_left = None in shares or any(person not in versions for shard in others for person in shares[shard])
        if not is_left or None in answers or now_s() > deadline_s:
            break
        await primary.control.changed.wait(0.1)
    return versions


def lacking(slice_: Slice, people: Iterable[bytes]) -> list[bytes]:
    """Those with no hidden record here that a new lineage may list. A stamped one is on its way out (markers.py)."""
    catalog = slice_.catalog

    def has_one(person: bytes) -> bool:
        head, marker = catalog.alive(key := hidden_key(person)), catalog.markers.get(key)
        return bool(head and head.number and head.subjects == person and marker and not any(marker.stamp))

    return [person for person in people if not has_one(person)]


def can_store(slice_: Slice, people: Iterable[bytes], versions: Versions) -> bool:
    writer_of = slice_.context.state.tenants[slice_.tenant].writer_of
    return all(person in versions or writer_of(hidden_key(person)) == slice_.shard for person in people)


def store(primary: Primary, slice_: Slice, people: People, versions: Versions) -> None:
    """For people who are not erased. Each counts as new from now on, and `versions` are other shards' answers."""
    if people:
        stored = changes.store(primary, slice_, made(primary, slice_, people, versions))
        own = (item for item in stored if item.head.kind is Kind.RECORD)
        primary.recovery_records.note(
            slice_.tenant,
            [recovery_record for item in own for recovery_record in recovery_records_of(item, slice_.catalog)],
        )


def made(primary: Primary, slice_: Slice, people: People, versions: Versions) -> list[Item]:
    """Each as a marker if this shard owns its key, and else as a remote record. They have no seqnos yet."""
    tenant, reviser, last_number = primary.state.tenants[slice_.tenant], Reviser(slice_), primary.last_number(slice_)
    items = []
    for person, name in people.items():
        old = slice_.catalog.alive(key := hidden_key(person))
        number = old.number if old and old.number else (last_number := last_number + 1)
        head = Head(key, Kind.RECORD, number=number, subjects=person, deleted=True)
        if tenant.shard_of(key) != slice_.shard:
            remote = replace(head, kind=Kind.REMOTE_RECORD, version=versions.get(person, 1))
            items.append(Item(remote, Body("", "", [], b"")))
            continue
        version = primary.next_version(slice_.tenant, old.version if old else reviser.forgotten_version)
        head = replace(head, version=version)
        if old and old.kind is Kind.RECORD:
            marker = with_detail(slice_.stored(key), stamp=(0, 0), deleted_ms=primary.state.clock_ms)
        else:
            empty = Body("", "chunk", [], encode_detail(RecordDetail([], [], b"{}")))
            marker = reviser.created(Item(head, empty), version, is_outlived=False)
        items.append(Item(head, (with_detail(marker, subjects=[name]) if name else marker).body))
    return items
