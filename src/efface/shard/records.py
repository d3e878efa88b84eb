"""Writing records, at the primary of their shard."""

import asyncio

from msgspec.structs import replace

from efface.api.limits import SUBJECTS_IN_ALL
from efface.control.mirror import Mirror
from efface.digests import DIGEST_BYTES, unpack
from efface.items import Body, Head, Item, Kind, encode_detail, record_detail
from efface.shard import calls
from efface.shard.door import covers
from efface.shard.primary import Primary
from efface.shard.replica import export_batch
from efface.shard.routing import ask_primary, moved
from efface.shard.slice import Slice, steps


async def write_records(primary: Primary, call: calls.WriteRecords) -> list[calls.Outcome | None]:
    await primary.writable()
    tenant = primary.state.tenants[call.tenant]
    outcomes: list[calls.Outcome | None] = []
    for step in steps(call.drafts):
        if step.start:
            await asyncio.sleep(0)
        if tenant.gone:
            return [("erased", None)] * len(call.drafts)
        drafts = list(zip(call.drafts[step], call.if_versions[step], strict=True))
        async with primary.slice(call.tenant).writing:
            plan = _Plan(primary, call.tenant, drafts)
            told: list[Item] = []
            while plan.grown not in ([], told) and tenant.shards[0] != primary.replica.number:
                # Before the record changes: erasing the new subject must reach what was derived from it earlier.
                await _tell_ledger(primary.mirror, call.tenant, told := plan.grown)
                plan = _Plan(primary, call.tenant, drafts)
            primary.put(plan.held, list(plan.changed.values()), plan.repeated)
        outcomes += plan.outcomes
    await primary.committed()
    return outcomes


async def _tell_ledger(mirror: Mirror, tenant: bytes, records: list[Item]) -> None:
    sources = [as_source(record) for record in records]
    first = mirror.state.tenants[tenant].shards[0]
    await mirror.reach(await ask_primary(mirror, first, calls.AddSources, tenant, sources))


async def flush(primary: Primary, _: calls.Flush) -> int:
    await primary.writable()
    await primary.committed()
    return primary.state.position


def as_source(record: Item) -> Item:
    """What the shard with a tenant's artifacts keeps of another shard's record: its id and its subjects."""
    head = record.head
    body = record.body and Body(record.body.id, "", [], b"")
    return Item(Head(head.key, Kind.SOURCE, 0, head.version, 0, head.subjects, job=head.job, buried=head.buried), body)


class _Plan:
    """What some drafts would do to a slice as it is now."""

    def __init__(self, primary: Primary, tenant: bytes, drafts: list[tuple[Item, int | None]]) -> None:
        self._primary, self._tenant = primary, primary.state.tenants[tenant]
        self.held: Slice = primary.slice(tenant)
        self.changed: dict[bytes, Item] = {}
        self.repeated: list[Item] = []
        self.grown: list[Item] = []
        self._stamp, self._number = primary.last_stamp(self.held), primary.last_number(self.held)
        self._erased = self.held.fittings.door.tombstones(tenant, [draft.head for draft, _ in drafts])
        with primary.replica.guard(tenant):
            self.outcomes = [self._decide(draft, if_version) for draft, if_version in drafts]

    def _decide(self, draft: Item, if_version: int | None) -> calls.Outcome | None:
        head, catalog = draft.head, self.held.catalog
        if self._tenant.writer_of(head.key) != self.held.shard:
            return None
        known = catalog.heads.get(head.key)
        if (self._erased and covers(self._erased, head)) or (known and catalog.is_dead(known)):
            return "erased", None
        old = self.changed.get(head.key) or (known and self.held.shelf.get(head.key))
        version = old.head.version if old else 0
        if if_version is not None and if_version != version:
            return "conflict", version or None
        if old:
            draft = _over(old, draft)
            if len(draft.head.subjects) > SUBJECTS_IN_ALL * DIGEST_BYTES:
                return "too_many_subjects", None
            if _same_content(old, draft):
                if head.key not in self.changed:
                    self.repeated.append(old)
                return "stored", version
            number, head = old.head.number, draft.head
            if head.subjects != old.head.subjects:
                self.grown.append(draft)
        else:
            number = self._number = self._number + 1
        self._stamp += 1
        version = self._primary.next_version(self.held.tenant, version)
        head = Head(head.key, Kind.RECORD, self._stamp, version, number, head.subjects, b"", head.chunks, head.job)
        self.changed[head.key] = Item(head, draft.body)
        return "stored", version


def body_of(item: Item) -> Body:
    if item.body is None:
        raise ValueError("a buried item has no body")
    return item.body


def united(subjects: bytes, more: bytes) -> bytes:
    return b"".join(dict.fromkeys([*unpack(subjects), *unpack(more)]))


def _over(old: Item, draft: Item) -> Item:
    """The draft with the old record's subjects kept."""
    body = body_of(draft)
    detail = record_detail(body.detail)
    names = list(dict.fromkeys(record_detail(body_of(old).detail).subjects + detail.subjects))
    return Item(
        replace(draft.head, subjects=united(old.head.subjects, draft.head.subjects)),
        replace(body, detail=encode_detail(replace(detail, subjects=names))),
    )


def _same_content(old: Item, new: Item) -> bool:
    """A vector that a job has added since does not make a repeated write differ."""
    before, after = body_of(old), body_of(new)
    return (
        before.detail == after.detail
        and len(before.chunks) == len(after.chunks)
        and all(
            a.text == b.text and b.vector in (None, a.vector) for a, b in zip(before.chunks, after.chunks, strict=True)
        )
    )


async def describe(primary: Primary, call: calls.Describe) -> list[Item | None]:
    await primary.writable()
    held, tenant = primary.slice(call.tenant), primary.state.tenants[call.tenant]
    async with held.writing:  # a subject that the first shard has been told of is on its record by now
        await asyncio.sleep(0)  # a crowd of these calls takes one turn each, or the heartbeats would wait for them all
        if tenant.flipped_at and any(tenant.shard_of(key) != held.shard for key in call.keys):
            raise moved()
        primary.replica.pass_gate(call.tenant)
        with primary.replica.guard(call.tenant):
            items, used = export_batch(primary.slice(call.tenant), call.keys)
    found = {item.head.key: item if call.with_content else as_source(item) for item in items}
    await primary.committed()
    return [found.get(key) for key in call.keys[:used]]
