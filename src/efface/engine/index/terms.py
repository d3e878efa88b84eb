"""What gets indexed: the words of a text, and the tags that filters match. Writers and readers both come here."""

import hashlib
import re
import unicodedata
from collections.abc import Mapping
from typing import Any

import msgspec

from efface.base.digests import DIGEST_BYTES

# Scripts written without spaces (Thai, Lao, Myanmar, Khmer, kana, Han), and Hangul, whose words carry their particles.
_UNSPACED = re.compile(
    "[\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3005\u3040-\u30ff\u3400-\u9fff\uac00-\ud7af\U00020000-\U000323af]+"
)
_encode_sorted = msgspec.json.Encoder(order="sorted").encode


class _Separators(dict[int, int | None]):
    """A table for `str.translate` that keeps letters, marks and numbers, and is filled in as characters are met."""

    def __missing__(self, code: int) -> int | None:
        category = unicodedata.category(chr(code))
        if category == "Cf" and code != ord("\N{ZERO WIDTH SPACE}"):
            self[code] = None  # soft hyphens and joiners lie inside words
        else:
            self[code] = code if category[0] in "LMN" or code == ord("_") else ord(" ")
        return self[code]


_SEPARATORS = _Separators()


def words(text: str) -> bytes:
    """Text in which every word is delimited by ASCII. The kernel does the rest, so ASCII text needs nothing here."""
    if not text.isascii():
        folded = unicodedata.normalize("NFKC", text).casefold().translate(_SEPARATORS)
        text = _UNSPACED.sub(_singles_and_pairs, folded)
    return text.encode()


def _singles_and_pairs(match: re.Match[str]) -> str:
    run = match[0]
    return " ".join(["", *run, *map(str.__add__, run, run[1:]), ""])


def label_tag(label: str) -> bytes:
    return _tag(b"label", label)


def meta_tags(meta: Mapping[str, Any]) -> bytes:
    return b"".join([_tag(b"meta", (name, _whole_numbers(value))) for name, value in meta.items()])


def _tag(family: bytes, value: object) -> bytes:
    return hashlib.blake2b(_encode_sorted(value), digest_size=DIGEST_BYTES, person=family).digest()


def _whole_numbers(value: object) -> object:
    """JSON has one kind of number, so 1.0 must match 1."""
    if isinstance(value, float) and value.is_integer():
        return int(value)
    if isinstance(value, dict):
        return {name: _whole_numbers(inner) for name, inner in value.items()}
    if isinstance(value, list):
        return [_whole_numbers(inner) for inner in value]
    return value
