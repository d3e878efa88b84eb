"""Works out the `sources` of an artifact's next version: its new lineage, and the earlier ones that are still cited."""

from collections.abc import Iterable

from msgspec.structs import replace

from efface.base.items import Head
from efface.engine.lineage.encoding import decode, encode
from efface.engine.lineage.sources import Lineage, Ref, by_ref, lineage_of, pack, unpack
from efface.engine.slice import Slice
from efface.shard.replication.primary import Primary

FULL_BYTES = 2 << 20


def next_sources(
    primary: Primary, slice_: Slice, artifact: bytes, records: bytes = b"", parents: Iterable[bytes] = ()
) -> bytes:
    """From these encoded records and the current lineages of these artifacts. With neither, it is for a stub.

    Each cited version makes its artifact larger. So a child takes a copy of the lineage of a parent that is full.
    """
    catalog, graph = slice_.catalog, slice_.catalog.lineage
    read_at: dict[Ref, int] = {}
    retained, copied_bytes = _still_cited(primary, slice_, artifact), 0
    for parent in parents:
        if ref := graph.current(parent):
            if graph.retains_any(parent) and catalog.sources_bytes(parent) > FULL_BYTES > copied_bytes:
                copy = unpack(slice_.stored(parent).head.sources)[0]
                retained[copy.ref(artifact)], read_at[copy.ref(artifact)] = copy, 0
                copied_bytes += len(pack(copy))
            else:
                read_at[ref] = catalog.heads[parent].seqno
    current = lineage_of(records, read_at)
    if retained:
        retained.pop(current.ref(artifact), None)
    return pack(current, list(retained.values()))


def with_records(primary: Primary, slice_: Slice, artifact: Head, numbers: Iterable[int]) -> bytes:
    """The sources of a stored artifact, whose lineage now lists these records too."""
    old = unpack(artifact.sources)[0]
    new = replace(old, records=encode([*decode(old.records).tolist(), *numbers]))
    return artifact.sources if new == old else pack(new, list(_still_cited(primary, slice_, artifact.key).values()))


def _still_cited(primary: Primary, slice_: Slice, artifact: bytes) -> dict[Ref, Lineage]:
    def is_final(seqno: int) -> bool:
        """A snapshot that is being taken may have saved the child as it was before."""
        return not primary.state.snapshots.taking and primary.has_committed(slice_.tenant, seqno)

    if not (needed := slice_.catalog.lineage.needed(artifact, is_final)):
        return {}
    return {ref: its for ref, its in by_ref(artifact, slice_.stored(artifact).head.sources).items() if ref in needed}
