"""Applies the facts to a shard that has gone back to a snapshot or to old folders, before any replica is trusted.

A record's versions rise across shards and losses, so they tell which facts the shard lacks. It can be repeated.
"""

import asyncio
from collections import defaultdict
from functools import partial, reduce

from msgspec.structs import replace

from efface.base.digests import united
from efface.base.items import Head, Item, Kind, record_detail, vacant_outline
from efface.base.tasks import paced
from efface.bundle.facts import Commit, Did, Fact
from efface.cluster.control.refills import needs_proof
from efface.engine.door import artifact_stub
from efface.engine.slice import Slice
from efface.shard.facts import completeness
from efface.shard.facts.completeness import Incomplete
from efface.shard.facts.items import after, lost_record, with_aliases_of, with_cascade_of
from efface.shard.facts.reclaiming import reclaim
from efface.shard.jobs.deleting import deletion_of, vacated
from efface.shard.replica import Replica
from efface.shard.replication.primary import Primary
from efface.shard.writes.artifact_subjects import regained
from efface.shard.writes.citing import next_sources
from efface.shard.writes.drafts import record_in, whole_draft
from efface.shard.writes.gained_subjects import forgotten_gains, regain
from efface.shard.writes.updates import Reviser, body_of, over, with_detail

KEYS_A_STEP = 64

_ByItem = dict[tuple[bytes, bool], list[Fact]]  # by key, with an artifact's subjects apart
Lacking = dict[bytes, _ByItem]  # by tenant


async def replay(primary: Primary) -> None:
    state, sheets, number = primary.state, primary.facts.sheets, primary.replica.number
    if number not in state.losses.reloading or not (state.bundle.shared or needs_proof(state, number)):
        return
    lacking = await _read_until_complete(primary)
    # They are saved anew, since their sheets may count as covered by a snapshot that was made of old folders.
    again = {tenant: [fact for facts in its.values() for fact in facts] for tenant, its in lacking.items()}
    await primary.follower.bundled(max((state.tenants[tenant].erased_at for tenant in again), default=0))
    await sheets.add(sheets.screened(again), lambda old: old.with_commit(Commit(reloaded_at=sheets.reloaded_at)))
    gains = await forgotten_gains(primary)
    for tenant, its in lacking.items():
        async for some in paced(sorted(its.values(), key=_turn), KEYS_A_STEP):
            for facts in some if not state.tenants[tenant].gone else ():
                slice_ = primary.slice(tenant)
                numbered = enumerate(_items(primary, slice_, facts), primary.last_seqno(slice_) + 1)
                primary.adopt(tenant, [_numbered(slice_, item, seqno, facts[-1]) for seqno, item in numbered])
    for tenant, unreached in gains.items():
        await regain(primary, tenant, unreached)
    for tenant in [slice_.tenant for slice_ in primary.replica.slices() if slice_.catalog.recipes]:
        await _remove_orphans(primary, tenant)


def _turn(facts: list[Fact]) -> int:
    """Records come first, hidden ones among them. An artifact gets its subjects before its other facts take it."""
    return 1 if facts[0].did is Did.NAME_SUBJECTS else 2 * (facts[0].did >= Did.DELETE_ARTIFACT)


async def _read_until_complete(primary: Primary) -> Lacking:
    """If no operator has accepted a loss, the term goes no further until all is there."""
    notices, name = primary.env.notices, f"unproven_{primary.replica.number}"
    try:
        while True:
            try:
                return await _read(primary)
            except Incomplete as gap:
                notices.problem(name, completeness.describe(primary.replica.number, str(gap)))
                await asyncio.sleep(completeness.AGAIN_S)
    finally:
        notices.clear(name)


async def _read(primary: Primary) -> Lacking:
    state, number, facts = primary.state, primary.replica.number, primary.facts
    await facts.checkpoints.fold_earlier()  # its former members may only be cut off, and still take writes
    if must_prove := needs_proof(state, number):
        completeness.require_no_gap(state, number, facts.binding.held, state.losses.unproven[number].snapshot)
    losses = facts.carbons.losses, facts.sheets.gaps
    await reclaim(primary)
    lacking = await _lacking(primary)
    if must_prove and losses != (facts.carbons.losses, facts.sheets.gaps):
        raise Incomplete(completeness.DAMAGED)
    return lacking


