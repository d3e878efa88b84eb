"""Tells ids that an export or a spreadsheet has damaged. Imports and erasure lists are judged by these same rules.

Stored, such an id puts a ticket beyond its person's erasure. Erased, it takes nobody, or everybody who shares it.
"""

import re
from itertools import pairwise

from efface.api import limits
from efface.base import spellings
from efface.base.text import visible

_MONTH = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
_AS_TEXT = "format the column as text and fill it in again"
# UTF-8 that was read as Latin-1 or cp1252: the first byte of a Latin, Greek, Cyrillic, Hebrew or Arabic letter, or of
# any longer character, and then the rest.
_LATER_BYTE = f"[\x80-\xbf{bytes(range(0x80, 0xA0)).decode('cp1252', 'ignore')}]"
_MISREAD = rf"[\xc2-\xc8\xce-\xd1\xd7-\xdb]{_LATER_BYTE}|[\xe0-\xf4]{_LATER_BYTE}{{2}}"
_DAMAGE = [
    (r"[-+]?\d+([.,]\d+)?e[-+]\d+", f"is what a spreadsheet made of an id; {_AS_TEXT}"),
    (rf"\d\d?-({_MONTH})|({_MONTH})-\d\d", f"is an id that a spreadsheet took for a date; {_AS_TEXT}"),
    (r"#(n/a|ref!|value!|name\?|div/0!|num!|null!|error!|spill!|#+)", "is a spreadsheet's error, not an id"),
    (r"[-+]?\d+[.,]0+", f"is a whole number that has gained decimals; {_AS_TEXT}"),
    (r"""'\d+|'[-+=@\t\r].*|=".*\"""", "still has a spreadsheet's mark for text around it; take that off"),
    (
        r"[(<]?(null|none|nil|undefined|unknown|nan|<na>|n/a)[)>]?|\\n|-+|\?+|\[object object\]|true|false",
        "stands for a missing value, not for an id; fill it in or leave it empty",
    ),
    (
        r"\d{1,3}(([,\u00a0\u202f'\u2019]\d{3})+|(\.\d{3}){1,2})",
        f"is a number whose digits a spreadsheet has grouped; {_AS_TEXT}",
    ),
    (r"mailto:.+@.+|'.+@.+'", "still has a link's or a mail program's marks on its address; take those off"),
    (
        rf".*(\ufffd|(?-i:{_MISREAD})).*",
        "has a letter that was lost in a change of encoding; export it again as UTF-8",
    ),
]
_DAMAGED = re.compile("|".join(f"(?P<rule{at}>{pattern})" for at, (pattern, _) in enumerate(_DAMAGE)), re.I | re.S)
_LIST = re.compile(r"[,;|\t\r\n]|^\[")
_LIST_BEFORE_NAME = re.compile(r"[;|\t\r\n]|[\d_].*,")
_KEPT_WHOLE = r'"[^"]*"(?=\s*<)|@[^\s@<>(),;|]+\s*\([^()]*\)'
_MAY_BE_A_NAME = re.compile(r"(?:[^\W\d_]|[ .'\u2019-])+")
_UNQUOTED_MAILBOX = re.compile(r'[^"<]*<.*>', re.S)


def damage(name: str) -> str | None:
    """Says what is wrong, if this is not the id that was meant."""
    if len(name.encode()) > limits.ID_BYTES:
        return f"an id is longer than {limits.ID_BYTES} bytes; check the quotes and the column"
    found = _DAMAGED.fullmatch(name.strip())
    return f"{name!r} {_DAMAGE[int(found.lastgroup.removeprefix('rule'))][1]}" if found and found.lastgroup else None


def may_be_a_list(value: str) -> bool:
    """A display name may hold a comma, as in `Lee, Ann`. Any other mark in it must be in quotes."""
    if spellings.names_several(value):
        return True
    text = spellings.with_commas(visible(value).replace("\N{ARABIC SEMICOLON}", ";"))
    if spellings.address_of(value):
        return bool(_LIST_BEFORE_NAME.search(re.sub(_KEPT_WHOLE, "", text.strip())))
    return bool(_LIST.search(text))


def split(value: str, separator: str) -> list[str]:
    """Parts a list of people, but not inside a quoted display name, or a remark after an address."""
    pieces = re.findall(rf"(?:{_KEPT_WHOLE}|(?!{re.escape(separator)}).)+|{re.escape(separator)}", value, re.S)
    parts = [piece.strip() for piece in pieces if piece != separator and piece.strip()]
    for before, part in pairwise(parts) if separator.strip() in ("", ",") else ():
        if _MAY_BE_A_NAME.fullmatch(before) and _UNQUOTED_MAILBOX.fullmatch(part):
            raise ValueError(f"{before!r} may be a person, or part of the name in {part!r}; put quotes around the name")
    return parts
