"""The stems of words in a tenant's language, by Snowball's algorithms, and without the accents of Latin letters."""

import re
import unicodedata
from collections.abc import Iterable
from functools import cache
from itertools import chain

import Stemmer  # type: ignore[import-not-found]  # it has no stubs

from efface.base.accented_endings import GUESSED, IMPLIED, NEVER_ACCENTED

LANGUAGES: tuple[str, ...] = tuple(Stemmer.algorithms())
NO_LANGUAGE = "none"
# Raise the number with any change to the stems of a text. The stored indexes of tenants with a language are made again.
STEMS_VERSION = f"{Stemmer.version()} 3"

_WITHOUT_ACCENTS = ("english", "porter", "earlymodernenglish")  # in their rules
_ACCENTS = re.compile(r"(?<=[a-z])[\u0300-\u036f]+")
_PLAIN_LETTERS = str.maketrans(
    {"\u00e6": "ae", "\u0153": "oe", "\u00f8": "o", "\u0142": "l", "\u0111": "d", "\u0131": "i"}
)
_NEVER_ACCENTED = {(word, language) for language, words in NEVER_ACCENTED.items() for word in words.split()}
_TURKISH_PLURAL = re.compile("...l[ae]r")  # a stem keeps it only if the vowels lack their accents
_TURKISH_VOWELS = str.maketrans("i", "\u0131"), str.maketrans("ou", "\u00f6\u00fc")


def stems_of(words: list[str], language: str) -> list[str]:
    """Of a text's words in lower case. A word may have several."""
    by_word = _stems_by_word(words, language)
    if language in GUESSED:
        plain = {word: _unaccented(word) for word in by_word}
        possible = _possible_stems(plain.values(), language)
        by_word = {word: tuple(possible[plain[word]] | dict.fromkeys(own)) for word, own in by_word.items()}
    return list(chain.from_iterable(map(by_word.__getitem__, words)))


def sought_stems(words: list[str], language: str) -> list[tuple[str, ...]]:
    """For each distinct word of a query, the stems of which a text must have one. Words that share one count once."""
    if language in GUESSED:
        return list(zip(_guessed_stems(words, language)))
    found = list(_stems_by_word(words, language).values())
    return found if all(len(stems) == 1 for stems in found) else _joined(found)


def _stems_by_word(words: list[str], language: str) -> dict[str, tuple[str, ...]]:
    """Up to three: those of a word as it is typed, without its accents, and with those that its ending implies."""
    implied = IMPLIED.get(language, "")
    if language in _WITHOUT_ACCENTS or (not implied and all(map(str.isascii, words))):
        stems = _stems(words, language)
        return dict(zip(stems, zip(stems.values()), strict=True))
    spellings = {word: (word, _unaccented(word), _with_endings(word, implied)[-1]) for word in dict.fromkeys(words)}
    stems = _stems(chain.from_iterable(spellings.values()), language)
    return {word: tuple({stems[each]: None for each in its}) for word, its in spellings.items()}


def _joined(words: list[tuple[str, ...]]) -> list[tuple[str, ...]]:
    """Those that share a stem become one, so that no stem stands twice."""
    word_of: dict[str, tuple[str, ...]] = {}
    for stems in words:
        joined = tuple(dict.fromkeys(chain.from_iterable([word_of.get(stem, (stem,)) for stem in stems])))
        word_of |= dict.fromkeys(joined, joined)
    return list({stems[0]: stems for stems in word_of.values()}.values())


def _guessed_stems(words: list[str], language: str) -> list[str]:
    """One for each word of a query. A text has it for that word whatever its accents are there."""
    plain = list(map(_unaccented, words))
    possible, stems = _possible_stems(plain, language), _stems(chain(words, plain), language)

    def choose(word: str, bare: str) -> str:
        told = stems[word] if stems[word] in possible[bare] else stems[bare]
        return min(possible[bare], key=len) if _TURKISH_PLURAL.search(told) else told

    return list(map(choose, words, plain))


def _possible_stems(plain: Iterable[str], language: str) -> dict[str, dict[str, None]]:
    spellings = {word: _spellings(word, language) for word in dict.fromkeys(plain)}
    stems = _stems(chain.from_iterable(spellings.values()), language)
    return {word: {stems[each]: None for each in its} for word, its in spellings.items()}


def _spellings(plain: str, language: str) -> list[str]:
    if (plain, language) in _NEVER_ACCENTED:
        return [plain]
    found = _with_endings(plain, GUESSED[language])
    found = [each for each in found if not each.startswith("\u011f")]  # no word begins with a soft g
    # A Turkish ending counts only if its vowels are in harmony with those before it.
    return found + [each.translate(vowels) for each in found for vowels in _TURKISH_VOWELS]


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
