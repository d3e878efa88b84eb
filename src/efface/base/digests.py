"""Keyed digests: the only form in which an id appears outside a custodian."""

import hashlib
from collections.abc import Iterator
from functools import cached_property
from typing import Literal

from efface.base.errors import Unavailable

DIGEST_BYTES = 16
WRITE_DIGEST_BYTES = 6
SENDER_DIGEST_BYTES = 4
PREFIX_BYTES = 8  # that all item keys of one record share. They choose its shard, and are a scan's cursor

Named = Literal[
    "subject", "record", "artifact", "everything", "redaction", "field", "alias", "dotted", "near", "request", "hold"
]


class Digests:
    """Maps ids to 16-byte digests under the cluster's audit key."""

    def __init__(self, key: bytes) -> None:
        """With an empty key it makes no digest until it is unlocked."""
        self._key = key

    @property
    def is_locked(self) -> bool:
        return not self._key

    def unlock(self, key: bytes) -> None:
        self._key = key

    @cached_property
    def _keyed(self) -> hashlib.blake2b:
        if self.is_locked:
            raise Unavailable("this node has yet to get the audit key from the other nodes")
        return hashlib.blake2b(key=self._key, digest_size=DIGEST_BYTES, person=b"efface-id-v1")

    def tenant(self, name: str) -> bytes:
        return self._digest(b"tenant\0" + name.encode())

    def of(self, tenant: bytes, kind: Named, name: str = "") -> bytes:
        """The digest of an id in a tenant. In hex, it is also the id of that target's erasure."""
        return self._digest(b"%b\0%b%b" % (kind.encode(), tenant, name.encode()))

    def of_write(self, sender: str, item: bytes) -> bytes:
        """A digest that is the same for each try of one write."""
        return self._digest(b"write\0%b\0%b" % (sender.encode(), item))[:WRITE_DIGEST_BYTES]

    def of_sender(self, sender: str) -> bytes:
        return self._digest(b"sender\0%b" % sender.encode())[:SENDER_DIGEST_BYTES]

    def of_search(self, scope: bytes, message: bytes) -> bytes:
        """For a cursor: of a search in a tenant, or of a hit in a search. The scope is that one's digest."""
        return self._digest(b"search\0%b%b" % (scope, message))

    def _digest(self, message: bytes) -> bytes:
        state = self._keyed.copy()
        state.update(message)
        return state.digest()


def redaction_name(record: str, revision: int) -> str:
    return f"{revision} {record}"


def unpack(packed: bytes) -> Iterator[bytes]:
    """The digests in a concatenation of them."""
    return (packed[at : at + DIGEST_BYTES] for at in range(0, len(packed), DIGEST_BYTES))


def united(packed: bytes, more: bytes) -> bytes:
    return b"".join(dict.fromkeys([*unpack(packed), *unpack(more)]))
