"""Each line of word_forms.txt has a language, and forms of one word."""

import itertools
import re
import unicodedata
from pathlib import Path

import pytest

from efface.base.accented_endings import NEVER_ACCENTED
from efface.base.languages import LANGUAGES
from efface.engine.index.terms import query_words, words_of

LINES = [line.split() for line in Path(__file__).with_name("word_forms.txt").read_text("utf-8").splitlines()]


def finds(query, text, language=""):
    """The query is one word, which may have several stems."""
    stems = query_words(query, language).rstrip(b"\0").split(b"\0\1")
    return not set(stems).isdisjoint(words_of(text, language).split(b"\0"))


def spellings(word):
    plain = re.sub("(?<=[a-zA-Z\u0370-\u03ff])[\u0300-\u036f]", "", unicodedata.normalize("NFD", word))
    return {spelled for each in (word, plain) for spelled in (each, each.upper(), each.title())}


@pytest.mark.parametrize("language", LANGUAGES)
def test_each_form_finds_each_other_with_or_without_accents_and_in_either_case(language):
    words = [forms for its, *forms in LINES if its == language]
    assert words
    for forms in words:
        pairs = itertools.product(set().union(*map(spellings, forms)), repeat=2)
        assert not [pair for pair in pairs if not finds(*pair, language)]
    for one, other in itertools.permutations(words, 2):
        assert not finds(one[0], " ".join(other), language)


@pytest.mark.parametrize("language", LANGUAGES)
def test_a_word_of_any_other_language_finds_itself_whatever_its_accents(language):
    for word in (form for _, *forms in LINES for form in forms):
        assert all(finds(word, each, language) and finds(each, word, language) for each in spellings(word)), word


@pytest.mark.parametrize("text", ["/M%C3%BCller", "/M%c3%bcller", "/people%2fm%C3%bcller", "M=c3=bcller"])
def test_an_escape_is_read_in_either_letter_case(text):
    assert finds("M\u00fcller", text)


@pytest.mark.parametrize(
    ("language", "one", "other"),
    [
        ("dutch", "financi\u00eble", "financieel"),
        ("romanian", "ora\u0219ele", "ora\u0219"),
        ("serbian", "\u010dasopis", "\u010dasopisa"),
        ("hungarian", "n\u0151knek", "n\u0151"),
    ],
)
def test_forms_that_meet_only_by_their_accents_still_do(language, one, other):
    assert finds(one, other, language) and finds(other, one, language)


@pytest.mark.parametrize(
    ("language", "query", "text"),
    [
        ("spanish", "casa", "casi"),
        ("spanish", "estado", "estadio"),
        ("spanish", "salir", "salario"),
        ("french", "moi", "mois"),
        ("italian", "mano", "maniera"),
        ("polish", "pole", "polacy"),
        ("serbian", "radi", "radiju"),
        ("serbian", "po\u0161ta", "postaju"),
        ("turkish", "para", "parti"),
        ("turkish", "kimse", "g\u00fcn\u00fc"),
    ],
)
def test_no_word_is_found_by_a_spelling_that_it_cannot_have(language, query, text):
    assert not finds(query, text, language)


@pytest.mark.parametrize("text", ["copia", "copias", "copio"])
def test_a_word_with_an_accent_finds_all_that_it_would_without(text):
    assert finds("copi\u00f3", text, "spanish") and finds(text, "copi\u00f3", "spanish")


@pytest.mark.parametrize("language", NEVER_ACCENTED)
def test_a_word_that_has_no_accent_is_found_by_one_that_is_put_on_it(language):
    for word in NEVER_ACCENTED[language].split():
        for mistyped in (f"{word[:at]}\u0301{word[at:]}" for at in range(1, len(word) + 1)):
            assert finds(word, mistyped, language) and finds(mistyped, word, language)
