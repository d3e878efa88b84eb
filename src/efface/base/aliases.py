"""An *alias* is another id by which a privacy request may name a subject, such as the address of `user-17`.

Her hidden record (hidden_records.py) holds them, as digests only. So what `spelling` returns must never change.
"""

import re
from collections.abc import Iterable

from efface.base.digests import Digests
from efface.base.spellings import address_of

_INTERNATIONAL = re.compile(r"\+[ (]?[1-9](?:[ ./()-]{0,3}[0-9]){6,14}")
_NO_DIGIT = re.compile("[^0-9]")
_DOTLESS = "\N{LATIN SMALL LETTER DOTLESS I}"


def contact_in(name: str) -> str | None:
    """The folded e-mail address or international phone number that the id is. Those mean one person in all tenants."""
    return "+" + _NO_DIGIT.sub("", name) if _INTERNATIONAL.fullmatch(name.strip()) else address_of(name)


def spelling(alias: str) -> str:
    """Whatever the tenant's `subject_match`."""
    return contact_in(alias) or alias


def alias_digest(digests: Digests, tenant: bytes, alias: str) -> bytes:
    """No tombstone has it, so the erasure of a subject with this id leaves it alone."""
    return digests.of(tenant, "alias", spelling(alias))


def dotted_digest(digests: Digests, tenant: bytes, address: str) -> bytes:
    """Of a folded address with a dot on each i. It matches nobody, but shows that capitals may mean another mailbox."""
    return digests.of(tenant, "dotted", address.replace(_DOTLESS, "i"))


def stored_digests(digests: Digests, tenant: bytes, aliases: Iterable[str]) -> bytes:
    found = set[bytes]()
    for alias in aliases:
        found.add(alias_digest(digests, tenant, alias))
        if _DOTLESS in (address := address_of(alias) or ""):
            found.add(dotted_digest(digests, tenant, address))
    return b"".join(sorted(found))
