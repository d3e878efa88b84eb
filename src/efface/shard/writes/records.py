"""Writing records, at the primary of their shard."""

import asyncio
from dataclasses import dataclass, field

from msgspec.structs import replace

from efface.api.limits import SUBJECTS_IN_ALL
from efface.base.digests import DIGEST_BYTES, united, unpack
from efface.base.errors import Overloaded, Unavailable
from efface.base.items import Head, Item, Kind, record_detail
from efface.cluster.control import commands as c
from efface.cluster.control.links import Links
from efface.engine.coverage import covers
from efface.engine.effort import HEAVY_US, parsing_us
from efface.engine.slice import Slice, size_of
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.replication.turns import Turn
from efface.shard.routing import settle_links
from efface.shard.writes.fence import Fence
from efface.shard.writes.stint import Stint
from efface.shard.writes.subjects import adding, bundle_subjects, outlived, retract_subjects
from efface.shard.writes.updates import (
    after_loss,
    begun_by,
    body_of,
    narrowed,
    over,
    over_lost,
    repeats,
    unnarrowed,
    with_subjects_of,
    with_write_size,
    with_writes,
    writes_of,
)

PENDING_LINKS = 10_000  # of a tenant; every process holds them
_REFUSALS = ("has_erased_subject", "conflict", "too_many_subjects")  # which leave a living record as it was


@dataclass
class _Learnt:
    """What one step of a write has found out from the bundle and from the tenant's first shard."""

    outlived: set[bytes]
    bundled: dict[bytes, bytes] = field(default_factory=dict)  # subjects, by record
    withheld: set[bytes] = field(default_factory=set)  # records whose subjects the bundle could not be given
    begun: dict[int, calls.Outcome] = field(default_factory=dict)  # by place: as planned, once its subjects were put


async def write_records(primary: Primary, call: calls.WriteRecords) -> calls.Written:
    await primary.writable()
    size_bytes, is_heavy = sum(map(size_of, call.drafts)), sum(map(parsing_us, call.drafts)) >= HEAVY_US
    async with primary.turns.turn(call.tenant, call.drafts[0].head.key, size_bytes, is_heavy) as turn:
        await primary.writable()
        primary.require_room()
        keys = (draft.head.key for draft in call.drafts)
        fence = Fence(primary, call.tenant, call.seen, call.earlier, keys, call.seen_by_shard)
        outcomes, linked = await _write(primary, call, fence, turn)
    await primary.committed()
    if call.tenant in primary.state.links:
        await settle_links(primary.mirror, call.tenant, (draft.head.key for draft in call.drafts))
    if refused := {at: planned for at, planned in linked.items() if planned and planned != outcomes[at]}:
        for at, planned in refused.items():
            outcomes[at] = _purge_if_struck(primary, call.tenant, call.drafts[at].head, planned) or outcomes[at]
        await primary.committed()
    return fence.reply(outcomes)


async def _write(
    primary: Primary, call: calls.WriteRecords, fence: Fence, turn: Turn
) -> tuple[list[calls.Outcome | None], dict[int, calls.Outcome | None]]:
    """The outcomes; and by place, the one that was planned for each record when it was linked."""
    state = primary.state
    outcomes: list[calls.Outcome | None] = []
    linked: dict[int, calls.Outcome | None] = {}
    stint = Stint(primary, call.tenant)
    for step in stint.steps(call.drafts):
        if step.start:
            await asyncio.sleep(0)
        if state.tenants[call.tenant].gone:
            return [("erased", None)] * len(call.drafts), {}
        drafts = list(zip(call.drafts[step], call.terms[step], strict=True))
        learnt = _Learnt(await turn.wait_for(outlived(primary, call.tenant, [draft.head.key for draft, _ in drafts])))
        async with primary.replica.context.parsing(_updates(primary, call.tenant, call.drafts[step])):
            plan = await _put(primary, call.tenant, drafts, fence, learnt, linked, step.start, turn)
        heads = [draft.head for draft, _ in drafts]
        outcomes += await turn.wait_for(_once_retracted(primary, call.tenant, fence, heads, plan.outcomes))
        stint.spend(sum(map(parsing_us, plan.changed.values())))
        if stint.is_over:
            break
    return outcomes, linked


def _updates(primary: Primary, tenant: bytes, drafts: list[Item]) -> list[Item]:
    """These are shown as they are put. A new record is shown once it is committed."""
    heads = primary.slice(tenant).catalog.heads
    return list({draft.head.key: draft for draft in drafts if draft.head.key in heads}.values())


