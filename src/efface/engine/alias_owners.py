"""Whose each alias is in one slice (base/aliases.py). The catalog keeps it in step with its markers."""

from collections.abc import Collection, Iterator

from efface.base.aliases import AliasDigests
from efface.base.digests import unpack


def _indexed(stored: bytes) -> Iterator[bytes]:
    aliases = AliasDigests.decode(stored)
    return unpack(aliases.exact + aliases.near)


class AliasOwners:
    __slots__ = ("_owners",)

    def __init__(self) -> None:
        self._owners: dict[bytes, bytes | dict[bytes, None]] = {}  # nearly every alias has one owner

    def of(self, alias: bytes) -> Collection[bytes]:
        """The keys of the hidden records that hold it."""
        owners = self._owners.get(alias, ())
        return (owners,) if isinstance(owners, bytes) else owners

    def add(self, key: bytes, aliases: bytes) -> None:
        """They are distinct, and it has none of them yet."""
        for alias in _indexed(aliases):
            owners = self._owners.setdefault(alias, key)
            if isinstance(owners, dict):
                owners[key] = None
            elif owners != key:
                self._owners[alias] = {owners: None, key: None}

    def remove(self, key: bytes, aliases: bytes) -> None:
        for alias in _indexed(aliases):
            owners = self._owners[alias]
            if isinstance(owners, dict) and len(owners) > 1:
                del owners[key]
            else:
                del self._owners[alias]
