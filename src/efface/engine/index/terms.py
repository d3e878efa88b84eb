"""The words of a text, as they are indexed. Writers and readers both come here."""

import re
import unicodedata
from collections.abc import Callable, Mapping

from efface.base.escapes import has_escapes, may_have_escapes, rendered, unescaped
from efface.base.languages import sought_stems, stems_of
from efface.base.text import UNSPACED, caseless

_UNSPACED = re.compile(UNSPACED + "+")


class _Separators(dict[int, int]):
    """A table for `str.translate` that keeps letters, marks and numbers, and is filled in as characters are met."""

    def __missing__(self, code: int) -> int:
        category = unicodedata.category(chr(code))
        self[code] = code if category[0] in "LMN" or code == ord("_") else ord(" ")
        return self[code]


class _Signs(dict[int, str]):
    """A table that keeps the words beside a sign apart, where folding would drop it or make letters or a mark of it."""

    def __missing__(self, code: int) -> str:
        sign = chr(code)
        category, folded = unicodedata.category(sign), unicodedata.normalize("NFKC", sign)
        if category == "Cc" or (category[0] in "PS" and len(folded) > 1):
            sign = f" {sign} " if any(map(str.isalnum, folded)) else " "
        self[code] = sign
        return sign


_SEPARATORS, _SIGNS = _Separators(), _Signs()
_FOLD = bytes(byte if byte >= 128 or chr(byte).isalnum() or byte == ord("_") else 0 for byte in range(256)).lower()
_BEFORE_ANOTHER_STEM = "\0\1"  # the end of a term, and ANOTHER_STEM of native/api.h
END_OF_CHUNK = 0xFF
END = bytes(8)  # the kernel reads eight bytes at a time


Parsed = Mapping[tuple[str, str], bytes]  # what `words_of` gave for some texts and languages


def query_words(text: str, language: str = "") -> bytes:
    """Words in lower case, or their stems, each followed by a zero. A word's further stems are marked as such."""
    words = _split(rendered(text) if may_have_escapes(text) else text).translate(_FOLD)
    return _stemmed(words, language, _sought) + END


def _sought(words: list[str], language: str) -> list[str]:
    return list(map(_BEFORE_ANOTHER_STEM.join, sought_stems(words, language)))


def chunk_words(texts: list[str], parsed: Parsed | None = None, language: str = "") -> bytes:
    """The same, with the byte 0xFF after each text and no END."""
    if not language and all(map(str.isascii, texts)) and not may_have_escapes(joined := "\0\xff".join([*texts, ""])):
        return joined.encode("latin-1").translate(_FOLD)
    return b"\0\xff".join(
        [*[(parsed and parsed.get((text, language))) or words_of(text, language) for text in texts], b""]
    )


def words_of(text: str, language: str) -> bytes:
    return _stemmed(delimited(text).translate(_FOLD), language, stems_of)


def _stemmed(words: bytes, language: str, stem: Callable[[list[str], str], list[str]]) -> bytes:
    return "\0".join(stem([*filter(None, words.decode().split("\0"))], language)).encode() if language else words


def delimited(text: str) -> bytes:
    """Text in which every word is delimited by ASCII.

    `C:\\new` is a path or has a line break, and nothing tells which, so the words of both readings are given.
    """
    if not has_escapes(text):
        return _split(text)
    words = _split(text := rendered(text)).translate(_FOLD)
    if (other := unescaped(text)) == text:
        return words
    known = set(words.split(b"\0"))
    return b"\0".join([words, *(word for word in _split(other).translate(_FOLD).split(b"\0") if word not in known)])


def phrase_test(phrase: str) -> Callable[[str], bool]:
    """Tells whether a text has the phrase's whole words in a row, in either of its readings."""
    if (sought := _in_a_row(rendered(phrase))).isspace():  # as with `"match": "all"`, no word narrows nothing
        return lambda _: True

    def holds_it(text: str) -> bool:
        if not has_escapes(text):
            return sought in _in_a_row(text)
        return sought in _in_a_row(text := rendered(text)) or sought in _in_a_row(unescaped(text))

    return holds_it


def _in_a_row(text: str) -> bytes:
    return b" %b " % b" ".join(_split(text, _singles).translate(_FOLD).replace(b"\0", b" ").split())


def _singles(match: re.Match[str]) -> str:
    return " ".join(["", *match[0], ""])


def _singles_and_pairs(match: re.Match[str]) -> str:
    run = match[0]
    return " ".join(["", *run, *map(str.__add__, run, run[1:]), ""])


def _split(text: str, spaced: Callable[[re.Match[str]], str] = _singles_and_pairs) -> bytes:
    if not text.isascii():
        text = _UNSPACED.sub(spaced, caseless(text.translate(_SIGNS)).translate(_SEPARATORS))
    return text.encode()
