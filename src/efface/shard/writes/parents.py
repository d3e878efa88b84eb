"""Reads a stored artifact's parents back."""

import numpy as np

from efface.base.items import Body, Item, artifact_detail
from efface.engine.catalog import Catalog
from efface.engine.lineage.encoding import Numbers
from efface.engine.lineage.sources import parent_numbers
from efface.shard import calls


def parents_of(catalog: Catalog, item: Item, body: Body) -> tuple[list[bytes], list[tuple[bytes, int]]]:
    """The keys of its parent records that no erasure has reached, and its parent artifacts that are not gone."""
    draft, _ = draft_of(catalog, item, body)
    return draft.records, draft.artifacts


def draft_of(catalog: Catalog, item: Item, body: Body) -> tuple[calls.ArtifactDraft, Numbers]:
    """The artifact as it would be declared with the parents that it has left, and without its content.

    The numbers are those of its records.
    """
    detail = artifact_detail(body.detail)
    numbers = parent_numbers(item)
    artifacts = [
        (key, version) for key, version in detail.artifacts if key in catalog.heads and catalog.has_future(key)
    ]
    places = np.frombuffer(detail.order, "<u2")
    is_record = places < len(numbers)
    declared = numbers[places[is_record]] if detail.order else numbers
    rows = catalog.heads.rows_numbered(declared)
    is_living = (rows != 0) & ~catalog.heads.dead_at(rows)
    records, living = catalog.heads.keys_at(rows[is_living]), declared[is_living]
    order: list[bytes] = []
    if not is_record[: len(numbers)].all():
        keys = dict(zip(living.tolist(), records, strict=True))
        stored = [*map(keys.get, numbers.tolist()), *(key for key, _ in detail.artifacts)]
        order = list(filter(None, map(stored.__getitem__, places.tolist())))
    meta = b"" if catalog.is_dead(item.head) else detail.meta  # a build may come before the purge
    draft = calls.ArtifactDraft(
        item.head.key, body.id, body.label, detail.recipe, records, artifacts, None, order, meta=meta
    )
    return draft, living
