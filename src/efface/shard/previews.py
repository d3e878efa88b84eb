"""What erasing some targets would take from a slice, and what it would leave there that looks like theirs."""

import heapq
from collections.abc import AsyncIterator, Iterable

from msgspec.structs import replace

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.hidden_records import is_hidden
from efface.base.items import Head, Kind
from efface.base.tasks import paced, paced_by
from efface.engine.traces import UNPARSED, Traces, mention_tag, name_tag, subject_tag
from efface.engine.view import View
from efface.shard import calls
from efface.shard.forecast import Lost, lost_with
from efface.shard.listed import ListedSize
from efface.shard.near import CROWD_BYTES, READS_A_STEP, Crowds, near_ids, own_or_deleted, own_record
from efface.shard.spread.deletions import OtherShards

TARGETS_A_STEP = 8
HEADS_A_STEP = 1024
_A_PLACE_BYTES = 5  # of a group, on the wire


async def _reach(view: View, target: bytes, lost: set[bytes]) -> AsyncIterator[tuple[list[Head], list[bytes]]]:
    """Step by step, the records, markers and artifacts that a digest reaches. An artifact may come more than once."""
    catalog, tenant = view.catalog, view.context.state.tenants[view.tenant]
    covered = filter(None, map(catalog.heads.get, catalog.heads.covered(target, False)))
    async for some in paced_by(covered, HEADS_A_STEP, lambda head: 1 + len(head.subjects) // (4 * DIGEST_BYTES)):
        if not (heads := [head for head in some if not catalog.is_dead(head) and head.key not in catalog.staged]):
            continue
        records = (head for head in heads if head.kind is Kind.RECORD and not is_hidden(head))
        yield [head for head in records if tenant.shard_of(head.key) == view.shard], []
        is_artifact, numbers = heads[0].kind is Kind.ARTIFACT, [head.number for head in heads]
        reached = catalog.descendants(target) if is_artifact else catalog.lineage.reached(numbers)
        async for keys in paced(list(reached), HEADS_A_STEP):
            yield [], [key for key in keys if key in lost or _is_alive(view, key)]
    if lost_versions := view.lost_versions(target):
        yield lost_versions, []
    async for keys in paced(view.named_after(target), HEADS_A_STEP):
        yield [], [key for key in keys if key in lost]


def _is_alive(view: View, key: bytes) -> bool:
    return (head := view.catalog.heads.get(key)) is not None and not view.catalog.is_dead(head)


def _is_shared(record: Head, targets: set[bytes]) -> bool:
    """Whether it names several subjects, of whom one stays."""
    return len(record.subjects) > DIGEST_BYTES and not targets.issuperset(unpack(record.subjects))


async def list_reached(view: View, call: calls.ListReached) -> list[calls.ReachedItem]:
    [target] = view.current_keys([call.target])
    keys, rows, last, targets = list[bytes](), list[calls.ReachedItem](), call.after, {target}
    lost, shared = await lost_with(view, {target: call.as_subjects}, OtherShards(view.context, view.tenant).undeleted)
    async for records, artifacts in _reach(view, target, lost):
        shared.update(head.key for head in records if _is_shared(head, targets))
        for key in filter(call.after.__lt__, [head.key for head in records if not head.deleted] + artifacts):
            heapq.heappush(keys, key)
    async for some in paced((heapq.heappop(keys) for _ in range(len(keys))), HEADS_A_STEP):
        for key in some:
            # An erasure may come between two steps.
            if key > last and (_is_alive(view, key) or (key in lost and key in view.catalog.recipes)):
                is_artifact, last = key in view.catalog.artifact_keys, key
                rows.append(calls.ReachedItem(key, is_artifact, view.get_id(key), key in shared, key in lost))
                if len(rows) == call.limit:
                    return rows
    return rows


async def matched(view: View, call: calls.Matched) -> list[bool | None]:
    def matches(target: bytes) -> bool | None:
        if (head := heads.get(target)) and (head.purged or head.kind is Kind.REMOTE_RECORD):
            return None  # neither says whether this erasure takes the record, or another one took it
        return bool(heads.covered(target, True))

    heads, found = view.catalog.heads, list[bool | None]()
    async for targets in paced(call.targets, HEADS_A_STEP):
        found += map(matches, view.current_keys(targets))
    return found


def nothing_previewed(call: calls.Preview) -> calls.Previewed:
    return calls.Previewed([calls.Reached() for _ in call.questions], calls.Reached())


async def preview(view: View, call: calls.Preview) -> calls.Previewed:
    """A home counts a summary for all of the questions, or leaves it to the first shard."""
    heads, gone = view.catalog.heads, set[bytes]()
    while True:
        answer, artifacts = await _preview(view, call)
        if view.context.state.tenants[view.tenant].shards[0] == view.shard:
            return answer
        gone_before = len(gone)
        async for keys in paced(artifacts, HEADS_A_STEP):
            gone.update(head.key for head in map(heads.get, keys) if head and head.deleted)
        if len(gone) == gone_before:
            return replace(answer, summaries=b"".join(sorted(artifacts)))


async def _preview(view: View, call: calls.Preview) -> tuple[calls.Previewed, set[bytes]]:
    """With the artifacts that it counts."""
    current = view.current_keys([question.target for question in call.questions])
    call = replace(call, questions=[replace(one, target=key) for one, key in zip(call.questions, current, strict=True)])
    answer, targets = nothing_previewed(call), {question.target for question in call.questions}
    aliases = {question.target: question.as_subjects for question in call.questions}
    lost = await lost_with(view, aliases, OtherShards(view.context, view.tenant).undeleted)
    tally = _Tally(targets, lost, set(unpack(call.counted)))
    async for some in paced(list(zip(call.questions, answer.each, strict=True)), TARGETS_A_STEP):
        for question, reached in some:
            await tally.add(view, question.target, reached)
    if (everything := view.context.env.digests.of(view.tenant, "everything")) in tally.targets:
        whole, artifacts = await _whole(view, tally.counted)
        pairs = zip(call.questions, answer.each, strict=True)
        each = [whole if question.target == everything else its for question, its in pairs]
        return calls.Previewed(each, whole, tally.groups), artifacts
    groups = list(range(len(tally.groups)))
    together = calls.Reached(len(tally.records), tally.chunks, len(tally.artifacts), groups)
    together.deleted = len(tally.deleted)
    tally.count_losses(together, tally.shared, tally.artifacts)
    mentioning, naming = await _add_what_stays(view, call, answer.each, tally)
    together.mentions_count, together.named_count = len(mentioning), len(naming)
    losses = tally.shared, tally.lost.artifacts, tally.lost.shared
    ids, lost_ids, shared_ids = [await _ids(view, await _first(keys, call.listed)) for keys in losses]
    return calls.Previewed(answer.each, together, tally.groups, ids, lost_ids, shared_ids), tally.artifacts | naming


async def _first(keys: set[bytes], count: int) -> list[bytes]:
    first: list[bytes] = []
    async for some in paced(keys if count else (), HEADS_A_STEP):
        first = sorted(first + some)[:count]
    return first


class _Tally:
    """What all the targets reach together."""

    def __init__(self, targets: set[bytes], lost: Lost, counted: set[bytes]) -> None:
        """Other shards have `counted` some artifacts."""
        lost = Lost(lost.artifacts - counted, lost.shared - counted)
        self.targets, self.lost, self.shared, self.counted = targets, lost, set[bytes](), counted
        self.records, self.chunks, self.artifacts = set[bytes](), 0, set(lost.artifacts)
        self.deleted: set[bytes] = set()
        self.groups: list[bytes] = []
        self.listed = ListedSize()
        self._crowds: dict[bytes, int] = {}  # by record, the place of its group

    async def add(self, view: View, target: bytes, reached: calls.Reached) -> None:
        artifacts, others, shared = set[bytes](), set[bytes](), set[bytes]()
        async for covered, made in _reach(view, target, self.lost.artifacts):
            heads = [head for head in covered if not head.deleted]
            reached.deleted += len(covered) - len(heads)
            self.deleted.update(head.key for head in covered if head.deleted)
            artifacts |= (own := set(made) - self.counted)
            self.artifacts |= own
            reached.records += len(heads)
            reached.chunks += sum(head.chunks for head in heads)
            unseen = [head for head in heads if head.key not in self.records]
            self.chunks += sum(head.chunks for head in unseen)
            self.records.update(head.key for head in unseen)
            self.shared.update(head.key for head in unseen if _is_shared(head, self.targets))
            shared |= self.shared.intersection(head.key for head in heads)
            few = b"".join(head.subjects for head in heads if len(head.subjects) <= CROWD_BYTES)
            if fresh := set(unpack(few)) - others - self.targets:
                others |= fresh
                reached.groups.append(self._group(fresh))
            for head in heads:
                if len(head.subjects) > CROWD_BYTES:
                    if head.key not in self._crowds:
                        self._crowds[head.key] = self._group(set(unpack(head.subjects)) - self.targets)
                    reached.groups.append(self._crowds[head.key])
        reached.artifacts = len(artifacts)
        self.count_losses(reached, shared, artifacts)
        self.listed.add(len(reached.groups) * _A_PLACE_BYTES)

    def count_losses(self, reached: calls.Reached, shared: set[bytes], artifacts: set[bytes]) -> None:
        reached.shared = len(shared)
        reached.lost, reached.lost_shared = (len(artifacts & keys) for keys in self.lost)

    def _group(self, subjects: set[bytes]) -> int:
        self.listed.add(len(subjects) * DIGEST_BYTES + _A_PLACE_BYTES)
        self.groups.append(b"".join(subjects))
        return len(self.groups) - 1


async def _whole(view: View, counted: set[bytes]) -> tuple[calls.Reached, set[bytes]]:
    catalog = view.catalog
    guests = [head.chunks for head in map(catalog.readable, view.guests()) if head]
    records, chunks = catalog.records - len(guests), catalog.chunks - sum(guests)
    artifacts = set[bytes]()
    async for keys in paced(list(catalog.artifact_keys), HEADS_A_STEP):
        artifacts.update(head.key for head in map(catalog.alive, keys) if head and not head.deleted)
    artifacts -= counted
    whole = calls.Reached(records, chunks, len(artifacts), lost=len(artifacts))
    async for keys in paced(list(catalog.markers), HEADS_A_STEP):
        whole.deleted += sum(not is_hidden(head) for key in keys if (head := own_or_deleted(view, key)))
    return whole, artifacts


async def _add_what_stays(
    view: View, call: calls.Preview, each: list[calls.Reached], tally: _Tally
) -> tuple[set[bytes], set[bytes]]:
    """Returns the records that mention any of the targets, and the artifacts that do."""
    unparsed = await _parse_the_rest(view, {one.address: one.sought for one in call.questions if one.address})
    returning = await _named_until_rebuilt(view) if any(question.address for question in call.questions) else {}
    mentioning: set[bytes] = set()
    naming: set[bytes] = set()
    crowds = Crowds()
    unread: list[tuple[list[str], list[bytes]]] = []  # the lists of ids, and the keys for each
    async for some in paced(list(zip(call.questions, each, strict=True)), TARGETS_A_STEP):
        for question, reached in some:
            reached.near = await near_ids(view, question, crowds)
            tally.listed.add_ids(reached.near)
            if not (address := question.address):
                continue
            staying, named = set[bytes](), {*view.tagged(name_tag(address)), *returning.get(address, ())}
            candidates = view.tagged(mention_tag(address)) + unparsed.get(address, [])
            if not question.forms:  # after an erasure, nobody can ask for its near ids
                candidates += view.tagged(subject_tag(address)) + view.tagged(address)
            async for keys in paced(candidates, HEADS_A_STEP):
                staying.update(key for key in keys if key not in tally.records and own_record(view, key))
                named.update(key for key in keys if key in view.catalog.artifact_keys and key not in tally.artifacts)
            named -= tally.counted
            mentioning |= staying
            naming |= named
            reached.mentions_count, reached.named_count = len(staying), len(named)
            for ids, found in (reached.mentions, staying), (reached.named, named):
                unread.append((ids, heapq.nsmallest(call.listed, found)))
                tally.listed.expect(len(unread[-1][1]))
    async for lists in paced_by(unread, READS_A_STEP, lambda each: len(each[1])):
        for ids, keys in lists:
            ids += await _ids(view, keys)
            tally.listed.add_text(ids)
    return mentioning, naming


async def _named_until_rebuilt(view: View) -> dict[bytes, list[bytes]]:
    """By address, the hidden artifacts that will come back under an id that holds it. No tag finds what is hidden."""
    catalog, found = view.catalog, dict[bytes, list[bytes]]()
    traces = Traces(view.context.env.digests, view.tenant)
    async for keys in paced(list(filter(catalog.hidden.__contains__, catalog.waiting.by_key)), READS_A_STEP):
        for key in filter(catalog.recipes.__contains__, keys):
            for address in traces.mentions(view.get_id(key), is_id=True):
                found.setdefault(address, []).append(key)
    return found


async def _parse_the_rest(view: View, asked: dict[bytes, str]) -> dict[bytes, list[bytes]]:
    """By address, the items that mention it among too many others to have been tagged."""
    found: dict[bytes, list[bytes]] = {}
    async for [key] in paced(view.tagged(UNPARSED) if asked else (), 1):
        is_own = key in view.catalog.artifact_keys or own_record(view, key)
        for address in await view.mentioned_in(key, asked) if is_own else ():
            found.setdefault(address, []).append(key)
    return found


async def _ids(view: View, keys: Iterable[bytes]) -> list[str]:
    """Of those that still have one: an erasure may come between two steps."""
    catalog, ids = view.catalog, list[str]()
    async for some in paced(keys, READS_A_STEP):
        kept = (key for key in some if catalog.readable(key) or key in catalog.recipes)
        ids += map(view.get_id, kept)
    return ids
