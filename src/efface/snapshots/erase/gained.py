"""Finds the rows that were saved before an artifact gained a subject who is now erased (base/gains.py)."""

from collections.abc import Mapping, Sequence
from functools import partial

import numpy as np

from efface.base.gains import gain_key
from efface.engine.lineage.edges import Edges, with_descendants
from efface.engine.lineage.sources import Ref
from efface.snapshots.format import content
from efface.snapshots.format.content import ContentFile, Index
from efface.snapshots.sites import Site


async def rows_before_gains(
    site: Site, artifacts: Sequence[tuple[ContentFile, Index]], gains: Mapping[bytes, int]
) -> dict[str, list[int]]:
    """By file, those that can be read: the artifact's own, and the content of its descendants, whose outlines stay."""
    if not (gains and artifacts):
        return {}
    found = dict[str, list[int]]()
    for file, bounds in await site.offload(partial(_bounds, artifacts, gains)):
        if bounds:
            heads = await content.read_heads(site.content, file)
            found[file.name] = [row for row, below in bounds.items() if heads[row].seqno < below]
    return found


def _bounds(
    artifacts: Sequence[tuple[ContentFile, Index]], gains: Mapping[bytes, int]
) -> list[tuple[ContentFile, dict[int, int]]]:
    """For each such row, the seqno below which it is erased."""
    prefixes, own = np.sort(content.prefixes(b"".join(gains))), list[dict[int, int]]()
    for _, index in artifacts:
        rows = np.flatnonzero(content.among(content.prefixes(index.keys), prefixes))
        keys = zip(rows.tolist(), content.digests(index.keys, rows), strict=True)
        own.append({row: gains[gain_key(key)] for row, key in keys})
    by_lineage = _inherited([index for _, index in artifacts], gains) if any(own) else {}
    found = []
    for (file, index), bounds in zip(artifacts, own, strict=True):
        held, (starts, ends) = file.tree.held(), index.frames()
        made_from = index.made_from(held) if by_lineage else {}
        bounds |= {row: by_lineage[ref] for row, ref in made_from.items() if ref in by_lineage}
        found.append((file, {row: below for row, below in bounds.items() if held[row] and starts[row] < ends[row]}))
    return found


def _inherited(indexes: list[Index], gains: Mapping[bytes, int]) -> dict[Ref, int]:
    """Each lineage that is or descends from one of those artifacts', with the highest of their seqnos."""
    lineages = {ref: its for index in indexes for ref, its in index.lineages().items()}
    citations, found = Edges[Ref](), dict[Ref, int]()
    for ref, lineage in lineages.items():
        if lineage.citations:
            citations.link(ref, lineage.cited())
    for below, ref in sorted(((gains[key], ref) for ref in lineages if (key := gain_key(ref)) in gains), reverse=True):
        if ref not in found:
            found |= dict.fromkeys(with_descendants(citations, {ref}).difference(found), below)
    return found
