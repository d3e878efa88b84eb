"""The e-mail addresses that a text or an id holds.

Where an address begins is often a guess: `to=ada@x.org` is a valid address itself. Every likely reading is given, since
a mention that is missed stays unseen, and a wrong one costs a look.
"""

import html
import re
from itertools import pairwise
from urllib.parse import unquote, unquote_plus

from efface.base.mail import is_quoted_mail, unquoted_mail
from efface.base.spellings import address_of, lower_case
from efface.base.text import UNSPACED, legible, parted

_LOCAL_CHARS, _DOMAIN_CHARS = 128, 255
_MOST_CUTS = 8  # on each side, the nearest to the `@`
_ENCODED_AT_SIGN = re.compile(
    r"%(?:25){0,2}40|&(?:amp;){0,2}(?:#0{0,5}64(?![0-9]);?|#[xX]0{0,5}40;|commat;)|\\(?:u00|x)40|_x0040_"
)
_ESCAPED_LETTER = re.compile(r"\\{1,4}(?:u(?![dD][89a-fA-F])([0-9a-fA-F]{4})|x([2-7][0-9a-fA-F]))|_x(00[2-7][0-9A-F])_")
_ESCAPED_BYTES = re.compile(r"(?:\\{1,2}x[89a-fA-F][0-9a-fA-F]){2,}")
_ESCAPED_PUNCTUATION = re.compile(r"\\{1,4}(?=[!-/:-@\[\]-`{-~])")  # as in Markdown, SQL, LaTeX and patterns
# What may stand inside an address and is no part of it, each with a sign that is cheap to look for.
_INTERRUPTIONS = (
    ("<", re.compile(r"(?i)</?(?:wbr|b|i|u|em|strong|span|mark|font)\b[^<>]{0,200}+>|<!--[^<>]{0,200}+>")),
    ("\n ", re.compile(r"\r?\n ")),  # a folded line of a vCard or a calendar
    ("[", re.compile(r"\[(?=[.@]\])|(?<=\[[.@])\]")),  # as security tools disarm an address
    ("''", re.compile(r"(?<=\w)'(?='\w)")),  # SQL's apostrophe
)
_ESCAPED_SIGN = re.compile(r"\\(?:[abfnrtv]|u[0-9a-fA-F]{4}|U[0-9a-fA-F]{8}|x[0-9a-fA-F]{2}|[0-7]{1,3})")
_COLOUR_CODE = re.compile(r"(?:\x1b|\\e|\\0?33|\\x1[bB]|\^\[)\[[0-9;]{0,40}[A-Za-z]")
_LONG_NUMBER = re.compile(r"&#\d{10,}")  # is no character, and Python refuses to read one of thousands of digits
_INTERNATIONAL = re.compile(r"(?<!\w)\+[ (]?\d(?:[ ./()-]{0,3}\d){7}")
_LOCAL_BACKWARDS = re.compile(r"""[^\s@<>()\[\]\\,;:"]+""")
_DOMAIN = re.compile(r"[^\s!-,/:-@\[-`{-~]+")
# In prose a dot, a hyphen, an underscore or a plus inside an address is part of it. In an id it may join two parts.
_CUT_IN_TEXT = re.compile(rf"[^\w.+-]|[.+_-]{{2,}}|[.+_-](?![^\W_])|{UNSPACED}(?<!{UNSPACED}.)")
_CUT_IN_ID = re.compile(rf"[\W_]|{UNSPACED}(?<!{UNSPACED}.)")


def plain(text: str) -> str:
    """With each `@` that a link or markup has encoded written out."""
    return _ENCODED_AT_SIGN.sub("@", text if text.isascii() else legible(text))


def count_at_signs(text: str) -> int:
    """At least as many as there are addresses, and far cheaper to find."""
    return max(_at_signs(text), _at_signs(unquoted_mail(text))) if is_quoted_mail(text) else _at_signs(text)


def _at_signs(text: str) -> int:
    may_be_encoded = "%" in text or "&" in text or "\\" in text or ("_" in text and "_x0040_" in text)
    at_signs = text.count("@") + (len(_ENCODED_AT_SIGN.findall(text)) if may_be_encoded else 0)
    return at_signs if text.isascii() else at_signs + text.count("\uff20") + text.count("\ufe6b")


def addresses_in(text: str, *, is_id: bool = False) -> set[str]:
    """In the text as it stands, and as a link, markup, a quoted string or raw mail that holds it would be read."""
    found: set[str] = set()
    cut = _CUT_IN_ID if is_id else _CUT_IN_TEXT
    for reading in _plain_readings(text):
        for before, after in pairwise(reading.split("@")):
            local = _LOCAL_BACKWARDS.match(before[: -_LOCAL_CHARS - 1 : -1])
            domain = _DOMAIN.match(after, 0, _DOMAIN_CHARS)
            if local and domain:
                domains = [name for name in _readings(domain[0], cut) if "." in name]
                found.update(f"{name[::-1]}@{host}" for name in _readings(local[0], cut) for host in domains)
    return found


def _plain_readings(text: str) -> set[str]:
    read = readings_of(text)
    return set(map(plain, {*read, *map(parted, read), *map(_uninterrupted, read)}))


def may_hold_address(text: str, address: str) -> bool:
    """False only if it is none of the `addresses_in` the text, nor their lower case. Far cheaper than finding them."""
    for reading in _plain_readings(text) if count_at_signs(text) else ():
        if address.lower() in reading.lower():
            return True
        if not reading.isascii() and (not address.isascii() or any(map(_may_become_ascii, set(reading)))):
            return True
    return False


def _may_become_ascii(letter: str) -> bool:
    return not letter.isascii() and (letter == "\N{COMBINING DOT ABOVE}" or lower_case(letter).isascii())


def holds_contact(text: str) -> bool:
    """Whether it has an e-mail address or an international phone number."""
    return any(map(address_of, addresses_in(text))) or bool(_INTERNATIONAL.search(legible(decoded(text))))


def readings_of(text: str) -> set[str]:
    """As it stands, and without its escapes."""
    return {text, decoded(text), decoded(unquoted_mail(text))} if is_quoted_mail(text) else {text, decoded(text)}


def decoded(text: str) -> str:
    """Twice, since an export or a link often holds another. Where the `@` is encoded, a plus stands for a space."""
    if "\\" in text or "_x00" in text:
        text = _ESCAPED_LETTER.sub(lambda escape: chr(int(escape[escape.lastindex or 0], 16)), text)
        text = _ESCAPED_BYTES.sub(lambda run: unquote(run[0].replace("\\", "").replace("x", "%")), text)
    for _ in range(2) if "&" in text else ():
        text = html.unescape(_LONG_NUMBER.sub(" ", text))
    if "[" in text:
        text = _COLOUR_CODE.sub(" ", text)
    if "\\" in text:
        text = _ESCAPED_PUNCTUATION.sub("", _ESCAPED_SIGN.sub(" ", text))
    for _ in range(2) if "%" in text else ():
        text = " ".join(unquote_plus(word) if "%40" in word else unquote(word) for word in text.split())
    return text


def _uninterrupted(text: str) -> str:
    for sign, interruption in _INTERRUPTIONS:
        if sign in text:
            text = interruption.sub("", text)
    return text


def _readings(outwards: str, cut: re.Pattern[str]) -> list[str]:
    """The whole run of characters that leads away from the `@`, and its shorter parts."""
    ends = [found.start() for found in cut.finditer(outwards, 1)]
    return [outwards[:end] for end in (*ends[:_MOST_CUTS], None)]
