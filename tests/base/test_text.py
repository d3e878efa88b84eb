import pytest

from efface.base.text import caseless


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


def test_other_accents_still_tell_words_apart() -> None:
    assert caseless("sch\u00f6n") != caseless("schon")
    assert caseless("\u017cal") != caseless("zal")


def test_every_letter_equals_its_capital() -> None:
    for letter in map(chr, (*range(0xD800), *range(0xE000, 0x20000))):
        if letter.isalpha():
            assert caseless(letter) == caseless(letter.upper()) == caseless(letter.lower()), hex(ord(letter))
