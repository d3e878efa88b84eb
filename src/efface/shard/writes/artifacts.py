"""Publishing artifacts, at the primary of the tenant's first shard, or for a nightly summary of its records' shard.

An artifact's lineage lists its parent records, and cites those of its parent artifacts at the versions that were read
(citing.py). Records of other shards take part through remote records, whose subjects only grow.
"""

import asyncio
from itertools import chain

import numpy as np
from msgspec.structs import replace

from efface.api.limits import ARTIFACT_SUBJECTS
from efface.api.schemas import WriteStatus
from efface.base.digests import united
from efface.base.items import ArtifactDetail, Body, Chunk, Head, Item, Kind, Writes, artifact_detail, encode_detail
from efface.base.job_states import Job, State, with_job, without_job
from efface.base.tasks import paced_by
from efface.bundle.recovery_records import RecoveryRecord
from efface.cluster.control.upgrade import erased_before_upgrade
from efface.engine.cost import HEAVY_US, STEP_US, words_us
from efface.engine.kept_vectors import only_adds_vectors
from efface.engine.lineage.encoding import Numbers, decode, encode
from efface.engine.lineage.sources import declared_records
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.jobs import cascading, changes, deleting, states, tallies
from efface.shard.recovery.items import replacement_by
from efface.shard.replication.primary import Primary
from efface.shard.spread.homes import own_version
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes import artifact_subjects, gained_subjects, hidden, posted_versions
from efface.shard.writes.budget import WriteBudget
from efface.shard.writes.cited_revisions import CitedRevisions
from efface.shard.writes.citing import next_sources
from efface.shard.writes.fence import Fence, are_of_one_request, writes_of_stub
from efface.shard.writes.former_ancestors import former_ancestors
from efface.shard.writes.reposts import with_other_vector
from efface.shard.writes.updates import body_of, with_detail, writes_of

STEP_PARENTS = 3000  # the artifacts of one step share a sync and a call to each replica
DRAFT_PARENTS = 300  # storing an artifact costs about as much as this many parent records
SUBJECT_US = 100  # to store a hidden record
GAIN_US = HEAVY_US // 32  # it waits for the log
GAIN_ROUNDS = 4  # for one draft, whose descendants may keep changing
CITATION_US = 10  # to check, cite, screen and enter one parent artifact


async def write_artifacts(primary: Primary, call: calls.WriteArtifacts) -> calls.Written:
    await primary.writable()
    fence = Fence(primary, call.tenant, call.seen, call.earlier, (draft.key for draft in call.drafts))
    if primary.state.tenants[call.tenant].gone:
        return fence.reply([("erased", None)] * len(call.drafts))
    call, kept = replace(call, drafts=artifact_subjects.first_drafts(call.drafts)), hidden.Versions()
    if people := artifact_subjects.people_of(primary, call.drafts):
        await primary.recovery_records.admit(call.tenant)
        kept = await hidden.ask_owners(primary, call.tenant, people)
    if not all(draft.recipe or draft.deleted for draft in call.drafts):
        await primary.clock.set_if_due()
    async with primary.publishing.turn(call.tenant, call.drafts[0].key):
        outcomes = await _publish_all(primary, call, fence, kept, bereft := list[bytes]())
    stored = [draft.key for draft, (status, _) in zip(call.drafts, outcomes, strict=False) if status == "stored"]
    await primary.durable(call.tenant, stored + bereft)
    return fence.reply(outcomes)


