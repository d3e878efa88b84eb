"""The well-known forms of one id, in other ids, in text and in references."""

import random
from itertools import permutations

import pytest

from efface.base import near
from efface.base.mentions import holds_contact, readings_of
from efface.base.near import forms_of, near_forms, sought_forms, sought_in_text
from efface.base.phones import count_numbers, numbers_in
from efface.base.references import ReferenceText

UUID = "550e8400-e29b-41d4-a716-446655440000"
CALLER = "+12025550142"

SPELLINGS = [
    [CALLER, "+1 202-555-0142", "+1 (202) 555 0142", "tel:+1-202-555-0142", "1-202-555-0142", "001 202 555 0142"],
    [CALLER, "whatsapp:+12025550142", "12025550142@s.whatsapp.net", "'+12025550142", "+\uff11202\u2011555\u20110142"],
    [CALLER, "(202) 555-0142", "202.555.0142", "2025550142"],
    [CALLER, "12025550142", "12025550142.0"],
    [CALLER, "+1 202 555 0142 ext. 5"],
    ["+442079460958", "+44 (0)20 7946 0958", "020 7946 0958", "0044 20 7946 0958", "011 44 20 7946 0958"],
    ["+79123456789", "8 (912) 345-67-89"],
    ["+390612345678", "06 1234 5678"],
    ["+525512345678", "+52 1 55 1234 5678"],
    [CALLER, "202-5550142", "(202) 555-0142", "2025550142"],
    ["+6591234567", "9123-4567", "9123 4567"],
    ["+919876543210", "91-9876543210"],
    ["12-3456789", "123456789"],
    ["001-01-1234", "001011234"],
    ["00123", "123", "0123"],
    ["CUST-0077", "cust-77"],
    ["1,234,567", "1234567"],
    ["ada.l@gmail.com", "adal@gmail.com", "a.dal+shop@googlemail.com", "adal+news@gmail.com"],
    ["ada@x.org", "ada+17@x.org"],
    ["ada@x.org", "i:0#.f|membership|ada@x.org", "ada_x.org#EXT#@host.onmicrosoft.com"],
    ["0035000000XyZab", "0035000000XyZabAAF", "0035000000xyzabaaf"],
    ["001A0000006Vm9r", "001A0000006Vm9rIAC"],
    [UUID, UUID.replace("-", ""), f"{{{UUID.upper()}}}", f"urn:uuid:{UUID}"],
    [UUID, f"557058:{UUID}"],
    ["5f7c8ec7c33c6c004bbafe82", "auth0|5f7c8ec7c33c6c004bbafe82"],
    ["5f7c8ec7c33c6c004bbafe82", "ObjectId('5f7c8ec7c33c6c004bbafe82')"],
    ["207119551", "gid://shopify/Customer/207119551"],
    ["4417", "https://desk.example/api/v2/users/4417.json"],
    ["U024BE7LH", "<@U024BE7LH>"],
    ["ada", "CORP\\Ada"],
]


def is_near(target: str, stored: str) -> bool:
    return not sought_forms(target).isdisjoint(near_forms(stored))


@pytest.mark.parametrize("spellings", SPELLINGS, ids=lambda spellings: ascii(spellings[1]))
def test_the_forms_of_one_id_are_near_and_no_reference_may_hold_another(spellings: list[str]) -> None:
    for one, other in permutations(spellings, 2):
        assert is_near(one, other), (one, other)
        reference = f"DSR {other}, by phone"
        assert holds_contact(reference) or ReferenceText(reference).holds(one), (one, other)


@pytest.mark.parametrize(
    "pair",
    [
        (CALLER, "+12025550143"),
        (CALLER, "+442025550142"),
        ("+1 202 555 0142 x5", "+1 202 555 0142 x6"),
        ("10.1.11.123", "10.11.1.123"),
        ("1-23", "12-3"),
        ("12-34567", "123-4567"),
        ("1-1100000", "11-100000"),
        ("001-01-1234", "011-11-1234"),
        ("a01b", "a1b"),
        ("100", "1"),
        ("reply+17@x.org", "reply+18@x.org"),
        ("0035000000XyZabAAF", "0035000000XyZaBAAV"),
        ("0035000000XyZab", "0035000000XyZaBAAV"),
        ("github|4417", "twitter|4417"),
    ],
)
def test_two_peoples_ids_are_not_near(pair: tuple[str, str]) -> None:
    assert not is_near(*pair) and not is_near(*pair[::-1])


def test_the_fast_path_gives_what_the_rules_give(monkeypatch) -> None:
    rng, pieces = random.Random(0), ["a", "u", "cafe", "0", "1", "20255", "-", "_", "@", ".", "x.org", "me.com", "+"]
    ids = {"".join(rng.choices(pieces, k=rng.randint(1, 7))) for _ in range(100_000)}
    plain = {id_: sought_in_text(id_) for id_ in ids if near.is_plain(id_)}
    monkeypatch.setattr(near, "is_plain", lambda _: False)
    assert len(plain) > 500
    assert [id_ for id_ in plain if near_forms(id_) != {id_} or sought_in_text(id_) != plain[id_]] == []
    assert all(sought in (id_, None) for id_, sought in plain.items())
    assert all(forms_of(id_).whole for id_ in ids)


