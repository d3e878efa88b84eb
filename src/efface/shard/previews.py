"""What erasing some targets would take from a slice, and what it would leave there that looks like theirs."""

import asyncio
import heapq
from collections.abc import Container, Iterable

from efface.base.digests import unpack
from efface.base.items import Head, Kind, record_detail
from efface.base.spellings import near_forms
from efface.base.tasks import paced
from efface.engine.traces import UNPARSED, Traces, mention_tag, name_tag, near_tag, texts_of
from efface.engine.view import View
from efface.shard import calls
from efface.shard.writes.updates import body_of

TARGETS_A_STEP = 8
HEADS_A_STEP = 1024
READS_A_STEP = 32


def _own_record(view: View, key: bytes) -> Head | None:
    """The head of a living record that this shard answers for."""
    head, tenant = view.catalog.readable(key), view.context.state.tenants[view.tenant]
    return head if head and head.kind is Kind.RECORD and tenant.shard_of(key) == view.shard else None


def _reach(view: View, target: bytes) -> tuple[list[Head], list[bytes]]:
    """The living records and artifacts that a subject's, a record's or an artifact's digest reaches."""
    catalog = view.catalog
    heads = [head for head in catalog.covered_by(target) if not catalog.is_dead(head)]
    if heads and heads[0].kind is Kind.ARTIFACT:
        reached = list(catalog.descendants(target))
    else:
        reached = list(catalog.ancestry.reached([head.number for head in heads])) if heads else []
    tenant = view.context.state.tenants[view.tenant]
    records = [head for head in heads if head.kind is Kind.RECORD and tenant.shard_of(head.key) == view.shard]
    return records, [key for key in reached if not catalog.is_dead(catalog.heads[key])]


def list_reached(view: View, call: calls.ListReached) -> list[tuple[bytes, bool, str]]:
    records, artifacts = _reach(view, call.target)
    keys = heapq.nsmallest(call.limit, (key for key in [head.key for head in records] + artifacts if key > call.after))
    return [(key, key in view.catalog.artifact_keys, view.get_id(key)) for key in keys]


async def matched(view: View, call: calls.Matched) -> list[bool]:
    heads, found = view.catalog.heads, []
    async for targets in paced(call.targets, HEADS_A_STEP):
        found += [bool(heads.covered(target, True)) for target in targets]
    return found


def nothing_previewed(call: calls.Preview) -> calls.Previewed:
    return calls.Previewed([calls.Reached() for _ in call.questions], calls.Reached())


async def preview(view: View, call: calls.Preview) -> calls.Previewed:
    answer, targets = nothing_previewed(call), {question.target for question in call.questions}
    records: dict[bytes, int] = {}  # the chunks of each
    artifacts: set[bytes] = set()
    async for some in paced(list(zip(call.questions, answer.each, strict=True)), TARGETS_A_STEP):
        for question, reached in some:
            heads, made = _reach(view, question.target)
            reached.records, reached.chunks, reached.artifacts = len(heads), sum(h.chunks for h in heads), len(made)
            reached.subjects = {subject for head in heads for subject in unpack(head.subjects)} - targets
            records |= {head.key: head.chunks for head in heads}
            artifacts.update(made)
            answer.together.subjects |= reached.subjects
    if (everything := view.context.env.digests.of(view.tenant, "everything")) in targets:
        whole = _whole(view)
        each = zip(call.questions, answer.each, strict=True)
        return calls.Previewed([whole if question.target == everything else its for question, its in each], whole)
    together = answer.together
    together.records, together.chunks, together.artifacts = len(records), sum(records.values()), len(artifacts)
    together.mentions_count, together.named_count = await _add_what_stays(view, call, answer.each, records)
    return answer


def _whole(view: View) -> calls.Reached:
    catalog = view.catalog
    guests = [head.chunks for head in map(catalog.readable, view.guests()) if head]
    return calls.Reached(catalog.records - len(guests), catalog.chunks - sum(guests), catalog.artifacts)


