import unicodedata
from itertools import groupby

import pytest

from efface.base.mentions import addresses_in
from efface.base.text import MOST_MARKS_IN_A_ROW, caseless, legible


@pytest.mark.parametrize(
    "spellings",
    [
        ("cr\u00e9dit", "CRE\u0301DIT", "cr\u00e9\u00addit"),
        ("refund", "\uff32\uff45\uff46\uff55\uff4e\uff44"),
        ("istanbul", "\u0130STANBUL", "I\u0307stanbul"),
        ("\u0131\u015f\u0131k", "I\u015eIK"),
        ("stra\u00dfe", "STRASSE", "STRA\u1e9eE"),
        ("\u03bf\u03b4\u03cc\u03c2", "\u039f\u0394\u039f\u03a3", "\u039f\u03b4\u03cc\u03c2"),
        ("i\u0307\u0300", "\u00cc"),
        ("\u043c\u043e\u0441\u043a\u0432\u0430", "\u041c\u041e\u0421\u041a\u0412\u0410"),
    ],
    ids=["French", "full width", "Turkish dotted", "Turkish dotless", "German", "Greek", "Lithuanian", "Russian"],
)
def test_letter_case_and_normal_form_make_no_difference(spellings: tuple[str, ...]) -> None:
    assert len(set(map(caseless, spellings))) == 1


@pytest.mark.parametrize(
    "spellings",
    [
        (
            "\u0643\u062a\u0627\u0628",
            "\u0643\u0650\u062a\u064e\u0627\u0628\u064c",
            "\u0643\u062a\u0640\u0640\u0627\u0628",
        ),
        ("\u0627\u062d\u0645\u062f", "\u0623\u062d\u0645\u062f", "\u0671\u062d\u0645\u062f"),
        ("\u0643\u064a\u0641", "\u06a9\u06cc\u0641"),
        ("\u05e9\u05dc\u05d5\u05dd", "\u05e9\u05b8\u05c1\u05dc\u05d5\u05b9\u05dd", "\ufb2a\u05dc\ufb4b\u05dd"),
        (
            "\u0437\u0430\u043c\u043e\u043a",
            "\u0437\u0430\u0301\u043c\u043e\u043a",
            "\u0417\u0410\u041c\u041e\u0301\u041a",
        ),
        ("\u0435\u0449\u0435", "\u0435\u0449\u0451", "\u0415\u0429\u0401\u0301"),
        ("\u0457\u0436\u0430", "\u0457\u0301\u0436\u0430"),
        ("\u091c\u0930\u093e", "\u095b\u0930\u093e"),
    ],
    ids=["harakat and tatweel", "hamza", "Persian", "niqqud", "stress", "yo", "Ukrainian", "nukta"],
)
def test_optional_signs_make_no_difference(spellings: tuple[str, ...]) -> None:
    assert len(set(map(caseless, spellings))) == 1


@pytest.mark.parametrize("pair", ["\u0438\u0439", "\u0456\u0457", "\u0433\u0453", "\u043a\u045c", "\u0443\u045e"])
def test_a_cyrillic_letter_with_a_sign_of_its_own_stays_apart(pair: str) -> None:
    assert caseless(pair[0]) != caseless(pair[1])


def test_other_accents_still_tell_words_apart() -> None:
    assert caseless("sch\u00f6n") != caseless("schon")
    assert caseless("\u017cal") != caseless("zal")


def test_every_letter_equals_its_capital() -> None:
    for letter in map(chr, (*range(0xD800), *range(0xE000, 0x20000))):
        if letter.isalpha():
            assert caseless(letter) == caseless(letter.upper()) == caseless(letter.lower()), hex(ord(letter))


@pytest.mark.parametrize("gap", ["", "\u200b"])
@pytest.mark.parametrize("high, low", [("\u0344", "\u0334"), ("\u0f73", "\uff9e"), ("\U0001d185", "\U0001d167")])
def test_no_long_run_of_marks_is_sorted(high, low, gap, monkeypatch):
    sorted_runs, normalize = [], unicodedata.normalize

    def watched(form, text):
        runs = groupby("".join(normalize("NFKD", sign) for sign in text), lambda sign: unicodedata.combining(sign) > 0)
        sorted_runs.extend(len(list(run)) for is_mark, run in runs if is_mark)
        return normalize(form, text)

    monkeypatch.setattr(unicodedata, "normalize", watched)
    text = "a" + (high + gap) * 500 + (low + gap) * 500 + " Ann@x.org"
    assert caseless(text).endswith(" ann@x.org")
    assert addresses_in(text) == {"Ann@x.org"}
    assert max(sorted_runs) <= 2 * MOST_MARKS_IN_A_ROW


def test_every_sign_that_normalises_to_marks_counts_as_one():
    for sign in map(chr, range(0x110000)):
        if unicodedata.combining(unicodedata.normalize("NFKD", sign)[0]):
            assert legible("-" + sign * 100) == legible("-" + sign * MOST_MARKS_IN_A_ROW), hex(ord(sign))
