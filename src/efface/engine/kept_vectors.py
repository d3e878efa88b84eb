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
    by_text, places, textless = {chunk.text: at for at, chunk in enumerate(before)}, {}, []
    for at, chunk in enumerate(after):
        if not chunk.text and _vectors_of(chunk):
            textless.append(at)
        elif chunk.text in by_text:
            places[at] = at if at < len(before) and before[at].text == chunk.text else by_text[chunk.text]
    return _with_textless(before, after, places, textless) if textless else places


def _with_textless(
    before: list[Chunk], after: list[Chunk], places: dict[int, int], textless: list[int]
) -> dict[int, int]:
    by_vector = {vector: at for at, chunk in enumerate(before) for vector in _vectors_of(chunk)}
    for at in textless:
        vectors = _vectors_of(after[at])
        if at < len(before) and not set(_vectors_of(before[at])).isdisjoint(vectors):
            places[at] = at
        elif found := [by_vector[vector] for vector in vectors if vector in by_vector]:
            places[at] = found[0]
    stored = [at for at, chunk in enumerate(before) if not chunk.text]
    if len(stored) == len(textless):  # or else a chunk has come or gone, and the order tells nothing
        in_order = dict(zip(textless, stored, strict=True))
        # The other model's write of this very change may have come first, and been paired by the order.
        if moved := [at for at, earlier in in_order.items() if places.get(at, earlier) != earlier]:
            for at in moved:
                del places[at]
        else:
            places |= {at: earlier for at, earlier in in_order.items() if stands_for(before[earlier], after[at])}
    return dict(sorted(places.items()))


def _vectors_of(chunk: Chunk) -> list[tuple[int, bytes]]:
    """What a chunk with no text is known by: each vector, with whether it is the next model's."""
    vectors = () if chunk.text else (chunk.vector, next_vector(chunk))
    return [(is_next, vector) for is_next, vector in enumerate(vectors) if vector]