async def _put(
    primary: Primary,
    tenant: bytes,
    drafts: list[tuple[Item, calls.Terms]],
    fence: Fence,
    learnt: _Learnt,
    linked: dict[int, calls.Outcome | None],
    first: int,
    turn: Turn,
) -> "_Plan":
    """One step's drafts, from this place in the call."""
    state = primary.state
    with adding(primary) as logs:
        while True:
            async with primary.slice(tenant).writing:
                await primary.subjects_committed()
                plan, began_at = _Plan(primary, tenant, drafts, fence, learnt), state.position
                if plan.gained and not plan.unbundled and primary.is_uncommitted(plan.gained):
                    await primary.committed()  # subjects go onto a committed version (replication/late_merge.py)
                    plan, began_at = _Plan(primary, tenant, drafts, fence, learnt), state.position
                while not plan.unbundled and (links := plan.unlinked(began_at)):
                    places = (at for at, (draft, _) in enumerate(drafts) if draft.head.key in links)
                    linked |= {first + at: plan.outcomes[at] for at in places}
                    await _link(primary, tenant, links)
                    plan = _Plan(primary, tenant, drafts, fence, learnt)
                if not plan.unbundled and (widened := plan.widened()):
                    primary.put_subjects(plan.slice, widened)
                    fence.passed(widened)
                    learnt.begun |= plan.outcomes_of(widened)
                    await primary.subjects_committed()
                    plan = _Plan(primary, tenant, drafts, fence, learnt)
                    if not plan.unbundled and plan.widened():
                        continue
                if not plan.unbundled:
                    primary.put(plan.slice, list(plan.changed.values()))
                    fence.passed(plan.changed.values())
                    return plan
            logs |= {key: united(logs.get(key, b""), every) for key, every in plan.unbundled.items()}
            try:  # outside the lock, so that the tenant's other writes do not wait for the bundle
                await turn.wait_for(bundle_subjects(primary, tenant, plan.unbundled, plan.unstored()))
                learnt.bundled |= plan.unbundled
            except Unavailable:
                learnt.withheld.update(plan.unbundled)


async def _once_retracted(
    primary: Primary, tenant: bytes, fence: Fence, drafts: list[Head], outcomes: list[calls.Outcome | None]
) -> list[calls.Outcome | None]:
    """A refusal says that nothing has changed, which holds only once the log has no subject of that write."""
    places = [at for at, outcome in enumerate(outcomes) if outcome and outcome[0] in _REFUSALS]
    refused: dict[bytes, bytes] = {}
    for draft in map(drafts.__getitem__, places):
        refused[draft.key] = refused.get(draft.key, b"") + draft.subjects
    failed = await retract_subjects(primary, tenant, fence, refused) if refused else set()
    for at in places:
        if drafts[at].key in failed:
            outcomes[at] = "unavailable", None
    return outcomes


def _purge_if_struck(primary: Primary, tenant: bytes, draft: Head, planned: calls.Outcome) -> calls.Outcome | None:
    """A write whose link has taken the record came before that erasure, and must not be called refused."""
    slice_, state, key = primary.slice(tenant), primary.state, draft.key
    if not (causes := state.links.get(tenant, Links()).causes(key, draft.subjects)):
        return None
    is_ours = key in slice_.catalog.heads and state.tenants[tenant].writer_of(key) == slice_.shard
    if not is_ours or slice_.context.door.tombstones(tenant, [draft]) != {key, *causes}:  # another may have come first
        return "unavailable", None
    primary.put(slice_, [_stub_of(slice_, key, primary.last_seqno(slice_) + 1, planned)])
    return planned


def _stub_of(slice_: Slice, key: bytes, seqno: int, planned: calls.Outcome) -> Item:
    """Of a dead record, as if the planned write had come just before its erasure."""
    [stub] = slice_.copies([key])
    return Item(replace(stub.head, seqno=seqno, version=max(stub.head.version, planned[1] or 0)), None)


async def _link(primary: Primary, tenant: bytes, links: dict[bytes, bytes]) -> None:
    state = primary.state
    if tenant in state.links and len(state.links[tenant].pending) >= PENDING_LINKS:
        raise Overloaded("too many of this tenant's records are gaining subjects")
    await primary.mirror.propose(c.LinkSubjects(tenant, primary.replica.number, state.position, links))


