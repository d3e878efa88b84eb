"""The words of a text, as they are indexed. Writers and readers both come here."""

import re
import unicodedata

from efface.base.text import UNSPACED, caseless

_UNSPACED = re.compile(UNSPACED + "+")
_UNSEEN_SEPARATORS = re.compile("[\x00-\x1f\x7f-\x9f\u200b]")  # soft hyphens and joiners lie inside words


class _Separators(dict[int, int]):
    """A table for `str.translate` that keeps letters, marks and numbers, and is filled in as characters are met."""

    def __missing__(self, code: int) -> int:
        category = unicodedata.category(chr(code))
        self[code] = code if category[0] in "LMN" or code == ord("_") else ord(" ")
        return self[code]


_SEPARATORS = _Separators()


def words(text: str) -> bytes:
    """Text in which every word is delimited by ASCII. The kernel does the rest, so ASCII text needs nothing here."""
    if not text.isascii():
        folded = caseless(_UNSEEN_SEPARATORS.sub(" ", text)).translate(_SEPARATORS)
        text = _UNSPACED.sub(_singles_and_pairs, folded)
    return text.encode()


def _singles_and_pairs(match: re.Match[str]) -> str:
    run = match[0]
    return " ".join(["", *run, *map(str.__add__, run, run[1:]), ""])
