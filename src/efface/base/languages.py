"""The stems of words in a tenant's language, by Snowball's algorithms, and without the accents of Latin letters."""

import re
import unicodedata

import Stemmer  # type: ignore[import-not-found]  # it has no stubs

LANGUAGES: tuple[str, ...] = tuple(Stemmer.algorithms())
STEMMER_VERSION: str = Stemmer.version()

_WITHOUT_ACCENTS = ("english", "porter", "earlymodernenglish")  # in their rules
_ACCENTS = re.compile(r"(?<=[a-z])[\u0300-\u036f]+")
_PLAIN_LETTERS = str.maketrans({"\u00e6": "ae", "\u0153": "oe", "\u00f8": "o", "\u0142": "l", "\u0111": "d"})


def stems_of(words: list[str], language: str) -> list[str]:
    """Of words in lower case. A stem is never empty.

    Endings may have accents that a writer leaves out. A second pass takes what is left of such an ending.
    """
    stem = Stemmer.Stemmer(language, 0).stemWords  # with no cache, which an erasure would not reach
    distinct = list(dict.fromkeys(words))
    stems = stem(list(map(_unaccented, distinct if language in _WITHOUT_ACCENTS else stem(distinct))))
    found = dict(zip(distinct, stems, strict=True))
    return [found[word] or word for word in words]


def _unaccented(word: str) -> str:
    if word.isascii():
        return word
    return unicodedata.normalize("NFC", _ACCENTS.sub("", unicodedata.normalize("NFD", word).translate(_PLAIN_LETTERS)))