async def flush(primary: Primary, _: calls.Flush) -> int:
    await primary.writable()
    await primary.committed()
    return primary.state.position


def _is_stored(outcome: calls.Outcome | None) -> bool:
    return outcome is not None and outcome[0] == "stored"


class _Plan:
    """What some drafts would do to a slice as it is now."""

    def __init__(
        self, primary: Primary, tenant: bytes, drafts: list[tuple[Item, calls.Terms]], fence: Fence, learnt: _Learnt
    ) -> None:
        self._primary, self._tenant, self._fence = primary, primary.state.tenants[tenant], fence
        self.slice: Slice = primary.slice(tenant)
        self.changed: dict[bytes, Item] = {}
        self.unbundled: dict[bytes, bytes] = {}  # all the subjects of records that are written with another list
        self._learnt = learnt
        self._lost_at = max(map(primary.state.losses.went_back_at, self._tenant.shards))  # a range may have moved since
        self.gained: dict[bytes, bytes] = {}  # the new subjects of records that were there before
        self._seqno, self._number = primary.last_seqno(self.slice), primary.last_number(self.slice)
        door, heads = self.slice.context.door, [draft.head for draft, _ in drafts]
        self._keys = [head.key for head in heads]
        absent = [key for key in self._keys if key not in self.slice.catalog.heads]
        self._erased = door.tombstones(tenant, heads) | door.lost_with_a_subject(self.slice, heads, absent)
        self._forgotten = door.forgotten_subjects(heads)
        self._marks = {(draft.head.key, terms.mark) for draft, terms in drafts if terms.mark}
        self._first_marks: dict[bytes, bytes] = {}  # by record, of its first draft that is to be stored
        self._drafts: dict[bytes, list[Item]] = {}
        for draft, _ in drafts:
            self._drafts.setdefault(draft.head.key, []).append(draft)
        self._narrowed: dict[bytes, tuple[Item, Item]] = {}  # stored records, whole and with the subjects in play
        self._relisted: dict[bytes, None] = {}
        self.outcomes = [self._decide(draft, terms) for draft, terms in drafts]
        for key, (whole, narrow) in self._narrowed.items():
            if whole is not narrow and key in self.changed:
                self.changed[key] = unnarrowed(whole, self.changed[key])
        for key in self._relisted:
            if not set(unpack(every := self.changed[key].head.subjects)).issubset(unpack(learnt.bundled.get(key, b""))):
                self.unbundled[key] = every
        for at, planned in learnt.begun.items():  # it has had an effect, so it can no longer be refused
            if not _is_stored(self.outcomes[at]):
                self.outcomes[at] = self._erased_since(self._keys[at], planned) or ("unavailable", None)

    def _erased_since(self, key: bytes, planned: calls.Outcome) -> calls.Outcome | None:
        """A write whose record was erased after its subjects were put came before that erasure."""
        known = self.slice.catalog.heads.get(key)
        if not known or not self.slice.catalog.is_dead(known) or self._tenant.writer_of(key) != self.slice.shard:
            return None
        self._seqno += 1
        self.changed[key] = _stub_of(self.slice, key, self._seqno, planned)
        return planned

    def widened(self) -> list[Item]:
        """The stored records that gain subjects, with those and with their old content.

        They are committed first. Else a reader could be shown a person's words, the write be lost, and what the reader
        made of them descend from a record that her erasure does not reach.
        """
        keys = filter(self.slice.catalog.heads.__contains__, self.gained)
        return [
            with_subjects_of(self.slice.stored(key), self.changed[key], seqno, self._first_marks[key])
            for seqno, key in enumerate(keys, self._primary.last_seqno(self.slice) + 1)
        ]

    def outcomes_of(self, items: list[Item]) -> dict[int, calls.Outcome]:
        """By place, those of the drafts of these records that are to be stored."""
        keys = {item.head.key for item in items}
        return {
            at: each for at, each in enumerate(self.outcomes) if each and _is_stored(each) and self._keys[at] in keys
        }

    def unlinked(self, since: int) -> dict[bytes, bytes]:
        """The new subjects that the log must link to their records first. An older link may be on its way out."""
        if not self.gained or self._tenant.shards[0] == self.slice.shard:
            return {}
        pending = self._primary.state.links.get(self.slice.tenant, Links()).pending
        return {
            key: subjects
            for key, subjects in self.gained.items()
            if not (link := pending.get(key)) or link.at <= since or united(link.subjects, subjects) != link.subjects
        }

    def unstored(self) -> dict[bytes, bytes]:
        """Of the unbundled subjects, those that their records do not have yet."""
        heads = self.slice.catalog.heads
        return {key: self.gained.get(key, b"") if key in heads else every for key, every in self.unbundled.items()}

    def _decide(self, draft: Item, terms: calls.Terms) -> calls.Outcome | None:
        head, catalog = draft.head, self.slice.catalog
        if self._tenant.writer_of(head.key) != self.slice.shard:
            return None
        known, is_covered = catalog.heads.get(head.key), self._erased and covers(self._erased, head)
        if head.key in self._erased or (known and self.slice.is_erased(known)):
            return "merged" if terms.merge and is_covered else "erased", None
        if head.key in self._learnt.withheld:
            return "unavailable", None
        old = self.changed.get(head.key) or (known and self._stored(head.key))
        if old and self._fence.refuses(known) and not self._undoes_nothing(old, draft):
            return self._fence.refusal(head.key, writes_of(old), terms.mark)
        if is_covered:
            return "merged" if terms.merge else "has_erased_subject" if old else "erased", None
        version = old.head.version if old else 0
        if terms.if_version is not None and terms.if_version != version:
            return "conflict", version or None
        version = self._primary.next_version(self.slice.tenant, version)
        listed = head.subjects
        if forgotten := self._forgotten.get(head.key):
            draft = Item(head := replace(head, subjects=united(listed, forgotten)), draft.body)
        may_have_descendants = bool(catalog.recipes) or self._tenant.shards[0] != self.slice.shard
        if old:
            draft = over(old, draft, version, may_have_descendants)
            head, version, number = draft.head, draft.head.version, old.head.number
            if len(head.subjects) + self._unlisted_bytes(head.key) > SUBJECTS_IN_ALL * DIGEST_BYTES:
                return "too_many_subjects", None
            if head.subjects != old.head.subjects:
                self.gained[head.key] = self.gained.get(head.key, b"") + head.subjects[len(old.head.subjects) :]
        else:
            number = self._number = self._number + 1
            if head.key in self._learnt.outlived:
                self.gained[head.key], draft = head.subjects, over_lost(draft, version)
        if self._lost_at:
            draft = after_loss(old if old and may_have_descendants else None, draft, self._lost_at)
        if self._unlisted_bytes(head.key) or _differ(listed, head.subjects, old.head.subjects if old else listed):
            self._relisted[head.key] = None
        self._seqno += 1  # for a repeat too, or an earlier write that was held up could still land over it
        head = Head(head.key, Kind.RECORD, self._seqno, version, number, head.subjects, b"", head.chunks, head.job)
        if not old or version != old.head.version:
            draft = with_writes(draft, self._fence.with_write(writes_of(draft), self._seqno, terms.mark))
            draft = with_write_size(draft, len(self._keys))
        self.changed[head.key] = Item(head, draft.body)
        self._first_marks.setdefault(head.key, terms.mark)
        return "stored", version

    def _undoes_nothing(self, old: Item, draft: Item) -> bool:
        """Whether it is a repeat, or the last write to the record is the first half of this call's."""
        key = draft.head.key
        is_repeat = self._fence.admits_repeat(key) and repeats(old, draft)
        return is_repeat or (key, begun_by(self._stored(key))) in self._marks

    def _stored(self, key: bytes) -> Item:
        """Without the subjects that no draft lists. They come back once all drafts are decided."""
        if key not in self._narrowed:
            whole, drafts = self.slice.stored(key), self._drafts[key]
            listed = b"".join(draft.head.subjects for draft in drafts) + self._forgotten.get(key, b"")
            if listed == whole.head.subjects:
                self._narrowed[key] = whole, whole
            else:
                names = {name for draft in drafts for name in record_detail(body_of(draft).detail).subjects}
                self._narrowed[key] = whole, narrowed(whole, set(unpack(listed)), names)
        return self._narrowed[key][1]

    def _unlisted_bytes(self, key: bytes) -> int:
        if key not in self._narrowed:
            return 0
        whole, narrow = self._narrowed[key]
        return len(whole.head.subjects) - len(narrow.head.subjects)


def _differ(first: bytes, *others: bytes) -> bool:
    """As sets of subjects."""
    return any(other != first and set(unpack(other)) != set(unpack(first)) for other in others)
