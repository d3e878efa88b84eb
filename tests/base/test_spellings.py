import sys

import pytest

from efface.base.mentions import holds_contact
from efface.base.near import near_forms
from efface.base.spellings import address_of, fold, names_several

RENEE = "ren\u00e9e@example.com"


@pytest.mark.parametrize(
    "spelling",
    [
        RENEE,
        "REN\u00c9E@Example.COM",
        "rene\u0301e@example.com",
        "rene\u200d\u0301e@example.com",
        f" {RENEE}\t\r\n",
        f"\u00a0{RENEE}\u3000",
        f"\ufeff\u200b{RENEE}\u200e",
        "ren\u00ad\u00e9e\uff20\uff45xample.com",
        f"Ren\u00e9e Roy <{RENEE}>",
        f"<{RENEE}>",
        f'"Roy; Ren\u00e9e <x>" < {RENEE} >',
        f"Roy, Ren\u00e9e <{RENEE}>",
        f"'{RENEE}' <{RENEE}>",
        f"Ren\u00e9e @ Home <{RENEE}>",
        f"\u30ed\u30a4\u3001\u30eb\u30cd\u30fb\u30de\u30ea\u30fc <{RENEE}>",
        f"{RENEE} (Roy, Ren\u00e9e)",
    ],
)
def test_an_address_has_one_spelling(spelling: str) -> None:
    assert fold(spelling) == RENEE
    assert fold(spelling, "exact") == spelling
    assert not names_several(spelling)
    assert near_forms(spelling) == {RENEE}


@pytest.mark.parametrize(
    "other", ["U1", " u1", "8052.0", "Ann@localhost", "Pkg@1.2.3", "mailto:Ann@x.org", "Lee, Ann", "@Ann@x.org", "@"]
)
def test_other_ids_stay_as_they_are(other: str) -> None:
    assert fold(other) == other
    assert not names_several(other)


@pytest.mark.parametrize(
    ("one", "other"),
    [
        ("a.b@x.org", "ab@x.org"),
        ("a+tag@x.org", "a@x.org"),
        ("wei\u00df@x.de", "weiss@x.de"),
        (RENEE, "renee@example.com"),
    ],
)
def test_two_mailboxes_stay_apart(one: str, other: str) -> None:
    assert fold(one) != fold(other)


@pytest.mark.parametrize("address", ["\u30eb\u30fb\u30cd@x.jp", "a@\u30eb\u30fb\u30cd.jp", "a@mail.b\u00fccher.de"])
def test_an_international_address_is_no_list(address: str) -> None:
    assert not names_several(address)
    assert not names_several(f"{address}<mailto:{address}>")
    assert near_forms(address) == {address}


@pytest.mark.parametrize(
    "shape",
    [
        "\u300c{}\u300d",
        "\uff62{}\uff63",
        "\u4f50\u85e4\u3010{}\u3011",
        "\u3008{}\u3009",
        "{}\u3002",
        "{}\u69d8",
        "{}\u3055\u3093",
        "{}\ub2d8",
        "{}\u30fb\u4f50\u85e4",
        "ben@\u4f8b\u3048.jp\u30fb{}",
        "{}\u30fb\u30d9\u30f3@x.jp",
    ],
)
def test_an_address_beside_a_cjk_bracket_or_mark_is_near(shape: str) -> None:
    assert near_forms("ann@x.jp") <= near_forms(shape.format("Ann@x.jp"))


def test_case_is_folded_in_every_script() -> None:
    assert fold("\u0130nci@x.org") == "inci@x.org"
    assert fold("\u039d\u0399\u039a\u039f\u03a3@x.gr") == fold("\u03bd\u03b9\u03ba\u03bf\u03c2@x.gr")
    assert fold("WEI\u1e9e@x.de") == "wei\u00df@x.de"


def test_a_folded_address_folds_to_itself() -> None:
    for code in (*range(0xD800), *range(0xE000, min(sys.maxunicode, 0x20000))):
        if folded := address_of(f"a{chr(code)}@x.org"):
            assert fold(folded) == folded, hex(code)


@pytest.mark.parametrize(
    "value",
    [
        *(f"p1@example.com{mark}p2@example.com" for mark in (",", ", ", ";", " ", "|", "/", "\n", " and ", "\uff0c")),
        *(f"p1@example.com{mark}p2@example.com" for mark in "\u3001\uff64\u060c\u061b\u30fb\u548c"),
        "p1@example.com\u3001",
        "p1@example.com\u3001\u4f50\u85e4",
        "\u4f50\u85e4\u3001p1@example.com",
        "P One <p1@example.com>, P Two <p2@example.com>",
        "p2@example.com, P One <p1@example.com>",
        '"p2@example.com" <p1@example.com>',
        "p1@example.com (p2@example.com)",
        '["p1@example.com", "p2@example.com"]',
        "u2; P One <p1@example.com>",
        "p1@example.com, u2",
    ],
)
def test_a_list_of_people_is_never_folded_to_one_of_them(value: str) -> None:
    assert names_several(value)
    assert fold(value) == value
    assert "p1@example.com" in near_forms(value)


@pytest.mark.parametrize(
    ("one", "other"), [("u1", "U1"), ("8052", "8052.0"), ("u1", "\u200bu1 "), ("wei\u00df@x.de", "WEISS@x.de")]
)
def test_near_ids_share_a_form(one: str, other: str) -> None:
    assert near_forms(one) == near_forms(other)


@pytest.mark.parametrize(
    "dress",
    [
        *("Ann Lee ({})", "Ann Lee <{}> (Sales)", "{0}<mailto:{0}>", "SMTP:{}", "{} - moved", "{}."),
        *("'{}'", "'{}", '"{}"', '="{}"', "['{}']", "b'{}'", "`{}`", "{{{}}}", "\u201c{}\u201d"),
    ],
)
def test_an_id_is_near_the_address_that_it_holds(dress: str) -> None:
    assert near_forms(dress.format("Ann@x.org")) == {"ann@x.org"}


@pytest.mark.parametrize("dress", ["'{}", '"{}"', '="{}"', "[{}]", "b'{}'", "('{}.0')"])
def test_an_id_is_near_itself_in_quotes_or_brackets(dress: str) -> None:
    assert near_forms(dress.format("8052")) == {"8052"}


def test_an_international_domain_is_near_its_ascii_form() -> None:
    assert near_forms("ann@XN--bcher-kva.example") == near_forms("ann@b\u00fccher.example")
    assert near_forms("ann@xn--999999999.example") == {"ann@xn--999999999.example"}


def test_ids_that_differ_otherwise_are_not_near() -> None:
    forms = [near_forms(name) for name in ("8052", "80520", "8052.5", "a-b@x.org", "ab@x.org", "ab@x.org.uk")]
    assert len(set().union(*forms)) == len(forms)


@pytest.mark.timeout(60)  # a search from each of its characters would take hours
def test_a_long_run_with_no_address_is_read_once() -> None:
    assert not names_several("\u00e9" * 1_000_000 + "@")


def test_an_address_is_found_in_other_text() -> None:
    assert holds_contact("mail from Ada\uff20example.com, 3 May")
    assert not holds_contact("CASE-7 @ 10.30")
