"""The second vectors that a tenant's chunks get while its model changes with `keep_serving`.

Each lies in its chunk, so whatever stores, copies or purges an item takes both. What an item lacks follows from its
chunks alone, and is stored nowhere. journal/keep-serving.md has the reasons.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from efface.base.items import EMBED, SET_ASIDE, Chunk, Item, Kind, record_detail
from efface.base.job_states import job_of
from efface.engine.table import Table
from efface.engine.waiting import Waiting


def _wanted(item: Item) -> dict[int, Chunk]:
    """By their places, the chunks that have or await a vector of the present model."""
    if not (item.body and (chunks := item.body.chunks)):
        return {}
    if item.head.kind is Kind.ARTIFACT:
        return {0: chunks[0]} if chunks[0].vector or item.head.job == EMBED or job_of(item).owes_vector else {}
    aside = set(record_detail(item.body.detail).set_aside if item.head.job else ())
    return {at: chunk for at, chunk in enumerate(chunks) if chunk.vector or at not in aside}


def places_to_embed(item: Item) -> list[int]:
    return [at for at, chunk in _wanted(item).items() if chunk.text and not chunk.next]


def places_aside(item: Item) -> tuple[int, ...]:
    """Those that no worker could embed, and those with no text, which only their writer can give a vector."""
    return tuple(at for at, one in _wanted(item).items() if not (one.next.vector if one.next else one.text))


def with_vectors(item: Item, version: int, vectors: Mapping[int, bytes | None]) -> Item:
    """By the places of its chunks. An empty one sets its chunk aside, and None queues it again."""
    assert item.body
    chunks = [one.with_next(version, vectors[at]) if at in vectors else one for at, one in enumerate(item.body.chunks)]
    return Item(item.head, replace(item.body, chunks=chunks))


def next_vector(chunk: Chunk) -> bytes | None:
    return None if isinstance(chunk.model, int) else chunk.model.vector or None


def has_only_next_vector(item: Item) -> bool:
    """Whether it waits for the present model's vector of a chunk that has the next model's.

    Text that is set aside waits for nobody. A chunk with no text waits for its writer.
    """
    awaited = [chunk for chunk in item.body.chunks if not chunk.text] if item.body else []
    if item.head.job and not item.head.job.startswith(SET_ASIDE):
        awaited += _wanted(item).values()
    return any(not chunk.vector and next_vector(chunk) for chunk in awaited)


class NextWork:
    """Of one slice's living items: each that is counted is waiting, set aside or done."""

    def __init__(self, heads: Table) -> None:
        self.waiting, self.done = Waiting(heads), Waiting(heads)
        self.set_aside: dict[bytes, str] = {}  # as in the catalog
        self.ahead = Waiting(heads)  # those that have only the next model's vector of a chunk

    def add(self, item: Item) -> bool:
        """Returns whether it waits."""
        head = replace(item.head, job=EMBED)
        if has_only_next_vector(item):
            self.ahead.add(head)
        if not _wanted(item):
            return False
        is_due = bool(places_to_embed(item))
        if is_due:
            self.waiting.add(head)
        elif places_aside(item):
            self.set_aside[head.key] = EMBED
        else:
            self.done.add(head)
        return is_due

    def discard(self, key: bytes) -> None:
        """While the table still has the head that it was added with."""
        self.waiting.discard(key)
        self.done.discard(key)
        self.ahead.discard(key)
        self.set_aside.pop(key, None)

    def left_among(self, keys: Sequence[bytes]) -> list[bytes]:
        return [*self.waiting.among(keys), *filter(self.set_aside.__contains__, keys)]
