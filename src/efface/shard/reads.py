"""What a replica answers from its rows. The caller has passed the gate, and each read here skips what is dead."""

import heapq
from collections import Counter

from efface.base.digests import unpack
from efface.base.items import Item, Kind
from efface.base.tasks import paced
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.writes.artifacts import parents_of
from efface.shard.writes.updates import body_of


def get_record(slice_: Slice, call: calls.GetRecord) -> Item | None:
    head = slice_.catalog.readable(call.key)
    return slice_.segment_store.get(call.key) if head and head.kind is Kind.RECORD else None


def get_artifact(slice_: Slice, call: calls.GetArtifact) -> calls.ReadArtifact | None:
    if not slice_.catalog.readable(call.key):
        return None
    item = slice_.segment_store.get(call.key)
    records, artifacts = parents_of(slice_, item, body_of(item))
    names = _ids(slice_, [key for key, _ in artifacts])
    return calls.ReadArtifact(item, _ids(slice_, records), list(zip(names, (v for _, v in artifacts), strict=True)))


def _ids(slice_: Slice, keys: list[bytes]) -> list[str]:
    return list(map(slice_.segment_store.get_id, keys))


def top_phrases(slice_: Slice, call: calls.TopPhrases) -> list[tuple[str, int]]:
    if not (theirs := _guest_phrases(slice_)):
        return slice_.phrases.top(call.prefix, call.count)
    deeper = sum(phrase.casefold().startswith(call.prefix.casefold()) for phrase in theirs)
    ours = [(phrase, count - theirs[phrase]) for phrase, count in slice_.phrases.top(call.prefix, call.count + deeper)]
    return sorted((each for each in ours if each[1]), key=lambda each: (-each[1], each[0].casefold()))[: call.count]


def _guest_phrases(slice_: Slice) -> Counter[str]:
    return Counter(phrase for key in slice_.guests() for phrase in slice_.phrases.by_record.get(key, ()))


def count_phrases(slice_: Slice, call: calls.CountPhrases) -> list[int]:
    theirs = _guest_phrases(slice_)
    return [slice_.phrases.counts.get(phrase, 0) - theirs[phrase] for phrase in call.phrases]


def _reach(slice_: Slice, target: bytes) -> tuple[list[bytes], list[bytes]]:
    """The living records and artifacts that a subject's, a record's or an artifact's digest reaches."""
    catalog = slice_.catalog
    heads = [head for head in catalog.covered_by(target) if not catalog.is_dead(head)]
    if heads and heads[0].kind is Kind.ARTIFACT:
        reached = list(catalog.descendants(target))
    else:
        reached = list(catalog.ancestry.reached([head.number for head in heads])) if heads else []
    tenant = slice_.context.state.tenants[slice_.tenant]
    records = [head.key for head in heads if head.kind is Kind.RECORD and tenant.shard_of(head.key) == slice_.shard]
    return records, [key for key in reached if not catalog.is_dead(catalog.heads[key])]


async def preview(slice_: Slice, call: calls.Preview) -> list[calls.Reached]:
    catalog, answers = slice_.catalog, []
    everything = slice_.context.env.digests.of(slice_.tenant, "everything")
    async for targets in paced(call.targets, 8):
        for target in targets:
            if target == everything:
                guests = [head.chunks for head in map(catalog.readable, slice_.guests()) if head]
                answers.append(
                    calls.Reached(catalog.records - len(guests), catalog.chunks - sum(guests), catalog.artifacts)
                )
                continue
            records, artifacts = _reach(slice_, target)
            heads = [catalog.heads[key] for key in records]
            subjects = {subject for head in heads for subject in unpack(head.subjects)} - {target}
            answers.append(calls.Reached(len(heads), sum(head.chunks for head in heads), len(artifacts), subjects))
    return answers


def list_reached(slice_: Slice, call: calls.ListReached) -> list[tuple[bytes, bool, str]]:
    records, artifacts = _reach(slice_, call.target)
    keys = heapq.nsmallest(call.limit, (key for key in records + artifacts if key > call.after))
    heads = slice_.catalog.heads
    return [(key, heads[key].kind is Kind.ARTIFACT, name) for key, name in zip(keys, _ids(slice_, keys), strict=True)]
