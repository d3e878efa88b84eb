"""About how many microseconds a replica needs to parse an item. Sizes mislead: a kilobyte of vectors takes two, and one
of Chinese or of `meta` keys hundreds. An estimate, unlike a clock, lets the simulation repeat itself.
"""

from efface.base.escapes import may_have_escapes
from efface.base.items import Item, Kind
from efface.base.mail import base64_bodies, is_quoted_mail, says_base64
from efface.base.mentions import count_at_signs
from efface.base.phones import count_numbers
from efface.engine.storage.index_frames import IndexFrame

STEP_US = 19_200
HEAVY_US = 500_000  # a write ends after this much, so that no other's commit waits behind more
_AN_ADDRESS_US, _A_LINK_US = 10, 400  # an address in a link has up to 81 readings
_A_NUMBER_US = 20
_FEW_ADDRESSES = 16  # in a chunk; more may be a list of links
_FOREIGN_BYTES_A_US = 3
_WORD_BYTES_A_US, _TAG_BYTES_A_US = 20, 16
_MAIL_CHARS_A_US = _ESCAPED_CHARS_A_US = 8
_STEMMED_CHARS_A_US = 1


def words_us(text: str) -> int:
    splitting = 0 if text.isascii() else len(text.encode()) // _FOREIGN_BYTES_A_US
    if not may_have_escapes(text):
        return splitting
    escapes = sum(map(text.count, "\\&%=[")) + text.count("_x0")
    return splitting + (splitting or len(text) // _ESCAPED_CHARS_A_US) + escapes


def stemming_us(text: str) -> int:
    return len(text) // _STEMMED_CHARS_A_US


def parsing_us(item: Item, frame: IndexFrame | None = None) -> int:
    """Given its `frame`, only what has been found is left to be entered."""
    if frame:
        return (
            (len(frame.words) + len(frame.values)) // _WORD_BYTES_A_US
            + len(frame.tags) // _TAG_BYTES_A_US
            + len(frame.detail)
        )
    if (body := item.body) is None:
        return 0
    effort = len(body.detail) if item.head.kind is Kind.RECORD else 0
    if not body.chunks:
        return effort
    texts = [chunk.text for chunk in body.chunks]
    whole = " | ".join(texts)
    effort += _A_NUMBER_US * count_numbers(whole)
    if whole.isascii() and not ("@" in whole or may_have_escapes(whole) or says_base64(whole)):
        return effort
    effort += sum(map(words_us, texts))
    at_signs = list(map(count_at_signs, [*texts, *base64_bodies(texts)]))
    if len(at_signs) > len(texts) or any(map(is_quoted_mail, texts)):
        effort += sum(map(len, texts)) // _MAIL_CHARS_A_US
    return effort + sum([n * (_AN_ADDRESS_US if n <= _FEW_ADDRESSES else _A_LINK_US) for n in at_signs])