async def _add_what_stays(
    view: View, call: calls.Preview, each: list[calls.Reached], taken: Container[bytes]
) -> tuple[int, int]:
    """Returns how many distinct records mention any of the targets, and how many artifacts are named after any."""
    unparsed = await _parse_the_rest(view, {question.address for question in call.questions if question.address})
    returning = await _named_until_rebuilt(view) if any(question.address for question in call.questions) else {}
    mentioning: set[bytes] = set()
    naming: set[bytes] = set()
    async for some in paced(list(zip(call.questions, each, strict=True)), TARGETS_A_STEP):
        for question, reached in some:
            reached.near = await _near(view, question)
            if not question.address:
                continue
            staying = []
            candidates = view.tagged(mention_tag(question.address)) + unparsed.get(question.address, [])
            async for keys in paced(candidates, HEADS_A_STEP):
                staying += [key for key in keys if key not in taken and _own_record(view, key)]
            named = {*view.tagged(name_tag(question.address)), *returning.get(question.address, ())}
            mentioning.update(staying)
            naming |= named
            reached.mentions_count, reached.named_count = len(staying), len(named)
            reached.mentions = await _ids(view, heapq.nsmallest(call.listed, staying))
            reached.named = await _ids(view, heapq.nsmallest(call.listed, named))
    return len(mentioning), len(naming)


async def _named_until_rebuilt(view: View) -> dict[bytes, list[bytes]]:
    """By address, the hidden artifacts that will come back under an id that holds it. No tag finds what is hidden."""
    catalog, found = view.catalog, dict[bytes, list[bytes]]()
    traces = Traces(view.context.env.digests, view.tenant)
    async for keys in paced(list(filter(catalog.hidden.__contains__, catalog.waiting.by_key)), READS_A_STEP):
        for key in filter(catalog.recipes.__contains__, keys):
            for address in traces.addresses(view.get_id(key), is_id=True):
                found.setdefault(address, []).append(key)
    return found


async def _parse_the_rest(view: View, addresses: set[bytes]) -> dict[bytes, list[bytes]]:
    """By address, the records that mention it among too many others to have been tagged."""
    found: dict[bytes, list[bytes]] = {}
    for key in view.tagged(UNPARSED) if addresses else ():
        held: set[bytes] = set()
        body = body_of(item) if _own_record(view, key) and (item := view.get(key)) else None
        for text in texts_of(body, record_detail(body.detail)) if body else ():
            held |= addresses.intersection(Traces(view.context.env.digests, view.tenant).addresses(text))
            await asyncio.sleep(0)
        for address in held:
            found.setdefault(address, []).append(key)
    return found


async def _near(view: View, question: calls.Question) -> list[str]:
    def digest(subject: str) -> bytes:
        return view.context.env.digests.of(view.tenant, "subject", subject)

    near, seen = [], {question.target}
    for form in question.forms:
        if digest(form) not in seen and any(
            _own_record(view, key) for key in view.catalog.heads.covered(digest(form), False)
        ):
            near.append(form)
        async for keys in paced(view.tagged(near_tag(form)), 4 * READS_A_STEP):
            for key in keys:  # a record is read only if it has a subject that no earlier one had
                if (head := _own_record(view, key)) and not seen.issuperset(unpack(head.subjects)):
                    seen.update(unpack(head.subjects))
                    item = view.get(key)
                    subjects = record_detail(body_of(item).detail).subjects if item else []
                    near += [name for name in subjects if not near_forms(name).isdisjoint(question.forms)]
    return [name for name in near if digest(name) != question.target]


async def _ids(view: View, keys: Iterable[bytes]) -> list[str]:
    """Of those that still have one: an erasure may come between two steps."""
    catalog, ids = view.catalog, list[str]()
    async for some in paced(keys, READS_A_STEP):
        kept = (key for key in some if catalog.readable(key) or key in catalog.recipes)
        ids += map(view.get_id, kept)
    return ids
