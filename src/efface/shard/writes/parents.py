"""Reads a stored artifact's parents back, and declares them anew in the same order."""

from collections.abc import Iterable, Mapping
from itertools import compress

import numpy as np
from msgspec.structs import replace

from efface.base.items import Body, Item, artifact_detail, encode_detail
from efface.engine.catalog import Catalog
from efface.engine.lineage.encoding import Numbers, decode, encode
from efface.engine.lineage.sources import parent_numbers
from efface.shard import calls
from efface.shard.writes.updates import body_of


def parents_of(catalog: Catalog, item: Item, body: Body) -> tuple[list[bytes], list[tuple[bytes, int]]]:
    """Of a living artifact: the keys of the records that it was made from, and its parent artifacts that stay."""
    (draft, numbers), awaited = draft_of(catalog, item, body), set(awaited_by(item))
    is_read = (number not in awaited for number in numbers.tolist())
    return list(compress(draft.records, is_read)) if awaited else draft.records, draft.artifacts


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
    draft.subjects, draft.kept_keys = detail.subjects, detail.kept_keys
    return draft, living


def renumbered(artifact: Item, numbers: Mapping[int, int]) -> Item:
    """With these of its parent records under other numbers."""
    parents = (numbers.get(each, each) if isinstance(each, int) else each for each in _declared(artifact))
    return _declaring(artifact, parents, [numbers.get(each, each) for each in awaited_by(artifact)])


def with_awaited(built: Item, old: Item, awaited: set[int]) -> Item:
    """The build of `old` has left these records out. They keep their places among its parents."""
    if not awaited:
        return built
    kept = {*_declared(built), *awaited}
    return _declaring(built, filter(kept.__contains__, _declared(old)), list(awaited))


def awaited_by(artifact: Item) -> list[int]:
    numbers: list[int] = decode(artifact_detail(body_of(artifact).detail).awaited).tolist()
    return numbers


def _declared(artifact: Item) -> list[int | bytes]:
    """In their order: the numbers of its parent records, and the keys of its parent artifacts."""
    detail = artifact_detail(body_of(artifact).detail)
    stored = [*parent_numbers(artifact).tolist(), *(key for key, _ in detail.artifacts)]
    return [stored[place] for place in np.frombuffer(detail.order, "<u2").tolist()] or stored


def _declaring(artifact: Item, parents: Iterable[int | bytes], awaited: list[int]) -> Item:
    """`parents` are as from `_declared`, and have all of its parent artifacts."""
    body, declared = body_of(artifact), dict.fromkeys(parents)
    detail, records = artifact_detail(body.detail), sorted(each for each in declared if isinstance(each, int))
    places = {each: at for at, each in enumerate([*records, *(key for key, _ in detail.artifacts)])}
    order = np.array([places[each] for each in declared], "<u2").tobytes()
    detail = replace(detail, records=encode(records), order=order, awaited=encode(awaited))
    return Item(artifact.head, replace(body, detail=encode_detail(detail)))
