"""The e-mail addresses that a text or an id holds.

Where an address begins is often a guess: `to=ada@x.org` is a valid address itself. Every likely reading is given, since
a mention that is missed stays unseen, and a wrong one costs a look.
"""

import re
from itertools import pairwise

from efface.base.text import UNSPACED, visible

_LOCAL_CHARS, _DOMAIN_CHARS = 128, 255
_MOST_CUTS = 8  # on each side, the nearest to the `@`
_LOCAL_BACKWARDS = re.compile(r"""[^\s@<>()\[\]\\,;:"]+""")
_DOMAIN = re.compile(r"[^\s!-,/:-@\[-`{-~]+")
# In prose a dot, a hyphen, an underscore or a plus inside an address is part of it. In an id it may join two parts.
_CUT_IN_TEXT = re.compile(rf"[^\w.+-]|[.+_-]{{2,}}|[.+_-](?![^\W_])|{UNSPACED}(?<!{UNSPACED}.)")
_CUT_IN_ID = re.compile(rf"[\W_]|{UNSPACED}(?<!{UNSPACED}.)")


def plain(text: str) -> str:
    """The text in which `addresses_in` looks."""
    return (text if text.isascii() else visible(text)).replace("%40", "@")


def count_marks(text: str) -> int:
    """At least as many as there are addresses, and far cheaper to find."""
    marks = text.count("@") + text.count("%40")
    return marks if text.isascii() else marks + text.count("\uff20") + text.count("\ufe6b")


def addresses_in(text: str, *, is_id: bool = False) -> set[str]:
    """Each as it is spelt in `plain(text)`."""
    found: set[str] = set()
    cut = _CUT_IN_ID if is_id else _CUT_IN_TEXT
    for before, after in pairwise(plain(text).split("@")):
        local = _LOCAL_BACKWARDS.match(before[: -_LOCAL_CHARS - 1 : -1])
        domain = _DOMAIN.match(after, 0, _DOMAIN_CHARS)
        if local and domain:
            domains = [name for name in _readings(domain[0], cut) if "." in name]
            found.update(f"{name[::-1]}@{host}" for name in _readings(local[0], cut) for host in domains)
    return found


def _readings(outwards: str, cut: re.Pattern[str]) -> list[str]:
    """The whole run of characters that leads away from the `@`, and its shorter parts."""
    ends = [found.start() for found in cut.finditer(outwards, 1)]
    return [outwards[:end] for end in (*ends[:_MOST_CUTS], None)]
