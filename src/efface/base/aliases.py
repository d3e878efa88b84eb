"""An *alias* is another id by which a privacy request may name a subject, such as the address of `user-17`.

Her hidden record (hidden_records.py) holds them, as digests only. So what `spelling` returns must never change.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

from efface.base.digests import DIGEST_BYTES, Digests, united, unpack
from efface.base.near import forms_of, near_forms, sought_in_text
from efface.base.phones import in_ascii
from efface.base.spellings import SubjectMatch, address_of, fold

_INTERNATIONAL = re.compile(r"\+[ (]?[1-9](?:[ ./()-]{0,3}[0-9]){6,14}")
_BEFORE_PLUS = re.compile(r"\A\s*\(\s*(?=\+)")
_NO_DIGIT = re.compile("[^0-9]")
_DOTLESS = "\N{LATIN SMALL LETTER DOTLESS I}"
_LABELS = [place.to_bytes(DIGEST_BYTES) for place in (1, 2, 3)]  # one precedes each later part that is not empty


class AliasDigests(NamedTuple):
    """Of one subject's aliases. Release 0.4.0 stored only the first part, and takes all parts for that."""

    exact: bytes = b""  # by which a request matches her
    near: bytes = b""  # of their near forms
    sought: bytes = b""  # as subjects: the addresses and numbers' keys, by which mentions are tagged
    ids: bytes = b""  # as subjects: all their other spellings. With `number_digests`, which are nobody's id

    @classmethod
    def of(cls, digests: Digests, tenant: bytes, match: SubjectMatch, aliases: Iterable[str]) -> "AliasDigests":
        exact, near, sought, ids = (set[bytes]() for _ in cls._fields)
        for alias in aliases:
            exact.update(alias_digests(digests, tenant, alias))
            if _DOTLESS in (address := address_of(alias) or ""):
                exact.add(dotted_digest(digests, tenant, address))
            near.update(digests.of(tenant, "near", form) for form in near_forms(alias).difference(spellings(alias)))
            ids.update(digests.of(tenant, "subject", each) for each in (fold(alias, match), contact_in(alias)) if each)
            if mention := sought_in_text(alias):
                sought.add(digests.of(tenant, "subject", mention))
            ids.update(number_digests(digests, tenant, alias, near_forms(alias)))
        return cls(*(b"".join(sorted(part)) for part in (exact, near, sought, ids - sought)))

    @classmethod
    def decode(cls, stored: bytes) -> "AliasDigests":
        parts, place = [b""] * len(cls._fields), 0
        for digest in unpack(stored):
            if digest in _LABELS:
                place = digest[-1]
            else:
                parts[place] += digest
        return cls(*parts)

    def encode(self) -> bytes:
        return self.exact + b"".join(label + part for label, part in zip(_LABELS, self[1:], strict=True) if part)

    def union(self, other: "AliasDigests") -> "AliasDigests":
        return AliasDigests(*map(united, self, other))

    @property
    def as_subjects(self) -> bytes:
        return self.sought + self.ids


def contact_in(name: str) -> str | None:
    """The folded e-mail address or international phone number that the id is. Those mean one person in all tenants."""
    return _number_in(_BEFORE_PLUS.sub("", in_ascii(name))) or address_of(name)


def _number_in(name: str) -> str | None:
    return "+" + _NO_DIGIT.sub("", name) if _INTERNATIONAL.fullmatch(name.strip()) else None


def spelling(alias: str) -> str:
    """Whatever the tenant's `subject_match`."""
    return _number_in(alias) or address_of(alias) or alias


def spellings(alias: str) -> list[str]:
    """`spelling` knows a number only in plain ASCII, so one in another layout also goes by its digits."""
    return sorted({spelling(alias), contact_in(alias) or spelling(alias)})


def alias_digest(digests: Digests, tenant: bytes, alias: str) -> bytes:
    """No tombstone has it, so the erasure of a subject with this id leaves it alone."""
    return digests.of(tenant, "alias", spelling(alias))


def alias_digests(digests: Digests, tenant: bytes, alias: str) -> list[bytes]:
    return [digests.of(tenant, "alias", each) for each in spellings(alias)]


def number_digests(digests: Digests, tenant: bytes, name: str, forms: Iterable[str]) -> list[bytes]:
    """Of these forms, if the name is a number. They tell the countries apart whose numbers are sought by one key."""
    is_number = sought_in_text(name, its := forms_of(name)) == its.key
    return [digests.of(tenant, "near", form) for form in forms] if is_number else []


def dotted_digest(digests: Digests, tenant: bytes, address: str) -> bytes:
    """Of a folded address with a dot on each i. It matches nobody, but shows that capitals may mean another mailbox."""
    return digests.of(tenant, "dotted", address.replace(_DOTLESS, "i"))
