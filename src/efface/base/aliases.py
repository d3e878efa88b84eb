"""An *alias* is another id by which a privacy request may name a subject, such as the address of `user-17`.

Her hidden record (hidden_records.py) holds them, as digests only. So what `spelling` returns must never change.
"""

import re

from efface.base.digests import Digests
from efface.base.spellings import address_of

_INTERNATIONAL = re.compile(r"\+[ (]?[1-9](?:[ ./()-]{0,3}[0-9]){6,14}")
_NO_DIGIT = re.compile("[^0-9]")


def contact_in(name: str) -> str | None:
    """The folded e-mail address or international phone number that the id is. Those mean one person in all tenants."""
    return "+" + _NO_DIGIT.sub("", name) if _INTERNATIONAL.fullmatch(name.strip()) else address_of(name)


def spelling(alias: str) -> str:
    """Whatever the tenant's `subject_match`."""
    return contact_in(alias) or alias


def alias_digest(digests: Digests, tenant: bytes, alias: str) -> bytes:
    """No tombstone has it, so the erasure of a subject with this id leaves it alone."""
    return digests.of(tenant, "alias", spelling(alias))