async def _remove_orphans(primary: Primary, tenant: bytes) -> None:
    """The door has kept their outlines, in case a parent was posted anew. Any later post outranks the stubs."""
    if primary.state.tenants[tenant].gone or not primary.state.tenants[tenant].erased_at:
        return
    catalog = primary.slice(tenant).catalog
    async for keys in paced(catalog.parents_first(filter(catalog.parents.__contains__, catalog.recipes)), KEYS_A_STEP):
        for key in keys if not primary.state.tenants[tenant].gone else ():
            slice_ = primary.slice(tenant)
            if not slice_.catalog.alive(key) and not (stub := artifact_stub(slice_, slice_.stored(key))).head.job:
                primary.adopt(tenant, [Item(replace(stub.head, seqno=stub.head.seqno + 1), stub.body)])


def _numbered(slice_: Slice, item: Item, seqno: int, fact: Fact) -> Item:
    """An artifact gets its fact's seqno, so that a later post in an old folder still outranks it."""
    if fact.did >= Did.DELETE_ARTIFACT and fact.key == item.head.key:
        old = slice_.catalog.heads.get(fact.key)
        seqno = seqno if old and old.seqno >= fact.order[0] else min(seqno, fact.order[0])
    return item if item.head.is_lost else Item(replace(item.head, seqno=seqno), item.body)


async def _lacking(primary: Primary) -> Lacking:
    """Of each item, its last fact, after its last deletion if that is another. A range may have been any shard's."""
    number, lacking = primary.replica.number, defaultdict[bytes, _ByItem](dict)
    tenants = {key: tenant for key, tenant in primary.state.tenants.items() if number in tenant.shards}
    for shard in sorted({shard for tenant in tenants.values() if not tenant.gone for shard in tenant.shards}):
        async for sheet in primary.facts.sheets.all_of(shard):
            for key in (key for key in sheet if key in tenants and not tenants[key].gone):
                is_lacking = partial(_is_lacking, primary.replica, key, is_own=shard == number)
                for fact in filter(is_lacking, sheet[key]):
                    item = fact.key, fact.did is Did.NAME_SUBJECTS
                    lacking[key][item] = _decisive([*lacking[key].get(item, ()), fact])
            await asyncio.sleep(0)
    return lacking


def _is_lacking(replica: Replica, tenant: bytes, fact: Fact, is_own: bool) -> bool:
    slice_ = replica.find(tenant)
    head = slice_.catalog.heads.get(fact.key) if slice_ else None
    if fact.did in (Did.REPLACE_ARTIFACT, Did.NAME_SUBJECTS):
        return bool(head and is_own and head.seqno < fact.order[0])
    if fact.did is Did.DELETE_ARTIFACT:
        fences_late_posts = is_own and replica.number == replica.state.tenants[tenant].shards[0]
        return _precedes(head, fact, is_own) if head else fences_late_posts
    if replica.state.tenants[tenant].shard_of(fact.key) != replica.number:
        return False
    if not (slice_ and head):
        return True
    if head.kind is not Kind.RECORD or slice_.is_erased(head):
        return False
    if head.version > fact.version and fact.did is not Did.WRITE:
        return 0 < record_detail(body_of(slice_.stored(head.key)).detail).united_from < fact.version
    return head.version < fact.version


def _precedes(artifact: Head, deletion: Fact, is_own: bool) -> bool:
    """A nightly summary is handed to the first shard before it is deleted, and has other seqnos there."""
    is_older_text = bool(artifact.chunks) and artifact.version <= deletion.version
    return not artifact.deleted and (is_older_text or (is_own and artifact.seqno < deletion.order[0]))


def _decisive(facts: list[Fact]) -> list[Fact]:
    *earlier, last = sorted(facts, key=_place)
    if last.did is Did.NAME_SUBJECTS:  # a post after an erasure lacks the earlier ones' people
        people = [fact.subjects for fact in facts if fact.subjects]
        return [replace(last, subjects=reduce(united, people) if len(people) == len(facts) else None)]
    is_write = last.did in (Did.WRITE, Did.REPLACE_ARTIFACT)
    deletions = [fact for fact in earlier if fact.did is not last.did] if is_write else []
    return [*deletions[-1:], last]


