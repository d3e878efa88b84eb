"""How many items are taken in one stride of the event loop. They are weighed by time, since sizes mislead.

A kilobyte of vectors costs a replica two microseconds, one of Chinese five hundred, and one of `meta` keys as much.
"""

from collections.abc import Iterator, Sequence

from efface.base.items import Item

STEP_US = 8000
STEP_BYTES = 256 << 10  # where the effort is not known

# In microseconds, from benchmarks/writes.py and benchmarks/neighbours.py
_AN_ITEM, _A_CHUNK = 10, 3
_A_BYTE = 0.005  # of vectors, of words as the index takes them, and of lineage
_A_LETTER, _A_FOREIGN_LETTER = 0.02, 0.5  # of text that has yet to be parsed
_A_BYTE_OF_DETAIL = 0.25  # phrases, subjects and `meta`, each of which takes Python work


def size_of(item: Item) -> int:
    """About how many bytes the item takes on the wire."""
    size, body = 64 + len(item.head.subjects) + len(item.head.sources), item.body
    if body:
        size += len(body.detail)
        for chunk in body.chunks:
            size += len(chunk.text) + len(chunk.vector or b"")
    if inputs := item.inputs:
        size += len(inputs.codes) + len(inputs.words) + len(inputs.tags)
    return size


def parsing_us(text: str) -> float:
    return len(text) * (_A_LETTER if text.isascii() else _A_FOREIGN_LETTER)


def effort_us(item: Item) -> float:
    """About how long it takes to store the item, and to parse it first if that is still to do."""
    head, body, inputs = item.head, item.body, item.inputs
    size = 8 * (len(head.subjects) + len(head.sources))
    if body is None:
        return _AN_ITEM + _A_BYTE * size
    effort = _AN_ITEM + _A_CHUNK * len(body.chunks) + _A_BYTE_OF_DETAIL * len(body.detail)
    if inputs:
        return effort + _A_BYTE * (size + 8 * len(inputs.codes) + 4 * len(inputs.words) + 2 * len(inputs.tags))
    for chunk in body.chunks:
        effort += parsing_us(chunk.text)
        size += len(chunk.vector or b"")
    return effort + _A_BYTE * size


def cut(efforts: Sequence[float], most: float) -> Iterator[slice]:
    """Parts within the limit, but for those of one thing alone. There is always one."""
    first, total = 0, 0.0
    for at, effort in enumerate(efforts if sum(efforts) > most else ()):
        if total + effort > most and at > first:
            yield slice(first, at)
            first, total = at, 0.0
        total += effort
    yield slice(first, len(efforts))


def steps(items: Sequence[Item]) -> Iterator[slice]:
    return cut(list(map(effort_us, items)), STEP_US)