async def _publish_all(
    primary: Primary, call: calls.WriteArtifacts, fence: Fence, kept: hidden.Versions, bereft: list[bytes]
) -> list[calls.Outcome]:
    """`kept` are hidden records of other shards. `bereft` gains the artifacts that may have gone with a deleted one."""
    await primary.writable()
    if primary.is_full or not all(draft.deleted for draft in call.drafts):  # deletions make room
        primary.require_room()
    tenant = primary.state.tenants[call.tenant]
    rekeyed_at, (call, outdated) = tenant.redacted_at, await _with_current_parents(primary, call)
    remote = await RemoteParents(primary, call.tenant).describe(
        chain.from_iterable(draft.records for draft in call.drafts)
    )
    cited = CitedRevisions()
    if not tenant.gone:
        await cited.check(primary.slice(call.tenant), call.drafts)
    outcomes: list[calls.Outcome] = []
    unpaused, fenced, unanswered = 0, set(call.earlier.fenced), set(call.earlier.unanswered)
    budget = WriteBudget(primary, call.tenant)
    gains = list[int]()  # the seqnos that have been logged for the next draft
    while (at := len(outcomes)) < len(call.drafts):
        sent = call.drafts[at]
        if not (tenant.gone or sent.deleted):
            await cascading.before_post(primary, call.tenant, sent.key)
        if tenant.gone:
            return [("erased", None)] * len(call.drafts)
        slice_ = primary.slice(call.tenant)
        draft = artifact_subjects.with_earlier(slice_, sent)
        is_late = fence.refuses(slice_.catalog.heads.get(draft.key)) and not (
            fence.admits_repeat(draft.key) and _undoes_nothing(primary, slice_, draft, remote)
        )
        if tenant.redacted_at > rekeyed_at and slice_.context.door.redactions(call.tenant, draft.records):
            is_late = True  # its next try names the parent by its new key
        # An artifact must be judged after its parents in this call, so it goes again if one of them does.
        if any(key in unanswered for key, _ in draft.artifacts):
            outcomes.append(("unavailable", None))
        elif is_late or any(key in fenced for key, _ in draft.artifacts):
            fenced.add(draft.key)
            outcomes.append(fence.refusal(draft.key, _writes_of(slice_, draft.key), draft.write_digest))
        elif at in outdated:
            outcomes.append((_refusal(slice_, draft, remote) or "stale_parent", None))
        elif draft.is_blind and _overwrites(primary, slice_, draft, remote):
            outcomes.append(("unordered", None))
        elif draft.deleted:
            bereft += (below := slice_.catalog.descendants(draft.key))
            fence.passed([deleting.delete(primary, slice_, draft.key)])
            await deleting.delete_parentless(primary, call.tenant, below)
            outcomes.append(("stored", None))
        elif refusal := _refusal(slice_, draft, remote) or _keep_hidden(primary, slice_, draft, kept):
            outcomes.append((refusal, None))
        elif (gained := artifact_subjects.gained_by(slice_, draft)) and not (
            gains and gained_subjects.is_passed_down(slice_, draft.key, gained, gains[-1])
        ):
            budget.spend(GAIN_US)
            if len(gains) < GAIN_ROUNDS:
                gains.append(await gained_subjects.pass_down(primary, slice_, draft.key, gained))
                continue
            outcomes.append(("unavailable", None))
        else:
            outcomes.append(_publish(primary, slice_, draft, cited, fence, call.request))
        gains.clear()
        if outcomes[-1][0] == "unavailable":
            unanswered.add(draft.key)
        parsing = (words_us(draft.content.text) if draft.content else 0) + len(draft.subjects) * SUBJECT_US
        budget.spend(parsing)
        budget.spend(len(draft.artifacts) * CITATION_US)
        if budget.is_over:
            break
        unpaused += len(draft.records) + DRAFT_PARENTS
        unpaused += (parsing + len(draft.artifacts) * CITATION_US) * STEP_PARENTS // STEP_US
        if unpaused >= STEP_PARENTS:
            unpaused = 0
            await asyncio.sleep(0)
    return outcomes


async def _with_current_parents(primary: Primary, call: calls.WriteArtifacts) -> tuple[calls.WriteArtifacts, set[int]]:
    """And the places of the drafts whose content or `meta` may have been made from a version that was redacted."""
    if not primary.state.tenants[call.tenant].redacted_at:
        return call, set()
    door, drafts, outdated = primary.replica.context.door, list(call.drafts), set[int]()
    async for some in paced_by(enumerate(call.drafts), STEP_PARENTS, lambda each: len(each[1].records)):
        for at, draft in some:
            if not (redactions := door.redactions(call.tenant, draft.records)):
                continue
            records, order = (door.current_keys(call.tenant, keys) for keys in (draft.records, draft.order))
            drafts[at] = replace(draft, records=list(dict.fromkeys(records)), order=order)
            is_behind = any(draft.revisions.get(key, -1) < last.shown for key, last in redactions.items())
            if is_behind and (draft.content or draft.meta):
                outdated.add(at)
    return replace(call, drafts=drafts), outdated


