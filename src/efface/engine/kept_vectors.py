"""Which stored vectors a write keeps.

A chunk keeps the vectors that its write lacks, if it stands for the same as a stored chunk. Equal text shows that. Of
chunks with no text only the vectors can show it, and where they are of two models, only the chunks' order is left.
"""

from efface.base.items import Chunk
from efface.engine.next_vectors import next_vector


def with_kept_vectors(before: list[Chunk], after: list[Chunk]) -> tuple[list[Chunk], dict[int, int]]:
    """The new chunks; and for each that lacked the present model's vector and was there before, where that was."""
    if not before:
        return after, {}
    has_two_models = any(not isinstance(chunk.model, int) for chunk in before + after)
    if not has_two_models and all(chunk.vector for chunk in after):
        return after, {}
    places = _earlier_places(before, after)
    chunks = [with_vectors_of(before[places[at]], chunk) if at in places else chunk for at, chunk in enumerate(after)]
    return chunks, {at: earlier for at, earlier in places.items() if after[at].vector is None}


def with_vectors_of(before: Chunk, after: Chunk) -> Chunk:
    """Of two chunks that stand for the same."""
    chunk, second = before if after.vector is None else after, after.next or before.next
    return chunk.with_next(second.version, second.vector) if second and second != chunk.next else chunk


def stands_for(before: Chunk, after: Chunk) -> bool:
    return before.text == after.text and (bool(after.text) or only_adds_vectors(before, after))


def only_adds_vectors(before: Chunk, after: Chunk) -> bool:
    """Whether it has the same text, and replaces no vector."""
    pairs = (before.vector, after.vector), (next_vector(before), next_vector(after))
    return before.text == after.text and all(not old or not new or old == new for old, new in pairs)


def _earlier_places(before: list[Chunk], after: list[Chunk]) -> dict[int, int]:
    by_mark = {mark: at for at, chunk in enumerate(before) for mark in (chunk.text, *_marks(chunk))}
    places = {}
    for at, chunk in enumerate(after):
        marks = _marks(chunk) or [chunk.text]
        if at < len(before) and not {before[at].text, *_marks(before[at])}.isdisjoint(marks):
            places[at] = at
        elif found := [by_mark[mark] for mark in marks if mark in by_mark]:
            places[at] = found[0]
    taken = set(places.values())
    old = [at for at, chunk in enumerate(before) if not chunk.text and at not in taken]
    new = [at for at, chunk in enumerate(after) if not chunk.text and at not in places]
    if len(old) <= len(new):  # or else a chunk was removed, and nothing tells which
        places |= {at: earlier for at, earlier in zip(new, old, strict=False) if stands_for(before[earlier], after[at])}
    return dict(sorted(places.items()))


def _marks(chunk: Chunk) -> list[str | tuple[int, bytes]]:
    """What a chunk with no text is known by: each vector, with whether it is the next model's."""
    vectors = () if chunk.text else (chunk.vector, next_vector(chunk))
    return [(is_next, vector) for is_next, vector in enumerate(vectors) if vector]
