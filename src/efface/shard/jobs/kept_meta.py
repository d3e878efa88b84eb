"""Gives a rebuilt artifact back the keys of its `meta` that it was posted to keep (journal/kept-meta.md).

An erasure takes all of its `meta`, and leaves only the digests of those keys. A build then sets each to the value that
all its remaining parents have. So the value comes from the new lineage, and no filter finds the artifact that would not
find every one of its parents.
"""

from collections.abc import Iterable
from typing import ClassVar

import msgspec

from efface.api.limits import ARTIFACT_META_BYTES
from efface.base.digests import unpack
from efface.base.errors import Unavailable
from efface.base.items import Item, Kind, artifact_detail, record_detail
from efface.base.tasks import paced_by
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, Slice
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary, by_shard
from efface.shard.spread.citers import ask_each
from efface.shard.writes.updates import body_of, with_detail

Values = dict[str, bytes]  # as JSON, by key

_decode = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class ReadSharedMeta(calls.ToPrimary[Values | None]):
    """The values that all of these records have under the wanted keys. None if none of the records lives."""

    since: ClassVar[int] = 7
    records: list[bytes]
    wanted: bytes  # digests


async def read_shared_meta(primary: Primary, call: ReadSharedMeta) -> Values | None:
    await primary.writable()
    tenant = primary.state.tenants[call.tenant]
    shared = await _shared(primary, call.tenant, dict.fromkeys(call.records), set(unpack(call.wanted)))
    if by_shard(tenant, call.records).keys() != {primary.replica.number}:
        raise Unavailable("some of an artifact's parents have moved to another shard")
    await primary.committed()
    return shared


async def from_parents(primary: Primary, tenant: bytes, draft: calls.ArtifactDraft) -> Values:
    """Of the keys that the draft of a build lacks. Its parents must be judged afterwards."""
    has = {primary.env.digests.of(tenant, "field", key) for key in _decode(draft.meta or b"{}")}
    if not (wanted := set(unpack(draft.kept_keys)) - has):
        return {}
    shares, packed = by_shard(primary.state.tenants[tenant], draft.records), b"".join(sorted(wanted))
    parts = await ask_each(
        {shard: keys for shard, keys in shares.items() if keys},
        lambda shard, keys: ask_primary(primary.control, shard, ReadSharedMeta, tenant, keys, packed),
    )
    parts.append(await _shared(primary, tenant, dict(draft.artifacts), wanted))
    return _common(part for part in parts if part is not None)


def with_values(slice_: Slice, built: Item, values: Values) -> Item:
    """But for those that name an erased person, as the others' records may, and those for which there is no room."""
    detail = artifact_detail(body_of(built).detail)
    meta = _decode(detail.meta or b"{}")
    for key, value in sorted(values.items()):
        more = msgspec.json.encode({key: msgspec.Raw(value)})
        has_room = len(msgspec.json.encode(meta)) + len(more) <= ARTIFACT_META_BYTES
        if has_room and not slice_.holds_erased_address(more, detail.posted_at):
            meta[key] = msgspec.Raw(value)
    return with_detail(built, meta=msgspec.json.encode(meta, order="sorted")) if meta else built


async def _shared(
    primary: Primary, tenant: bytes, parents: dict[bytes, int | None], wanted: set[bytes]
) -> Values | None:
    """Each parent artifact comes with the version that was read, and has nothing to give if it has another now."""
    slice_, shared = primary.slice(tenant), None

    def weight_of(key: bytes) -> int:
        return max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(key) if slice_.catalog.alive(key) else 0)

    async for keys in paced_by(parents, STEP_BYTES, weight_of):
        view = primary.view(tenant)
        for item in filter(None, map(view.get, keys)):
            values = _values_in(item) if parents[item.head.key] in (None, item.head.version) else {}
            if shared is None:
                digest = primary.env.digests.of
                shared = {key: value for key, value in values.items() if digest(tenant, "field", key) in wanted}
            if not (shared := _common([shared, values])):
                return shared
    return shared


def _values_in(item: Item) -> Values:
    if item.head.kind is Kind.REMOTE_RECORD:
        return {}
    detail = (artifact_detail if item.head.kind is Kind.ARTIFACT else record_detail)(body_of(item).detail)
    return {key: bytes(value) for key, value in _decode(detail.meta or b"{}").items()}


def _common(parts: Iterable[Values]) -> Values:
    first, *others = list(parts) or [{}]
    return {key: value for key, value in first.items() if all(other.get(key) == value for other in others)}
