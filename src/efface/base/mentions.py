"""The e-mail addresses that a text or an id holds.

Where an address begins is often a guess: `to=ada@x.org` is a valid address itself. Every likely reading is given, since
a mention that is missed stays unseen, and a wrong one costs a look.
"""

import html
import re
from itertools import pairwise
from urllib.parse import unquote, unquote_plus

from efface.base.mail import is_quoted_mail, unquoted_mail
from efface.base.text import UNSPACED, legible, parted

_LOCAL_CHARS, _DOMAIN_CHARS = 128, 255
_MOST_CUTS = 8  # on each side, the nearest to the `@`
_ENCODED_MARK = re.compile(r"%(?:25)?40|&(?:#0{0,5}64|#[xX]0{0,5}40|commat);|\\(?:u00|x)40")
_ESCAPED_LETTER = re.compile(r"\\(?:u(?![dD][89a-fA-F])([0-9a-fA-F]{4})|x(40))")
_ESCAPED_SIGN = re.compile(r"\\(?:[abfnrtv]|u[0-9a-fA-F]{4}|U[0-9a-fA-F]{8}|x[0-9a-fA-F]{2}|[0-7]{1,3})")
_COLOUR_CODE = re.compile(r"(?:\x1b|\\e|\\0?33|\\x1[bB]|\^\[)\[[0-9;]{0,40}[A-Za-z]")
_LONG_NUMBER = re.compile(r"&#\d{10,}")  # is no character, and Python refuses to read one of thousands of digits
_LOCAL_BACKWARDS = re.compile(r"""[^\s@<>()\[\]\\,;:"]+""")
_DOMAIN = re.compile(r"[^\s!-,/:-@\[-`{-~]+")
# In prose a dot, a hyphen, an underscore or a plus inside an address is part of it. In an id it may join two parts.
_CUT_IN_TEXT = re.compile(rf"[^\w.+-]|[.+_-]{{2,}}|[.+_-](?![^\W_])|{UNSPACED}(?<!{UNSPACED}.)")
_CUT_IN_ID = re.compile(rf"[\W_]|{UNSPACED}(?<!{UNSPACED}.)")


def plain(text: str) -> str:
    """With each `@` that a link or markup has encoded written out."""
    return _ENCODED_MARK.sub("@", text if text.isascii() else legible(text))


def count_marks(text: str) -> int:
    """At least as many as there are addresses, and far cheaper to find."""
    return max(_marks(text), _marks(unquoted_mail(text))) if is_quoted_mail(text) else _marks(text)


def _marks(text: str) -> int:
    marks = text.count("@") + (len(_ENCODED_MARK.findall(text)) if "%" in text or "&" in text or "\\" in text else 0)
    return marks if text.isascii() else marks + text.count("\uff20") + text.count("\ufe6b")


def addresses_in(text: str, *, is_id: bool = False) -> set[str]:
    """In the text as it stands, and as a link, markup, a quoted string or raw mail that holds it would be read."""
    found: set[str] = set()
    cut = _CUT_IN_ID if is_id else _CUT_IN_TEXT
    decoded = set(map(_decoded, {text, unquoted_mail(text) if is_quoted_mail(text) else text}))
    for reading in set(map(plain, {text, *decoded, *map(parted, decoded)})):
        for before, after in pairwise(reading.split("@")):
            local = _LOCAL_BACKWARDS.match(before[: -_LOCAL_CHARS - 1 : -1])
            domain = _DOMAIN.match(after, 0, _DOMAIN_CHARS)
            if local and domain:
                domains = [name for name in _readings(domain[0], cut) if "." in name]
                found.update(f"{name[::-1]}@{host}" for name in _readings(local[0], cut) for host in domains)
    return found


def _decoded(text: str) -> str:
    """Twice, since a link often holds another. Where the `@` is encoded, a plus stands for a space."""
    text = _ESCAPED_LETTER.sub(lambda escape: chr(int(escape[1] or escape[2], 16)), text)
    text = _ESCAPED_SIGN.sub(" ", _COLOUR_CODE.sub(" ", html.unescape(_LONG_NUMBER.sub(" ", text))))
    for _ in range(2) if "%" in text else ():
        text = " ".join(unquote_plus(word) if "%40" in word else unquote(word) for word in text.split())
    return text


def _readings(outwards: str, cut: re.Pattern[str]) -> list[str]:
    """The whole run of characters that leads away from the `@`, and its shorter parts."""
    ends = [found.start() for found in cut.finditer(outwards, 1)]
    return [outwards[:end] for end in (*ends[:_MOST_CUTS], None)]
