"""A lost record gets another number when it is written again. The artifacts that come back must name it by that."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from graphlib import TopologicalSorter

from msgspec.structs import replace

from efface.base.items import Item
from efface.engine.lineage.encoding import decode, encode
from efface.engine.lineage.sources import Lineage, Ref, by_ref, key_of, lineage_of, pack, retaining, unpack
from efface.shard.writes.parents import renumbered


def numbers_in(artifacts: Iterable[Item]) -> set[int]:
    lineages = (lineage for artifact in artifacts for lineage in unpack(artifact.head.sources))
    return {number for lineage in lineages for number in decode(lineage.records).tolist()}


def renumber(artifacts: Sequence[Item], numbers: Mapping[int, int]) -> Iterator[Item]:
    """Those of a slice's artifacts that change. A citation is a hash, so all of their descendants do too."""
    lineages = {ref: its for one in artifacts for ref, its in by_ref(one.head.key, one.head.sources).items()}
    changed: dict[Ref, Lineage] = {}
    for ref in TopologicalSorter({ref: its.cited() for ref, its in lineages.items()}).static_order():
        if old := lineages.get(ref):
            records = encode([numbers.get(number, number) for number in decode(old.records).tolist()])
            cited = (changed[each].ref(key_of(each)) if each in changed else each for each in old.cited())
            if (new := lineage_of(records, dict(zip(cited, old.read_at, strict=True)))) != old:
                changed[ref] = new
    for artifact in artifacts:
        if not changed.keys().isdisjoint(own := by_ref(artifact.head.key, artifact.head.sources)):
            current, *retained = (changed.get(ref, its) for ref, its in own.items())
            sources = retaining(pack(current), pack(current, retained))  # two may have become the same
            yield Item(replace(artifact.head, sources=sources), artifact.body and renumbered(artifact, numbers).body)
