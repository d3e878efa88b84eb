"""Tells ids that an export or a spreadsheet has damaged. Imports and erasure lists are judged by these same rules.

Stored, such an id puts a ticket beyond its person's erasure. Erased, it takes nobody, or everybody who shares it.
"""

import re

from efface.api import limits
from efface.base import spellings

_MONTH = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
_AS_TEXT = "format the column as text and fill it in again"
_DAMAGE = [
    (r"[-+]?\d+([.,]\d+)?e[-+]\d+", f"is what a spreadsheet made of an id; {_AS_TEXT}"),
    (rf"\d\d?-({_MONTH})|({_MONTH})-\d\d", f"is an id that a spreadsheet took for a date; {_AS_TEXT}"),
    (r"#(n/a|ref!|value!|name\?|div/0!|num!|null!|error!|spill!|#+)", "is a spreadsheet's error, not an id"),
    (r"[-+]?\d+[.,]0+", f"is a whole number that has gained decimals; {_AS_TEXT}"),
    (r"""'\d+|=".*\"""", "still has a spreadsheet's mark for text around it; take that off"),
    (
        r"[(<]?(null|none|nil|undefined|unknown|nan|<na>|n/a)[)>]?|\\n|-+|\?+|\[object object\]|true|false",
        "stands for a missing value, not for an id; fill it in or leave it empty",
    ),
    (
        r"\d{1,3}(([\u00a0\u202f'\u2019]\d{3})+|(\.\d{3}){1,2})",
        f"is a number whose digits a spreadsheet has grouped; {_AS_TEXT}",
    ),
    (r"mailto:.+@.+|'.+@.+'", "still has a link's or a mail program's marks on its address; take those off"),
    (
        r".*(\ufffd|(?-i:[\u00c2-\u00c5][\u0080-\u00bf])).*",  # the second is UTF-8 that was read as Latin-1
        "has a letter that was lost in a change of encoding; export it again as UTF-8",
    ),
]
_DAMAGED = re.compile("|".join(f"(?P<rule{at}>{pattern})" for at, (pattern, _) in enumerate(_DAMAGE)), re.I | re.S)
_LIST = re.compile(r"[,;|\t\r\n]|^\[")


def damage(name: str) -> str | None:
    """Says what is wrong, if this is not the id that was meant."""
    if len(name.encode()) > limits.ID_BYTES:
        return f"an id is longer than {limits.ID_BYTES} bytes; check the quotes and the column"
    found = _DAMAGED.fullmatch(name.strip())
    return f"{name!r} {_DAMAGE[int(found.lastgroup.removeprefix('rule'))][1]}" if found and found.lastgroup else None


def may_be_a_list(value: str) -> bool:
    """A display name may hold a comma, so one address is never a list."""
    return spellings.names_several(value) or (bool(_LIST.search(value)) and not spellings.address_of(value))


def split(value: str, separator: str) -> list[str]:
    """Parts a list of people, but not inside a quoted display name."""
    if spellings.address_of(value):
        return [value]
    parts = re.findall(rf'(?:"[^"]*"(?=\s*<)|(?!{re.escape(separator)}).)+|{re.escape(separator)}', value, re.S)
    return [part.strip() for part in parts if part != separator and part.strip()]
