"""The stems of words in a tenant's language, by Snowball's algorithms, and without the accents of Latin letters."""

import re
import unicodedata
from collections.abc import Iterable
from functools import cache
from itertools import chain

import Stemmer  # type: ignore[import-not-found]  # it has no stubs

from efface.base.accented_endings import ENDINGS, IMPLIED, NEVER_ACCENTED

LANGUAGES: tuple[str, ...] = tuple(Stemmer.algorithms())
NO_LANGUAGE = "none"
STEMMER_VERSION: str = Stemmer.version()

_WITHOUT_ACCENTS = ("english", "porter", "earlymodernenglish")  # in their rules
_ACCENTS = re.compile(r"(?<=[a-z])[\u0300-\u036f]+")
_PLAIN_LETTERS = str.maketrans(
    {"\u00e6": "ae", "\u0153": "oe", "\u00f8": "o", "\u0142": "l", "\u0111": "d", "\u0131": "i"}
)
_NEVER_ACCENTED = {(word, language) for language, words in NEVER_ACCENTED.items() for word in words.split()}
_TURKISH_PLURAL = re.compile("...l[ae]r")  # a stem keeps it only if the vowels lack their accents
_TURKISH_VOWELS = str.maketrans("i", "\u0131"), str.maketrans("ou", "\u00f6\u00fc")


def stems_of(words: list[str], language: str) -> list[str]:
    """Of a text's words in lower case. Each has a stem for every way in which its ending may be accented."""
    plain = list(map(_unaccented, words))
    if language not in ENDINGS:
        return list(map(_stems(plain, language).__getitem__, plain))
    possible, own = _possible_stems(plain, language), _stems(words, language)
    return [stem for word, bare in zip(words, plain, strict=True) for stem in possible[bare] | {own[word]: None}]


def sought_stems(words: list[str], language: str) -> list[str]:
    """One for each word of a query. A text has it for that word whatever its accents are there."""
    plain = list(map(_unaccented, words))
    meant = {word: _with_endings(word, IMPLIED.get(language, ""))[-1] for word in words}
    possible, stems = _possible_stems(plain, language), _stems(chain(words, plain, meant.values()), language)

    def choose(word: str, bare: str) -> str:
        told = next(stems[each] for each in (meant[word], word, bare) if stems[each] in possible[bare])
        return min(possible[bare], key=len) if language == "turkish" and _TURKISH_PLURAL.search(told) else told

    return list(map(choose, words, plain))


def _possible_stems(plain: list[str], language: str) -> dict[str, dict[str, None]]:
    spellings = {word: _spellings(word, language) for word in dict.fromkeys(plain)}
    stems = _stems(chain.from_iterable(spellings.values()), language)
    return {word: {stems[each]: None for each in its} for word, its in spellings.items()}


def _spellings(plain: str, language: str) -> list[str]:
    if (plain, language) in _NEVER_ACCENTED:
        return [plain]
    found = _with_endings(plain, ENDINGS.get(language, ""))
    if language == "turkish":  # whose endings count only if their vowels are in harmony with those before them
        found = [each for each in found if not each.startswith("\u011f")]  # no word begins with a soft g
        found += [each.translate(vowels) for each in found for vowels in _TURKISH_VOWELS]
    if language == "serbian":  # which has other endings for a word with any accent
        found += [plain.replace(*letters, 1) for letters in zip("cszd", "\u010d\u0161\u017e\u0111", strict=True)]
    return found


def _with_endings(word: str, endings: str) -> list[str]:
    """The word, and then the word with each of the endings that fits it, the longest last."""
    found, by_letters = [word], _by_letters(endings)
    for at in reversed(range(len(word))):
        if (accented := by_letters.get(word[at:])) is None:
            break
        found += [word[:at] + ending for ending in accented]
    return found


@cache
def _by_letters(endings: str) -> dict[str, list[str]]:
    """Without their accents. Every tail of a key is a key too."""
    found: dict[str, list[str]] = {}
    for ending in endings.split():
        plain = _unaccented(ending)
        found |= {plain[at:]: found.get(plain[at:], []) for at in range(len(plain))}
        found[plain].append(ending)
    return found


def _stems(words: Iterable[str], language: str) -> dict[str, str]:
    """None is empty. A second pass takes what is left of an ending that is not listed."""
    stem = Stemmer.Stemmer(language, 0).stemWords  # with no cache, which an erasure would not reach
    distinct = list(dict.fromkeys(words))
    stems = stem(list(map(_unaccented, distinct if language in _WITHOUT_ACCENTS else stem(distinct))))
    return {word: _unaccented(its or word) for word, its in zip(distinct, stems, strict=True)}


def _unaccented(word: str) -> str:
    if word.isascii():
        return word
    return unicodedata.normalize("NFC", _ACCENTS.sub("", unicodedata.normalize("NFD", word).translate(_PLAIN_LETTERS)))