def _would_show_erased_address(slice_: Slice, draft: calls.ArtifactDraft) -> bool:
    """Every hit shows the id. An artifact that the erasure has left shows it already, and may be replaced."""
    catalog = slice_.catalog

    def barred(id_: str, meta: bytes = b"") -> set[bytes]:
        people = slice_.unmentionable(slice_.traces.contacts(id_, meta))
        return {person for person in people if not _is_hers(slice_, draft, person)}

    if draft.meta and barred("", draft.meta):
        return True
    if own := catalog.heads.get(draft.key):
        return catalog.is_dead(own) and bool(barred(draft.id))
    if not (people := barred(draft.id)):
        return False
    parts = slice_.traces.parts_of_longer(draft.id, lambda subject: bool(catalog.heads.covered(subject, False)))
    return not people <= parts


def _is_hers(slice_: Slice, draft: calls.ArtifactDraft, person: bytes) -> bool:
    """Whether her deferred erasure will reach the post, as it does the summary of a held record."""
    catalog = slice_.catalog
    records = catalog.heads.covered(person, False)
    if person in draft.subjects or not set(draft.records).isdisjoint(records):
        return True
    numbers, parents = catalog.living(records)[1], {key for key, _ in draft.artifacts}
    return bool(parents) and not parents.isdisjoint(catalog.lineage.reached(numbers[numbers != 0]))


def _refusal(slice_: Slice, draft: calls.ArtifactDraft, remote: RemoteParents) -> WriteStatus | None:
    catalog = slice_.catalog
    found = set(remote.refusals(slice_, draft.records).values())
    unseen = [Head(key, Kind.RECORD) for key in draft.records] if "unknown_parent" in found else []
    if slice_.context.door.tombstones(slice_.tenant, unseen):  # erased before it ever came
        found.add("erased")
    if _would_show_erased_address(slice_, draft) or slice_.context.door.erased_people(list(draft.subjects)):
        found.add("erased")
    below = catalog.descendants(draft.key) if draft.artifacts else {}
    for key, version in draft.artifacts:
        head = catalog.heads.get(key)
        if key in below:
            found.add("cycle")
        elif head is None or not head.version or head.deleted:
            found.add("unknown_parent")
        elif version != head.version:
            found.add("stale_parent")
        elif catalog.is_dead(head):
            found.add("erased")
        elif not head.chunks:
            found.add("stale_parent")
    ranking: tuple[WriteStatus, ...] = ("erased", "cycle", "unknown_parent", "stale_parent", "unavailable")
    is_crowded = len(draft.subjects) > ARTIFACT_SUBJECTS
    return next((status for status in ranking if status in found), "too_many_subjects" if is_crowded else None)


def _keep_hidden(
    primary: Primary, slice_: Slice, draft: calls.ArtifactDraft, kept: hidden.Versions
) -> WriteStatus | None:
    if lacking := hidden.lacking(slice_, draft.subjects):
        if not hidden.can_store(slice_, lacking, kept):
            return "unavailable"
        hidden.store(primary, slice_, {person: draft.subjects[person] for person in lacking}, kept)
    return None


def _publish(
    primary: Primary, slice_: Slice, draft: calls.ArtifactDraft, cited: CitedRevisions, fence: Fence, request: str
) -> calls.Outcome:
    item, recovery_records = derive(primary, slice_, draft), list[RecoveryRecord]()
    # Each recovery record takes a seqno of its own, so that the post outranks whatever a loss makes of it.
    # A repeat needs this one too, since the primary of its first try may have ended before it saved that.
    if draft.subjects and draft.key in slice_.catalog.heads:
        recovery_records.append(artifact_subjects.naming_by(item.head, draft.subjects, item.head.seqno))
    if old := _repeated(slice_, item):
        items = states.early_children(slice_, old) if draft.content and draft.content.vector else []
        items += states.with_children(slice_, [states.posted_again(slice_, old, item)])
    else:
        item = with_other_vector(slice_, item)
        item = with_job(item, Job(State.BUILD)) if cited.is_behind(slice_, draft) else states.beside_next_vector(item)
        items = [*(states.children_to_refresh(slice_, draft.key, is_posted=True) if draft.content else ())]
        items += tallies.raised(slice_, request, is_new_recipe := draft.key not in slice_.catalog.recipes)
        if draft.key in slice_.catalog.children or not is_new_recipe:
            recovery_records.append(replacement_by(replace(item.head, seqno=item.head.seqno + len(recovery_records))))
        writes = fence.with_write(
            writes_of(item), item.head.seqno + len(recovery_records) + len(items), draft.write_digest
        )
        items.append(with_detail(item, writes=writes))
    if not draft.recipe:
        items[-1] = with_detail(items[-1], posted_s=_minute_now_s(primary))
    item = changes.store(primary, slice_, items, len(recovery_records))[-1]
    primary.recovery_records.note(slice_.tenant, recovery_records)
    fence.passed([item])
    return "stored", item.head.version if item.head.chunks else None


