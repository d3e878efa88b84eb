"""What a replica answers from its rows. The caller has passed the gate, and each read here skips what is dead."""

from collections import Counter

from efface.base.items import Item, Kind, record_detail
from efface.base.text import caseless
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
    deeper = sum(caseless(phrase).startswith(caseless(call.prefix)) for phrase in theirs)
    ours = [(phrase, count - theirs[phrase]) for phrase, count in slice_.phrases.top(call.prefix, call.count + deeper)]
    return sorted((each for each in ours if each[1]), key=lambda each: (-each[1], caseless(each[0])))[: call.count]


def _guest_phrases(slice_: Slice) -> Counter[str]:
    return Counter(phrase for key in slice_.guests() for phrase in slice_.phrases.by_record.get(key, ()))


def count_phrases(slice_: Slice, call: calls.CountPhrases) -> list[int]:
    theirs = _guest_phrases(slice_)
    return [slice_.phrases.counts.get(phrase, 0) - theirs[phrase] for phrase in call.phrases]


def get_metas(slice_: Slice, call: calls.GetMetas) -> list[bytes | None]:
    items = (get_record(slice_, calls.GetRecord(call.shard, call.position, call.tenant, key)) for key in call.keys)
    return [record_detail(body_of(item).detail).meta if item else None for item in items]
