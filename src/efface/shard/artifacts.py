"""Publishing artifacts, at the primary of the tenant's first shard, which holds them all.

Lineage is flattened here, once: an artifact's sources are its parent records and the sources of its parent artifacts,
at the versions that were read. Records of other shards take part through SOURCE items, whose subjects only grow.
"""

import asyncio
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain

from msgspec.structs import replace

from efface.api.limits import SOURCES
from efface.api.schemas import WriteStatus
from efface.errors import Overloaded, Refused
from efface.items import ArtifactDetail, Body, Chunk, Head, Item, Kind, artifact_detail, encode_detail
from efface.lineage.encoding import decode, encode, union
from efface.shard import calls
from efface.shard.door import covers
from efface.shard.primary import Primary
from efface.shard.records import as_source, united
from efface.shard.routing import MOVED, ask_primary, learn_of_move
from efface.shard.slice import STEP_ITEMS, Slice
from efface.tasks import attempt_all, paced

DESCRIBE_KEYS = 512
TURN_S = 4.0


async def add_sources(primary: Primary, call: calls.AddSources) -> int:
    await primary.writable()
    held, position = primary.slice(call.tenant), primary.state.position
    erased = held.fittings.door.tombstones(call.tenant, [source.head for source in call.sources])
    merge_sources(primary, held, [source for source in call.sources if not covers(erased, source.head)])
    await primary.committed()
    return position


def merge_sources(
    primary: Primary, held: Slice, sources: Iterable[Item], dead: Mapping[bytes, int] | None = None
) -> None:
    """With `dead`, the sources are a shard's answer, and these were the stamps of dead ones before it was asked.

    A source outlived by its record was given an erased subject by a write that then failed. It comes back, unless
    anything has been said of it since: the answer might lack a subject.
    """
    catalog = held.catalog
    stamp, number = primary.last_stamp(held), primary.last_number(held)
    changed: dict[bytes, Item] = {}
    for source in sources:
        head = source.head
        old = changed[head.key].head if head.key in changed else catalog.heads.get(head.key)
        if old is None:
            number += 1
            head = replace(head, number=number)
        elif old.kind is not Kind.SOURCE:
            continue
        elif catalog.is_dead(old):
            if dead is None:
                head, source = old, Item(old, None)
            elif dead.get(head.key) == old.stamp:
                head = replace(head, number=old.number)
            else:
                continue
        else:
            head = replace(old, subjects=united(old.subjects, head.subjects), version=max(old.version, head.version))
            if head == old:
                continue
        stamp += 1
        changed[head.key] = Item(replace(head, stamp=stamp, job=""), source.body)
    primary.put(held, list(changed.values()))


class Abroad:
    """What the other shards of a tenant say of their records. Each that is alive gets a SOURCE item here."""

    def __init__(self) -> None:
        self.items: dict[bytes, Item | None] = {}
        self.unreachable: set[bytes] = set()

    async def ask(self, primary: Primary, tenant: bytes, keys: Iterable[bytes], with_content: bool = False) -> "Abroad":
        known, here = primary.state.tenants[tenant], primary.replica.number
        if len(known.shards) == 1:
            return self
        flipped_at = known.flipped_at
        by_shard: dict[int, list[bytes]] = {}
        for key in dict.fromkeys(keys):
            if (shard := known.shard_of(key)) != here:
                by_shard.setdefault(shard, []).append(key)

        async def ask_shard(shard: int, keys: list[bytes]) -> None:
            self.unreachable.update(keys)
            while some := keys[:DESCRIBE_KEYS]:
                catalog = primary.slice(tenant).catalog
                dead = {head.key: head.stamp for head in map(catalog.heads.get, some) if head and catalog.is_dead(head)}
                try:
                    found = await ask_primary(primary.mirror, shard, calls.Describe, tenant, some, with_content)
                except Refused as refusal:
                    if refusal.code != MOVED:
                        raise
                    await learn_of_move(primary.mirror, known, flipped_at)
                    await self.ask(primary, tenant, keys, with_content)
                    return
                some, keys = keys[: len(found)], keys[len(found) :]
                async for alive in paced((item for item in found if item and not item.head.buried), STEP_ITEMS):
                    merge_sources(primary, primary.slice(tenant), map(as_source, alive), dead)
                self.items.update(zip(some, found, strict=True))
                self.unreachable.difference_update(some)

        await attempt_all(ask_shard(*each) for each in by_shard.items())
        return self

    def verdict(self, held: Slice, key: bytes) -> WriteStatus:
        """Whether a record, here or abroad, may be a parent."""
        head = held.catalog.heads.get(key)
        if head and held.catalog.is_dead(head):
            return "erased"
        if key in self.unreachable:
            return "unavailable"
        if key in self.items:
            item = self.items[key]
            return "unknown_parent" if item is None else "erased" if item.head.buried else "stored"
        return "stored" if head else "unknown_parent"


async def write_artifacts(primary: Primary, call: calls.WriteArtifacts) -> list[calls.Outcome]:
    await primary.writable()
    if primary.state.tenants[call.tenant].gone:
        return [("erased", None)] * len(call.drafts)
    publishing = primary.slice(call.tenant).publishing
    try:
        async with asyncio.timeout(TURN_S):
            await publishing.acquire()
    except TimeoutError:
        raise Overloaded("too many of this tenant's artifacts wait to be stored") from None
    try:
        outcomes = await _publish_all(primary, call)
    finally:
        publishing.release()
    await primary.committed()
    return outcomes