def _minute_now_s(primary: Primary) -> int:
    """A clock that is far behind must not make a new artifact due for retention."""
    return max(primary.env.wall_ms(), primary.clock.now_ms(), primary.state.retention.last_ms) // 60_000 * 60


def _undoes_nothing(primary: Primary, slice_: Slice, draft: calls.ArtifactDraft, remote: RemoteParents) -> bool:
    if draft.deleted:
        return slice_.catalog.heads[draft.key].deleted
    if _refusal(slice_, draft, remote):
        return False
    old = _repeated(slice_, item := derive(primary, slice_, draft))
    if old is None:
        return False
    is_own = any(
        write_digest == draft.write_digest for _, _, write_digest in writes_of(old)[-1:]
    )  # then it may ask for its build again
    return is_own or states.posted_again(slice_, old, item) == old


def _overwrites(primary: Primary, slice_: Slice, draft: calls.ArtifactDraft, remote: RemoteParents) -> bool:
    """Whether it would replace an artifact or undo a deletion. One that an erasure has removed is neither."""
    known = slice_.catalog.heads.get(draft.key)
    if not known or not (known.deleted or slice_.has_future(draft.key)):
        return False
    if are_of_one_request(_writes_of(slice_, draft.key), draft.write_digest):
        return False
    if draft.deleted:
        return not known.deleted
    if not known.version:  # it was only declared, so its first content replaces none
        draft = replace(draft, content=None)
    if _refusal(slice_, draft, remote):
        return False
    draft = artifact_subjects.with_earlier(slice_, replace(draft, subjects={}))  # more of them undo nothing
    return not _repeated(slice_, derive(primary, slice_, draft))


def _repeated(slice_: Slice, new: Item) -> Item | None:
    """The stored artifact, if this one repeats it."""
    known = slice_.catalog.heads.get(new.head.key)
    return (
        old if known and not slice_.catalog.is_dead(known) and _repeats(old := slice_.stored(known.key), new) else None
    )


def _writes_of(slice_: Slice, key: bytes) -> Writes:
    if key not in slice_.catalog.heads:
        return ()
    stored = slice_.stored(key)
    return writes_of(stored) if stored.body else writes_of_stub(slice_.shard, stored.head)


def _repeats(old: Item, new: Item) -> bool:
    before, after = body_of(old), body_of(new)
    was, now = artifact_detail(before.detail), artifact_detail(after.detail)
    unmarked = replace(
        without_job(was), read=now.read, records=None, ancestors_since=0, is_sound=now.is_sound, posted_s=0
    )
    if (declared_records(old), before.label, unmarked) != (
        declared_records(new),
        after.label,
        replace(
            now,
            records=None,
            posted_at=was.posted_at,
            namesakes=was.namesakes,
            superseded_at=was.superseded_at,
            posted_over=was.posted_over,
        ),
    ):
        return False
    # A vector that a job has added since makes no difference, nor does content if the post only asks for a build.
    return not after.chunks or any(_repeats_content(chunk, after.chunks[0]) for chunk in before.chunks)


def _repeats_content(stored: Chunk, posted: Chunk) -> bool:
    """Nor does a vector of one model, where the artifact has only that of its tenant's other."""
    if stored.next or posted.next:
        return only_adds_vectors(stored, posted)
    return posted in (stored, replace(stored, vector=None))


