"""The escapes that a text has picked up on its way hide none of its words."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from efface.engine.cost import words_us
from efface.engine.index.terms import chunk_words, query_words


def words(packed: bytes) -> list[str]:
    return packed.replace(b"\xff", b"").decode().replace("\0", " ").split()


@pytest.mark.parametrize(
    "text",
    [
        *("\x1b[1;31mRückgabe\x1b[0m", "\x1b[2K\x1b[38;5;196mRückgabe\x1b(B\x1b[m", "Rückgabe_x000D_"),
        *("R&uuml;ckgabe", "R&#252;ckgabe&nbsp;", "R&#xFC;ckgabe", "R&amp;uuml;ck&shy;gabe"),
    ],
)
def test_colour_codes_and_entities_are_no_words(text):
    assert words(chunk_words([text])) == words(query_words(text)) == ["rückgabe"]


@pytest.mark.parametrize(
    ("text", "word"),
    [
        *((f"Hello{escape}Refund", "refund") for escape in (r"\n", r"\r\n", r"\t", r"\\n", "%20", "=0A", r"\033[31m")),
        ("^[[31mRefund", "refund"),
        ("Re=\r\nfund", "refund"),
        *((f"gr{u}n", "grün") for u in (r"\u00fc", r"\303\274", r"\xc3\xbc", "%C3%BC", "=C3=BC", "=FC")),
    ],
)
def test_both_readings_of_a_doubtful_escape_are_indexed(text, word):
    assert {word, *words(query_words(text))} <= set(words(chunk_words(["plain", text])))


def test_text_without_escapes_gains_no_word():
    assert words(chunk_words(["?id=1234&copy=2 100% [ok] R&D; a\\b"])) == [
        "id",
        "1234",
        "copy",
        "2",
        "100",
        "ok",
        "r",
        "d",
        "a",
        "b",
    ]


def test_reading_escapes_counts_as_work():
    assert words_us("plain words " * 1000) == 0 and words_us("&lt;" * 1000) > 1000


@given(
    st.lists(st.sampled_from([*"\\&#;%=[_xumn0189CDEFdf\r\n\x1bé", "\\ud83d", "&#55357;", "&#9999999;"])).map("".join)
)
def test_any_text_gives_one_list_of_words(text):
    assert chunk_words([text, text]).count(b"\xff") == 2
    assert set(words(query_words(text))) <= set(words(chunk_words([text])))