async def _publish_all(primary: Primary, call: calls.WriteArtifacts) -> list[calls.Outcome]:
    await primary.writable()
    tenant = primary.state.tenants[call.tenant]
    abroad = await Abroad().ask(primary, call.tenant, (key for draft in call.drafts for key in draft.records))
    await _check_size(primary, call)
    outcomes: list[calls.Outcome] = []
    for draft in call.drafts:
        if tenant.gone:
            return [("erased", None)] * len(call.drafts)
        with primary.replica.guard(call.tenant):
            outcomes.append(_publish(primary, primary.slice(call.tenant), draft, abroad))
        await asyncio.sleep(0)
    return outcomes


async def _check_size(primary: Primary, call: calls.WriteArtifacts) -> None:
    """Refuses the whole call before any of it is stored. A parent may be an earlier artifact of the same call."""
    parents = {key for draft in call.drafts for key, _ in draft.artifacts}
    posted: dict[bytes, bytes] = {}
    for at, draft in enumerate(call.drafts):
        if primary.state.tenants[call.tenant].gone:
            return
        held = primary.slice(call.tenant)
        heads = held.catalog.heads
        if len(heads) <= SOURCES or not (draft.artifacts or draft.key in parents):
            continue
        with primary.replica.guard(call.tenant):
            inherited = [posted[key] for key, _ in draft.artifacts if key in posted]
            stored = _sources_of(held, {key for key, _ in draft.artifacts if key in heads})
            sources = union(
                chain([encode([heads[key].number for key in draft.records if key in heads])], inherited, stored)
            )
        if len(decode(sources)) > SOURCES:
            raise Refused(400, "too_many_sources", f"artifact {at} would descend from more than {SOURCES} records")
        if draft.key in parents:
            posted[draft.key] = sources
        await asyncio.sleep(0)


def _sources_of(held: Slice, artifacts: Iterable[bytes]) -> Iterator[bytes]:
    """One at a time: there may be thousands, each with megabytes."""
    return (held.shelf.get(key).head.sources for key in artifacts)


def _refusal(held: Slice, draft: calls.ArtifactDraft, abroad: Abroad) -> WriteStatus | None:
    catalog = held.catalog
    found = {abroad.verdict(held, key) for key in draft.records}
    unseen = [Head(key, Kind.RECORD) for key in draft.records] if "unknown_parent" in found else []
    if held.fittings.door.tombstones(held.tenant, unseen):  # erased before it ever came
        found.add("erased")
    below = catalog.descendants(draft.key)
    for key, version in draft.artifacts:
        head = catalog.heads.get(key)
        if key in below:
            found.add("cycle")
        elif head is None or not head.version:
            found.add("unknown_parent")
        elif version != head.version:
            found.add("stale_parent")
        elif catalog.is_dead(head):
            found.add("erased")
        elif head.job:
            found.add("stale_parent")
    ranking: tuple[WriteStatus, ...] = ("erased", "cycle", "unknown_parent", "stale_parent", "unavailable")
    return next((status for status in ranking if status in found), None)


def _publish(primary: Primary, held: Slice, draft: calls.ArtifactDraft, abroad: Abroad) -> calls.Outcome:
    if refusal := _refusal(held, draft, abroad):
        return refusal, None
    catalog = held.catalog
    item = derive(primary, held, draft)
    known = catalog.heads.get(draft.key)
    if known and not catalog.is_dead(known):
        old = held.shelf.get(draft.key)
        if _repeats(held, old, item, draft):
            primary.put(held, [], [old])
            return "stored", None if old.head.job else old.head.version
    primary.put(held, [item])
    return "stored", item.head.version if draft.content else None


def _repeats(held: Slice, old: Item, new: Item, draft: calls.ArtifactDraft) -> bool:
    if draft.content or old.head.job:
        return old.body == new.body and old.head.sources == new.head.sources
    # Asking again for a build changes nothing, unless a parent record has changed since.
    return (
        old.body is not None
        and replace(old.body, chunks=[]) == new.body
        and old.head.sources == new.head.sources
        and all(held.catalog.heads[key].stamp < old.head.stamp for key in draft.records)
    )


def derive(primary: Primary, held: Slice, draft: calls.ArtifactDraft) -> Item:
    """The next version of an artifact whose parents are all alive and current, or its job if it has no content."""
    heads = held.catalog.heads
    sources = records = encode([heads[key].number for key in draft.records])
    artifacts = sorted(set(draft.artifacts))
    if artifacts:
        sources = union(chain([records], _sources_of(held, (key for key, _ in artifacts))))
    detail = encode_detail(ArtifactDetail(draft.recipe, None if records == sources else records, artifacts))
    version = heads[draft.key].version if draft.key in heads else 0
    chunks: list[Chunk] = [draft.content] if draft.content else []
    head = Head(
        draft.key,
        Kind.ARTIFACT,
        primary.last_stamp(held) + 1,
        primary.next_version(held.tenant, version) if chunks else version,
        sources=sources,
        chunks=len(chunks),
        job="" if chunks else draft.recipe,
    )
    return Item(head, Body(draft.id, draft.label, chunks, detail))


def parents_of(held: Slice, item: Item, body: Body) -> tuple[list[bytes], list[tuple[bytes, int]]]:
    """The keys of an artifact's parent records that are alive, and its parent artifacts that are not gone for good."""
    detail, catalog = artifact_detail(body.detail), held.catalog
    numbers = decode(item.head.sources if detail.records is None else detail.records).tolist()
    artifacts = [
        (key, version) for key, version in detail.artifacts if key in catalog.heads and catalog.has_future(key)
    ]
    return catalog.keys_of(numbers), artifacts
