"""What a replica answers from its rows. The caller has passed the gate, and each read here skips what is dead."""

import heapq
from collections import Counter

from efface.base.digests import unpack
from efface.base.items import Item, Kind
from efface.base.tasks import paced
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.writes.artifacts import parents_of
from efface.shard.writes.records import body_of


def get_record(held: Slice, call: calls.GetRecord) -> Item | None:
    head = held.catalog.readable(call.key)
    return held.shelf.get(call.key) if head and head.kind is Kind.RECORD else None


def get_artifact(held: Slice, call: calls.GetArtifact) -> calls.ReadArtifact | None:
    if not held.catalog.readable(call.key):
        return None
    item = held.shelf.get(call.key)
    records, artifacts = parents_of(held, item, body_of(item))
    names = _ids(held, [key for key, _ in artifacts])
    return calls.ReadArtifact(item, _ids(held, records), list(zip(names, (v for _, v in artifacts), strict=True)))


def _ids(held: Slice, keys: list[bytes]) -> list[str]:
    return list(map(held.shelf.get_id, keys))


def top_phrases(held: Slice, call: calls.TopPhrases) -> list[tuple[str, int]]:
    if not (theirs := _guest_phrases(held)):
        return held.phrases.top(call.prefix, call.count)
    deeper = sum(phrase.casefold().startswith(call.prefix.casefold()) for phrase in theirs)
    ours = [(phrase, count - theirs[phrase]) for phrase, count in held.phrases.top(call.prefix, call.count + deeper)]
    return sorted((each for each in ours if each[1]), key=lambda each: (-each[1], each[0].casefold()))[: call.count]


def _guest_phrases(held: Slice) -> Counter[str]:
    return Counter(phrase for key in held.guests() for phrase in held.phrases.by_record.get(key, ()))


def count_phrases(held: Slice, call: calls.CountPhrases) -> list[int]:
    theirs = _guest_phrases(held)
    return [held.phrases.counts.get(phrase, 0) - theirs[phrase] for phrase in call.phrases]


def _reach(held: Slice, target: bytes) -> tuple[list[bytes], list[bytes]]:
    """The living records and artifacts that a subject's, a record's or an artifact's digest reaches."""
    catalog = held.catalog
    heads = [head for head in catalog.covered_by(target) if not catalog.is_dead(head)]
    if heads and heads[0].kind is Kind.ARTIFACT:
        reached = list(catalog.descendants(target))
    else:
        reached = list(catalog.ancestry.reached([head.number for head in heads])) if heads else []
    tenant = held.fittings.state.tenants[held.tenant]
    records = [head.key for head in heads if head.kind is Kind.RECORD and tenant.shard_of(head.key) == held.shard]
    return records, [key for key in reached if not catalog.is_dead(catalog.heads[key])]


async def preview(held: Slice, call: calls.Preview) -> list[calls.Reached]:
    catalog, answers = held.catalog, []
    everything = held.fittings.env.digests.of(held.tenant, "everything")
    async for targets in paced(call.targets, 8):
        for target in targets:
            if target == everything:
                guests = [head.chunks for head in map(catalog.readable, held.guests()) if head]
                answers.append(
                    calls.Reached(catalog.records - len(guests), catalog.chunks - sum(guests), catalog.artifacts)
                )
                continue
            records, artifacts = _reach(held, target)
            heads = [catalog.heads[key] for key in records]
            subjects = {subject for head in heads for subject in unpack(head.subjects)} - {target}
            answers.append(calls.Reached(len(heads), sum(head.chunks for head in heads), len(artifacts), subjects))
    return answers


def list_reached(held: Slice, call: calls.ListReached) -> list[tuple[bytes, bool, str]]:
    records, artifacts = _reach(held, call.target)
    keys = heapq.nsmallest(call.limit, (key for key in records + artifacts if key > call.after))
    heads = held.catalog.heads
    return [(key, heads[key].kind is Kind.ARTIFACT, name) for key, name in zip(keys, _ids(held, keys), strict=True)]
