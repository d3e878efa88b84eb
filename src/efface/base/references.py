"""A caller's reference is kept for ever in plain text, so it must not give away whom it erases."""

import re
from itertools import accumulate

from efface.base.mentions import decoded
from efface.base.near import forms_of
from efface.base.phones import LEAST_DIGITS
from efface.base.text import caseless

_PIECE = re.compile(r"[^\W\d_]+|\d+")
_WORD = re.compile(r"[^\W_]+")
_LEADING_ZEROS = re.compile(r"(?<!\d)0+(?=\d)")
_SPELLED_SIGN = re.compile(r"\b(?:at|dot)\b")
_SERIES = re.compile(r"\d+(?:[-/.:_+t]\d+)*")  # as in a date, a time or `CASE-2027-0001`
_SHORT, _LONG = 3, 8  # letters and digits
_YEAR, _YEAR_DIGITS = re.compile(r"(?:19|20)\d\d"), 4
_PERSONS_NUMBERS = re.compile(
    r"(?<![^\W\d_])(?:account|client|cust|customer|member|person|subject|user)s?(?:[\W_]*(?:id|no|number)s?)?"
    r"((?:[\W_]*\d++)(?:(?:[\s,;&]|and)++\d++)*)"
)
_LEAST_ODDS = 100  # against one of the targets being in the reference by chance


class ReferenceText:
    """Finds ids in a reference, whatever their case, punctuation and escapes, and in each of their near forms.

    A long id counts anywhere, and a shorter one between the edges of words or numbers. One of one or two characters
    counts only between spaces, or no list of numbered customers could be filed as `BATCH-3`.

    A case number is often some customer's number by chance. So a short number counts only where chance is unlikely,
    given its digits and how many targets there are, or where the reference itself calls it a person's.
    """

    def __init__(self, reference: str, targets: int = 1) -> None:
        self._targets = targets
        written = decoded(reference)
        text, words = caseless(written), _WORD.findall(written)
        self._words = {_joined(word) or word for word in f"{text} {_LEADING_ZEROS.sub('', text)}".split()}
        others = " ".join(form for word in words for form in forms_of(word).whole)
        texts = {caseless(reference), text, _LEADING_ZEROS.sub("", text), _SPELLED_SIGN.sub(" ", text)}
        self._readings = [
            ("".join(pieces), {0, *accumulate(map(len, pieces))}) for pieces in map(_PIECE.findall, {*texts, others})
        ]
        self._series = {_dashed(series) for each in texts for series in _SERIES.findall(each.replace(",", ""))}
        labelled = _PIECE.findall(" ".join(_PERSONS_NUMBERS.findall(text)))
        self._labelled = {number.lstrip("0") for number in labelled if not _YEAR.fullmatch(number)}

    def holds(self, id_: str) -> bool:
        whole, shorter, _ = forms_of(id_)
        return any(map(self._holds, {caseless(id_).strip(), *whole, *shorter}))

    def _holds(self, form: str) -> bool:
        sought = _joined(form) or form
        if sought.isdecimal() and len(sought) < LEAST_DIGITS:
            return self._holds_short_number(form, sought)
        if len(sought) < _SHORT:
            return sought in self._words
        return any(
            len(sought) >= _LONG or any(text.startswith(sought, at) and at + len(sought) in edges for at in edges)
            for text, edges in self._readings
            if sought in text
        )

    def _holds_short_number(self, form: str, digits: str) -> bool:
        significant = digits.lstrip("0")
        if len(significant) >= _SHORT and significant in self._labelled:
            return True
        if self._targets * _LEAST_ODDS > 10 ** max(len(significant), _SHORT):
            return False
        if len(digits) < _SHORT:
            return digits in self._words
        is_usual_part = form != digits or len(significant) < _SHORT or _YEAR.fullmatch(digits)
        if is_usual_part and len(digits) <= _YEAR_DIGITS:  # of a date, a time or an early case
            return _dashed(form) in self._series
        return any(_dashed(form) in series for series in self._series)


def _dashed(series: str) -> str:
    return "-".join(["", *filter(str.isdecimal, _PIECE.findall(series)), ""])


def _joined(text: str) -> str:
    return text if text.isalnum() else "".join(_PIECE.findall(text))
