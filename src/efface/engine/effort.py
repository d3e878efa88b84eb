"""About how many microseconds a replica needs to parse an item. Sizes mislead: a kilobyte of vectors takes two, and one
of Chinese or of `meta` keys hundreds. An estimate, unlike a clock, lets the simulation repeat itself.
"""

from efface.base.items import Item, Kind
from efface.base.mentions import count_marks

STEP_US = 19_200
HEAVY_US = 500_000  # a write ends after this much, so that no other's commit waits behind more
_AN_ADDRESS_US = 10
_FOREIGN_BYTES_A_US = 3


def words_us(text: str) -> int:
    return 0 if text.isascii() else len(text.encode()) // _FOREIGN_BYTES_A_US


def parsing_us(item: Item) -> int:
    if (body := item.body) is None:
        return 0
    words = sum([words_us(chunk.text) for chunk in body.chunks])
    if item.head.kind is not Kind.RECORD:
        return words
    return words + len(body.detail) + _AN_ADDRESS_US * sum([count_marks(chunk.text) for chunk in body.chunks])
