"""A caller's reference is kept for ever in plain text, so it must not give away whom it erases."""

import re
from itertools import accumulate

from efface.base.mentions import decoded
from efface.base.near import forms_of
from efface.base.text import caseless

_PIECE = re.compile(r"[^\W\d_]+|\d+")
_WORD = re.compile(r"[^\W_]+")
_LEADING_ZEROS = re.compile(r"(?<!\d)0+(?=\d)")
_SPELLED_SIGN = re.compile(r"\b(?:at|dot)\b")
_SHORT, _LONG = 3, 8  # letters and digits


class ReferenceText:
    """Finds ids in a reference, whatever their case, punctuation and escapes, and in each of their near forms.

    A long id counts anywhere, and a shorter one between the edges of words or numbers. One of one or two characters
    counts only between spaces, or no list of numbered customers could be filed as `BATCH-3`.
    """

    def __init__(self, reference: str) -> None:
        written = decoded(reference)
        text, words = caseless(written), _WORD.findall(written)
        self._words = {_joined(word) or word for word in f"{text} {_LEADING_ZEROS.sub('', text)}".split()}
        others = " ".join(form for word in words for form in forms_of(word).whole)
        texts = {caseless(reference), text, others, _LEADING_ZEROS.sub("", text), _SPELLED_SIGN.sub(" ", text)}
        self._readings = [
            ("".join(pieces), {0, *accumulate(map(len, pieces))}) for pieces in map(_PIECE.findall, texts)
        ]

    def holds(self, id_: str) -> bool:
        whole, shorter, _ = forms_of(id_)
        return any(self._holds(_joined(form) or form) for form in {caseless(id_).strip(), *whole, *shorter})

    def _holds(self, sought: str) -> bool:
        if len(sought) < _SHORT:
            return sought in self._words
        return any(
            len(sought) >= _LONG or any(text.startswith(sought, at) and at + len(sought) in edges for at in edges)
            for text, edges in self._readings
            if sought in text
        )


def _joined(text: str) -> str:
    return text if text.isalnum() else "".join(_PIECE.findall(text))