def derive(
    primary: Primary,
    slice_: Slice,
    draft: calls.ArtifactDraft,
    as_read: tuple[list[int], Numbers] | None = None,
    old: Item | None = None,
) -> Item:
    """The next version of an artifact whose parents are all alive and current, or its job if it has no content.

    A build gives `as_read`: the versions and numbers of the parent records, which may be older than the current ones.
    `old` is the stored artifact, if the caller has read it already.
    """
    heads = slice_.catalog.heads
    versions, numbers = as_read or slice_.catalog.living(draft.records)
    artifacts = list(dict.fromkeys(draft.artifacts))
    records, declared, since = encode(numbers), None, 0
    if as_read and draft.key in heads:
        old = old or slice_.stored(draft.key)
    if as_read and old and draft.meta:
        # A post with no content has kept the version of the content that it replaced.
        since = artifact_detail(body_of(old).detail).ancestors_since or old.head.version + (not old.head.chunks)
        if len(former := former_ancestors(slice_, old, numbers, [key for key, _ in artifacts])):
            records, declared = encode(np.append(numbers, former)), records
    namesakes = b"".join(slice_.namesakes.of(old.head, old.body)) if as_read and old and old.body else b""
    if draft.subjects:
        namesakes, declared = united(namesakes, b"".join(draft.subjects)), encode(numbers)
        records = encode(np.append(decode(records), artifact_subjects.hidden_numbers(slice_.catalog, draft.subjects)))
    sources = next_sources(primary, slice_, draft.key, records, dict(artifacts))
    read = np.asarray(versions, np.uint64)
    order = _order(draft, numbers, [key for key, _ in artifacts])
    writes = writes_of(old) if old else _writes_of(slice_, draft.key)
    is_replaceable = draft.content and draft.recipe and not as_read
    detail = ArtifactDetail(
        draft.recipe,
        declared,
        artifacts,
        sum_of(read),
        order,
        writes,
        meta=draft.meta,
        ancestors_since=since,
        is_sound=bool(erased_before_upgrade(primary.state, slice_.tenant)),
        namesakes=namesakes,
        superseded_at=artifact_detail(old.body.detail).superseded_at if as_read and old and old.body else 0,
        posted_over=posted_versions.packed(draft.records, read) if is_replaceable else b"",
        subjects=draft.subjects,
        kept_keys=draft.kept_keys,
        posted_at=_posted_at(primary, slice_, old if as_read else None) if draft.kept_keys else 0,
    )
    version = heads[draft.key].version if draft.key in heads else 0
    chunks: list[Chunk] = [draft.content] if draft.content else []
    if chunks:
        known = primary.state.tenants[slice_.tenant]
        version = own_version(known, slice_.shard, draft.id, primary.next_version(slice_.tenant, version))
    head = Head(
        draft.key,
        Kind.ARTIFACT,
        primary.last_seqno(slice_) + 1,
        version,
        sources=sources,
        chunks=len(chunks),
        job="" if chunks else draft.recipe,
    )
    return Item(head, slice_.namesakes.noted(head, Body(draft.id, draft.label, chunks, encode_detail(detail))))


def _posted_at(primary: Primary, slice_: Slice, built_over: Item | None) -> int:
    """A build keeps it. With 0, it counts as posted before every erasure that has taken an alias."""
    if built_over:
        return artifact_detail(built_over.body.detail).posted_at if built_over.body else 0
    return primary.state.position if primary.state.version >= 8 and slice_.tenant in primary.state.aliased_at else 0


def sum_of(versions: Numbers) -> int:
    return int(versions.sum(dtype=np.uint64))


def _order(draft: calls.ArtifactDraft, numbers: Numbers, artifacts: list[bytes]) -> bytes:
    """Empty if the parents were declared in the order in which they are stored."""
    if not draft.order and (numbers[1:] > numbers[:-1]).all():
        return b""
    places = np.append(numbers.argsort().argsort(), np.arange(len(numbers), len(numbers) + len(artifacts)))
    if draft.order:
        by_key = dict(zip([*draft.records, *artifacts], places.tolist(), strict=True))
        places = np.array([by_key[key] for key in draft.order if key in by_key])
    return places.astype("<u2").tobytes()