def numbers(text: str) -> set[str]:
    return set().union(*map(numbers_in, readings_of(text))) if count_numbers(text) else set()


@pytest.mark.parametrize("erased", [CALLER, "+1 (202) 555-0142", "202-555-0142", "1-202-555-0142"])
@pytest.mark.parametrize(
    "text",
    [
        f"call {CALLER}.",
        "call (202) 555-0142 5pm",
        "on 2026-01-05 202.555.0142 rang 3 times",
        "room 12 202 555 0142",
        "202 555 0142 202 555 0143",
        "2025550141/2025550142/2025550143",
        "1-202-555-0142x7",
        "<a href='tel:%2B1%20202%20555%200142'>",
        "&#43;1&nbsp;202&nbsp;555&nbsp;0142",
        "\\+1 \\(202\\) 555\\-0142",
        "+1\u00a0202\u2013555\u20130142",
        "\u7535\u8bdd\uff12\uff10\uff12\uff15\uff15\uff15\uff10\uff11\uff14\uff12\u3002",
    ],
)
def test_a_number_is_found_in_text(erased: str, text: str) -> None:
    assert sought_in_text(erased) in numbers(text)


@pytest.mark.parametrize("text", ["2026-01-05T10:30:00Z", "05.01.2026", "52.5200066", "192.168.10.123", "ab1234567cd"])
def test_what_is_no_number_gets_no_tag(text: str) -> None:
    assert not numbers(text)


@pytest.mark.parametrize("cell", ["1 2 3 4 5 6;a", "12 345.6,", r"1\t2\t3\t4\t5\t6\t7,", "\u2460 \u2461 \u2462,"])
def test_short_numbers_count_as_work_beside_a_long_one(cell: str) -> None:
    """Or a table of megabytes would be read in one step of its store."""
    assert count_numbers(f"call {CALLER}, " + cell * 7000) >= 3000


def test_a_longer_number_is_somebody_elses() -> None:
    assert sought_in_text(CALLER) not in numbers("order 20255501421 and 92025550142")


@pytest.mark.parametrize(
    ("reference", "id_"),
    [
        ("DSR/CUST_77/2026", "cust-77"),
        ("cust%2D77", "cust-77"),
        ("DSR12025550142", CALLER),
        ("DSR8052", "8052"),
        ("user 77", "77"),
        ("DSR of 2027-01-08, customer 8052", "8052"),
        ("DSR-2027-88213", "88213"),
        ("DSR-2027-8052", "8052"),
        ("DSR-2027-00805", "805"),
        ("8052/2027-01-08", "8052"),
        ("DSR 12/345", "12-345"),
        ("user U1.", "u1"),
        ("ada at example dot com", "ada@example.com"),
        ("for \uff21\u200bda", "ada"),
    ],
)
def test_a_reference_holds_an_id_in_any_spelling(reference: str, id_: str) -> None:
    assert ReferenceText(reference).holds(id_)


@pytest.mark.parametrize(("reference", "id_"), [("BATCH-3", "3"), ("Canada", "ada"), ("DSR-18052", "8052"), ("7", "-")])
def test_a_case_number_may_look_a_little_like_an_id(reference: str, id_: str) -> None:
    assert not ReferenceText(reference).holds(id_)
    assert not holds_contact(reference)


@pytest.mark.parametrize(
    ("reference", "held"), [("CASE-2027-0001", set()), ("REQ-2027-01-08T14:05:02", set()), ("DSAR 2027/4417", {"4417"})]
)
def test_years_times_and_early_case_numbers_are_no_customers_number(reference: str, held: set[str]) -> None:
    ids = [form for number in range(30_000) for form in (str(number), f"{number:04}")]
    assert set(filter(ReferenceText(reference).holds, ids)) == held
    assert not any(map(ReferenceText(reference, targets=101).holds, ids))


@pytest.mark.parametrize(
    ("reference", "id_", "targets"),
    [
        ("DSR-2027-8052", "8052", 100),
        ("DSR 88213", "88213", 1000),
        ("DSR 882134", "882134", 10_000),
        ("customer 8052 and others", "8052", 10_000),
        ("user ids: 771, 8052 and 9140", "9140", 10_000),
    ],
)
def test_a_short_number_counts_in_a_list_where_chance_does_not_explain_it(reference, id_, targets) -> None:
    assert ReferenceText(reference, targets).holds(id_)


def test_a_list_may_have_the_case_number_among_its_customers_but_no_long_id() -> None:
    reference = ReferenceText("DSAR 4417 by 202 555 0142", targets=5000)
    assert not reference.holds("4417") and reference.holds(CALLER)