def _place(fact: Fact) -> tuple[int, ...]:
    if fact.did >= Did.DELETE_ARTIFACT:
        return fact.version, *fact.order
    return fact.version, fact.did, fact.subjects is None, *fact.order[2:]


def _items(primary: Primary, slice_: Slice, facts: list[Fact]) -> list[Item]:
    first, last = facts[0], facts[-1]
    if last.did is Did.NAME_SUBJECTS:
        return regained(primary, slice_, last)
    if last.did is Did.REPLACE_ARTIFACT and (items := _superseded(primary, slice_, last, first is not last)):
        return items
    if first.did is Did.REPLACE_ARTIFACT:
        return []
    if first.did is Did.DELETE_ARTIFACT:
        is_due = last.key not in slice_.catalog.heads or slice_.has_future(last.key)
        return deletion_of(primary, slice_, last.key) if is_due else []
    if (head := slice_.catalog.heads.get(last.key)) and slice_.is_erased(head):
        return []
    if head and not head.is_lost:
        old = slice_.stored(head.key)
        item = _marked_if_undone(first, last, _over_stored(slice_, old, first, last.subjects or b""))
        item = with_cascade_of(first, item, old.head.version)
        item = with_aliases_of(last, item)
        return [] if item == old else [item]
    if last.subjects is None:
        return [Item(Head(last.key, Kind.RECORD, purged=True), None)]
    if first.did is Did.DELETE:
        return [
            with_aliases_of(last, _marked_if_undone(first, last, _new_marker(primary, slice_, first, last.subjects)))
        ]
    # The log has the subjects of a redacted version, and its artifacts await it.
    is_known = head or slice_.context.door.is_named(last.key)
    return [lost_record(last.key, last.subjects, last.had_text)] if last.subjects and not is_known else []


def _superseded(primary: Primary, slice_: Slice, post: Fact, was_deleted: bool) -> list[Item]:
    """Of one that is deleted or erased for good only a place among its children's parents stays, if it has any."""
    key, seqno, catalog = post.key, post.order[0], slice_.catalog
    artifact = slice_.stored(key)
    if catalog.alive(key) or (key in catalog.recipes and not was_deleted):
        marked = with_detail(artifact, superseded_at=seqno)
        return vacated(slice_, with_detail(marked, subjects={})) if was_deleted else [marked]
    if key not in catalog.children:
        return []
    is_erased = slice_.lineage.judge(artifact.head).is_dead or not artifact.head.deleted
    sources = next_sources(primary, slice_, key) if is_erased else artifact.head.sources
    head = replace(artifact.head, sources=sources, purged=False, deleted=False)
    return vacated(slice_, Item(head, vacant_outline(seqno)))


def _marked_if_undone(first: Fact, last: Fact, item: Item) -> Item:
    """If the record lived in the end, its artifacts must await it, and not go with its marker."""
    is_undone = item.head.deleted and last.did is Did.WRITE
    if is_undone and not record_detail(body_of(item).detail).undone:
        item = with_detail(item, undone=max(item.head.version, 0 if first is last else first.version))
    return with_detail(item, awaits_text=last.had_text) if is_undone else item


def _over_stored(slice_: Slice, old: Item, first: Fact, subjects: bytes) -> Item:
    head, state = old.head, slice_.context.state
    if first.did is not Did.WRITE:
        record = record_in(old, (), None, state.tenants[slice_.tenant].model_at)
        if (left := after(first, record)) != record:
            draft = whole_draft(left, head.key, body_of(old).id, subjects, old)
            return over(old, draft, max(first.version, head.version + 1), True, state.clock_ms)
    subjects = united(head.subjects, subjects if head.deleted else b"")  # the log has what a living record gained
    return Item(replace(head, subjects=subjects), old.body)


def _new_marker(primary: Primary, slice_: Slice, deletion: Fact, subjects: bytes) -> Item:
    """It is reported, since another shard's artifacts may have outlived the record."""
    draft, version = whole_draft(after(deletion, None), deletion.key, "", subjects, None), deletion.version
    birth, now_ms = Reviser(slice_).birth, primary.state.clock_ms
    marker = with_detail(draft, birth=birth, deleted_ms=now_ms, rewritten=version, unreported=True)
    head = replace(marker.head, version=version, number=primary.last_number(slice_) + 1)
    return with_cascade_of(deletion, Item(head, marker.body))
