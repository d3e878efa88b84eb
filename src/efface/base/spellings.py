"""When two subject ids name one person, and when one id names several (journal/spellings.md).

What `fold` returns goes into tombstones, which never expire, so its result for a given id must never change.
"""

import re
import unicodedata
from collections.abc import Iterator
from typing import Literal

from efface.base.text import visible

SubjectMatch = Literal["email", "exact"]

SEVERAL = "may name several people; give each person as an id of their own"

_LOCAL = r"""[^\s@<>()\[\]\\,;:"]"""
_LABEL = r"[^\s!-,./:-@\[-`{-~]+"  # of ASCII, only letters, digits and the hyphen
_ADDRESS = rf"{_LOCAL}+@(?:{_LABEL}\.)+(?![0-9]){_LABEL}"
_ANY_ADDRESS = re.compile(rf"({_ADDRESS})|{_LOCAL}+")  # what begins none is passed over whole, or it would be quadratic
_NAME = r"""(?:"(?:[^"\\]|\\.)*"|[^<>;"\r\n])*"""
_MAILBOX = re.compile(rf"({_ADDRESS})(?:\s*\([^()]*\))?|{_NAME}<\s*({_ADDRESS})\s*>")
_LIST_MARK = re.compile(r"[,;\r\n]")
_OTHER_COMMA = re.compile("[\N{IDEOGRAPHIC COMMA}\N{ARABIC COMMA}\N{ARABIC SEMICOLON}]")
_BETWEEN_ADDRESSES = re.compile(r"(@[\w.-]+\.[A-Za-z]+)[^\x00-\x7f]+(?=[\w.+-]+@)", re.ASCII)


def fold(subject: str, match: SubjectMatch = "email") -> str:
    """The spelling under which a tenant knows this subject."""
    return (match == "email" and address_of(subject)) or subject


def address_of(subject: str) -> str | None:
    """The folded address, if the id is one e-mail address, with or without a display name."""
    if subject.isascii() and "@" not in subject:
        return None
    text = visible(subject).strip()
    if not (mailbox := _MAILBOX.fullmatch(text)):
        return None
    address = lower_case(mailbox[1] or mailbox[2])
    return address if text.count("@") == 1 or set(addresses_of(text)) == {address} else None


def parts_between_capital_is(subject: str) -> list[str]:
    """Of the id's address, without its display name. None unless that has an `I`."""
    if "I" not in subject or not address_of(subject) or not (mailbox := _MAILBOX.fullmatch(visible(subject).strip())):
        return []
    return parts if len(parts := (mailbox[1] or mailbox[2]).split("I")) > 1 else []


def may_be_capitals_of(subject: str, address: str) -> bool:
    """Whether the id gives this folded address if some of its `I`s are read as dotless. `fold` takes all as dotted."""
    parts = (re.escape(lower_case(part)) for part in parts_between_capital_is(subject))
    pattern = "[i\N{LATIN SMALL LETTER DOTLESS I}]".join(parts)
    return address != address_of(subject) and bool(re.fullmatch(pattern, address))


def with_commas(text: str) -> str:
    """With a comma for each mark of another script that parts a list. `fold` takes those for letters."""
    return text if text.isascii() else _BETWEEN_ADDRESSES.sub(r"\1,", _OTHER_COMMA.sub(",", text))


def names_several(subject: str) -> bool:
    """Whether the id holds two addresses, or is a list with an address in it, in any script."""
    parted = subject if subject.isascii() else with_commas(visible(subject))
    return is_ascii_list(subject) or (parted != subject and is_ascii_list(parted))


def is_ascii_list(subject: str) -> bool:
    """As `names_several`, by ASCII's marks alone. No `email` tenant holds such an id, and `fold` leaves it as it is."""
    if (subject.isascii() and "@" not in subject) or address_of(subject):
        return False
    text = visible(subject).strip()
    found = set(addresses_of(text))
    return len(found) > 1 or bool(found and _LIST_MARK.search(text))


def lower_case(address: str) -> str:
    """Unlike `caseless`, it keeps apart what may be two mailboxes, such as a sharp s and `ss`."""
    if address.isascii():
        return address.lower()
    letters = (letter if len(letter.casefold()) > 1 else letter.casefold() for letter in address.lower())
    return unicodedata.normalize("NFKC", "".join(letters).replace("i\N{COMBINING DOT ABOVE}", "i"))


def addresses_of(text: str) -> Iterator[str]:
    return (lower_case(address.strip("'")) for address in _ANY_ADDRESS.findall(text) if address)
