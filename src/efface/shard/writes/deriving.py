"""Between an artifact as it is declared and as it is stored.

Its lineage is worked out here: its parent records, and the lineages of its parent artifacts at the versions that were
read. Records of other shards take part through remote records, whose subjects only grow.
"""

import numpy as np
from msgspec.structs import replace

from efface.base.items import ArtifactDetail, Body, Chunk, Head, Item, Kind, artifact_detail, encode_detail
from efface.engine.catalog import Catalog
from efface.engine.lineage.encoding import Numbers, encode
from efface.engine.lineage.sources import Lineage, Ref, pack, parent_numbers, unpack
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.replication.primary import VERSIONS_A_TERM, Primary


def derive(
    primary: Primary, slice_: Slice, draft: calls.ArtifactDraft, as_read: tuple[list[int], Numbers] | None = None
) -> Item:
    """The next version of an artifact whose parents are all alive and current, or its job if it has no content.

    `as_read` has the versions and numbers of the parent records, if the versions may be older than the current ones.
    """
    heads = slice_.catalog.heads
    versions, numbers = as_read or slice_.catalog.living(draft.records)
    artifacts = list(dict.fromkeys(draft.artifacts))
    sources = _sources(primary, slice_, draft.key, numbers, [key for key, _ in artifacts])
    read = sum_of(np.asarray(versions, np.uint64))
    order = _order(draft, numbers, [key for key, _ in artifacts])
    detail = ArtifactDetail(draft.recipe, None, artifacts, read, order)
    version = heads[draft.key].version if draft.key in heads else 0
    chunks: list[Chunk] = [draft.content] if draft.content else []
    head = Head(
        draft.key,
        Kind.ARTIFACT,
        primary.last_seqno(slice_) + 1,
        _next_version(primary, slice_.tenant, version) if chunks else version,
        sources=sources,
        chunks=len(chunks),
        job="" if chunks else draft.recipe,
    )
    return Item(head, Body(draft.id, draft.label, chunks, encode_detail(detail)))


def _next_version(primary: Primary, tenant: bytes, version: int) -> int:
    """Above any that its former home may have given out in an earlier term, and lost."""
    state = primary.state
    latest_term = max(state.shards[shard].term for shard in state.tenants[tenant].shards)
    return primary.next_version(tenant, max(version, latest_term * VERSIONS_A_TERM))


def _sources(primary: Primary, slice_: Slice, key: bytes, records: Numbers, artifacts: list[bytes]) -> bytes:
    """The new lineage, and those of the artifact's earlier ones that are still needed."""
    catalog, graph = slice_.catalog, slice_.catalog.lineage
    cited = b"".join([graph.citable(parent) or _name_lineage(primary, slice_, parent) for parent in artifacts])
    new = Lineage(primary.last_seqno(slice_) + 1, encode(records), cited)

    def is_final(seqno: int) -> bool:
        """A snapshot may have saved the child as it was before."""
        return not primary.state.snapshots.taking and primary.has_committed(slice_.tenant, seqno)

    if not (needed := graph.needed(key, is_final)):
        return pack([new])
    old = unpack(slice_.stored(key).head.sources)
    if (old[0].records, old[0].parents) == (new.records, new.parents) and not catalog.is_dead(catalog.heads[key]):
        new = old[0] if old[0].name else new
    return pack([new, *(each for each in old if each is not new and each.ref(key) in needed)])


def _name_lineage(primary: Primary, slice_: Slice, artifact: bytes) -> Ref:
    """An earlier release listed all of an artifact's ancestors. That list gets a name when it is first cited."""
    item, seqno = slice_.stored(artifact), primary.last_seqno(slice_) + 1
    named = replace(unpack(item.head.sources)[0], name=seqno)
    primary.put(slice_, [Item(replace(item.head, seqno=seqno, sources=pack([named])), item.body)])
    return named.ref(artifact)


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


def parents_of(catalog: Catalog, item: Item, body: Body) -> tuple[list[bytes], list[tuple[bytes, int]]]:
    """The keys of an artifact's parent records that are alive, and its parent artifacts that are not gone for good."""
    draft = draft_of(catalog, item, body)
    return draft.records, draft.artifacts


def draft_of(catalog: Catalog, item: Item, body: Body) -> calls.ArtifactDraft:
    """The artifact as it would be declared with the parents that it has left, and without its content."""
    detail = artifact_detail(body.detail)
    numbers = parent_numbers(item)
    artifacts = [
        (key, version) for key, version in detail.artifacts if key in catalog.heads and catalog.has_future(key)
    ]
    places = np.frombuffer(detail.order, "<u2")
    is_record = places < len(numbers)
    records = catalog.keys_of(numbers[places[is_record]] if detail.order else numbers)
    order: list[bytes] = []
    if not is_record[: len(numbers)].all():
        keys = dict(zip(catalog.living(records)[1].tolist(), records, strict=True))
        stored = [*map(keys.get, numbers.tolist()), *(key for key, _ in detail.artifacts)]
        order = list(filter(None, map(stored.__getitem__, places.tolist())))
    return calls.ArtifactDraft(item.head.key, body.id, body.label, detail.recipe, records, artifacts, None, order)
