import pytest

from efface.base.mentions import addresses_in, count_at_signs

ADA = "ada@example.com"


@pytest.mark.parametrize(
    "text",
    [
        f"{ADA} wrote:",
        f"Write to {ADA}.",
        f"Ada <{ADA}>, bob@example.com",
        f"'{ADA}'",
        f"see...{ADA}...then",
        f"mailto:{ADA}?subject=x",
        f"https://x.org/?a=1&to={ADA}&b=2",
        "https://x.org/u/ada%40example.com/",
        "https://x.org/login?next=%2Faccount%3Femail%3Dada%40example.com%26a%3D1",
        "https://x.org/?to=https%3A%2F%2Fy.org%2F%3Fu%3Dada%2540example.com",
        "mailto:help@x.org?subject=Refund%20for%20ada%40example.com",
        "https://x.org/?q=refund+for+ada%40example.com",
        "%3Cada%40example.com%3E",
        "&lt;ada&#64;example.com&gt;",
        f"&#{'9' * 5000}; {ADA}",
        f'"Hello\\n{ADA}"',
        f"Ada \\u003c{ADA}\\u003e",
        f"write to \\u201c{ADA}\\u201d",
        f"To:\\u00a0{ADA}",
        f"?email\\u003d{ADA}",
        f"\\ud83d\\udce7{ADA}",
        f"\\xc2\\xa0{ADA}",
        "ada\\u0040example.com",
        f"?email=3D{ADA}",
        "Subject: =?utf-8?q?R=C3=BCck_=28ada=40example=2Ecom=29?=",
        "Subject: =?utf-8?q?f=C3=BCr_ada=40example=2Ecom?=",
        "Subject: =?utf-8?q?f=C3=BCr_ada=40exa?=\r\n =?utf-8?q?mple=2Ecom_heute?=",
        f"=E2=80=9C{ADA}=E2=80=9D",
        "write to ada@exam=\r\nple.com",
        f"\x1b[1m{ADA}\x1b[0m",
        f"\\u001b[1;31m{ADA}\\u001b[0m",
        f"{ADA}\u00b9",
        f"{ADA}\u2122",
        f"Mail\u200b{ADA}",
        f"**{ADA}**",
        f"_{ADA}_",
        f"\u201c{ADA}\u201d",
        f"bob@example.com/{ADA}",
        f"\u8bf7\u8054\u7cfb\u6211\u4eec\u7684\u5ba2\u670d{ADA}\u8c22\u8c22\u4f60\u7684\u6765\u4fe1",
        "a\u200bda\uff20example.com",
    ],
)
def test_an_address_is_found_in_prose(text: str) -> None:
    assert ADA in addresses_in(text)
    assert count_at_signs(text)


@pytest.mark.parametrize(
    "text",
    [
        r"ada\_o'hara\+x@mail\-1\.example.com",
        r"ada\_o\'hara+x\@mail-1.example.com",
        r"ada\\_o'hara+x@mail-1.example.com",
        r"ada\u005fo\u0027hara\u002Bx\\u0040mail-1.example.com",
        r"ada\x5fo\x27hara+x\x40mail-1\x2eexample.com",
        "ada&lowbar;o&#39;hara&#x2B;x@mail-1&period;example.com",
        "ada_o&amp;#39;hara+x&amp;#64;mail-1.example.com",
        "ada_o'hara+x&#64mail-1.example.com",
        "ada%5Fo%27hara%2Bx@mail-1%2Eexample.com",
        "ada=5Fo=27hara=2Bx=40mail-1=2Eexample.com",
        "ada_o'hara+x_x0040_mail-1_x002E_example.com",
        "('ada_o''hara+x@mail-1.example.com')",
        "<b>ada</b>_o'hara+x@<wbr>mail-1.<!-- -->example.com",
        "ATTENDEE:mailto:ada_o'hara+x@mail-1.exa\r\n mple.com",
        "ada_o'hara+x[@]mail-1[.]example[.]com",
    ],
)
def test_an_address_is_found_though_a_format_has_escaped_a_part(text: str) -> None:
    assert "ada_o'hara+x@mail-1.example.com" in addresses_in(f"write to {text} today")
    assert count_at_signs(text)


@pytest.mark.parametrize("text", [r"ren\xc3\xa9e", r"ren\u00e9e", "ren&eacute;e", "ren%C3%A9e", "ren=C3=A9e"])
def test_an_escaped_letter_is_read(text: str) -> None:
    assert "ren\u00e9e@example.com" in addresses_in(f"{text}@example.com")


@pytest.mark.parametrize(
    "text", [f"nev{ADA}", f"john.{ADA}", f"x+{ADA}", f"x_{ADA}", f"{ADA}.au", f"{ADA}munity", "ada at example.com"]
)
def test_a_longer_address_is_somebody_elses(text: str) -> None:
    assert ADA not in addresses_in(text)


@pytest.mark.parametrize("name", [f"profile/{ADA}", f"profile-{ADA}-2026", f"a:b.{ADA}.json", f"x_{ADA}_y"])
def test_an_id_may_join_an_address_to_anything(name: str) -> None:
    assert ADA in addresses_in(name, is_id=True)


def test_a_tag_is_found_whether_or_not_its_plus_is_encoded() -> None:
    for text in "?to=ada%2Bshop%40example.com", "?to=ada+shop%40example.com":
        assert "ada+shop@example.com" in addresses_in(text)


def test_an_id_may_hold_an_address_of_many_parts() -> None:
    assert "a.b.c.d.e@mail.x-y.co.uk" in addresses_in("profile/a.b.c.d.e@mail.x-y.co.uk.json", is_id=True)
