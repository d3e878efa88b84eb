"""Seals the archive's own records: key files, indexes, the catalog and the copy of the log."""

import secrets
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from efface.bundle.stores.objects import ArchiveError

_FORMAT = b"efface-sealed-1\n"
_NONCE_BYTES = 12

T = TypeVar("T")


def new_key() -> bytes:
    return secrets.token_bytes(32)


def seal(key: bytes, name: str, record: object) -> bytes:
    """The name is bound in, so that one object cannot stand in for another."""
    nonce = secrets.token_bytes(_NONCE_BYTES)
    return _FORMAT + nonce + AESGCM(key).encrypt(nonce, msgspec.msgpack.encode(record), name.encode())


def unseal(key: bytes, name: str, sealed: bytes, kind: type[T]) -> T:
    if not sealed.startswith(_FORMAT):
        raise ArchiveError(f"{name} is damaged, or in a format that this release does not read")
    rest = memoryview(sealed)[len(_FORMAT) :]
    try:
        plain = AESGCM(key).decrypt(rest[:_NONCE_BYTES], rest[_NONCE_BYTES:], name.encode())
    except (InvalidTag, ValueError):
        raise ArchiveError(f"{name} is damaged, or was sealed with another key") from None
    return msgspec.msgpack.decode(plain, type=kind)
