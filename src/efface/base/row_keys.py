"""The key that an outside row carries for each of its records: the item key and the record's *birth*, in hex.

The birth is the position of the last loss before the record was created. Without it, a record that a restore has lost,
and that is then written for somebody else, would have the key of the first person's rows.
"""

from collections.abc import Sequence
from contextlib import suppress

from efface.base.digests import DIGEST_BYTES, PREFIX_BYTES

BIRTH_BYTES = 4
KEY_BYTES = DIGEST_BYTES + BIRTH_BYTES
_NO_KEY = b"\xff" * KEY_BYTES


def packed_birth(position: int) -> bytes:
    """Births are only compared for equality, so their low bits are enough."""
    return (position % (1 << 8 * BIRTH_BYTES)).to_bytes(BIRTH_BYTES, "little")


def key_text(item_key: bytes, birth: bytes) -> str:
    return (item_key + birth).hex()


def record_of(key: str) -> str:
    """What all keys of one record share, across its redactions and losses."""
    return key[: 2 * PREFIX_BYTES]


def pack_keys(texts: Sequence[str]) -> bytes:
    """Text that is not exactly a key becomes a key of no record, since no task would name a row that carries it."""
    with suppress(ValueError):
        packed = bytes.fromhex(joined := " ".join(texts))
        if len(packed) == len(texts) * KEY_BYTES and packed.hex(" ", KEY_BYTES) == joined:
            return packed
    return b"".join([pack_keys([text]) for text in texts]) if len(texts) > 1 else _NO_KEY
