"""The key that an outside row carries for each of its records: the item key, the *birth* and the *life*, in hex.

The birth is the position of the last loss before the record was created. Without it, a record that a restore has lost,
and that is then written for somebody else, would have the key of the first person's rows.

The life rises when a deleted record is written again or deleted anew, and is left out while it is 0. The rest is the
key's *stem*. An erasure takes every life, so tasks name stems, and stores bar those.
"""

from collections.abc import Sequence
from contextlib import suppress

from efface.base.digests import DIGEST_BYTES, PREFIX_BYTES

WORD_BYTES = 4
STEM_BYTES = DIGEST_BYTES + WORD_BYTES
KEY_BYTES = STEM_BYTES + WORD_BYTES
STEM_LETTERS = 2 * STEM_BYTES
_FIRST_LIFE = bytes(WORD_BYTES).hex()
_NO_KEY = b"\xff" * KEY_BYTES


def packed_birth(position: int, life: int = 0) -> bytes:
    """What follows the item key. Births are only compared for equality, so their low bits are enough."""
    return b"".join([(word % (1 << 8 * WORD_BYTES)).to_bytes(WORD_BYTES, "little") for word in (position, life)])


def key_text(item_key: bytes, birth: bytes) -> str:
    return (item_key + birth).hex().removesuffix(_FIRST_LIFE)


def record_of(key: str) -> str:
    """What all keys of one record share, across its redactions and losses."""
    return key[: 2 * PREFIX_BYTES]


def stem_of(key: str) -> str:
    return key[:STEM_LETTERS]


def is_key(text: str) -> bool:
    return pack_keys([text]) != _NO_KEY


def life_in(packed_key: bytes) -> int:
    return int.from_bytes(packed_key[STEM_BYTES:], "little")


def highest_life(keys: Sequence[str]) -> int:
    return max((life_in(bytes.fromhex(key)) for key in keys if len(key) > STEM_LETTERS), default=0)


def pack_keys(texts: Sequence[str]) -> bytes:
    """Text that is not exactly a key becomes a key of no record, since no task would name a row that carries it."""
    whole = [text + _FIRST_LIFE if len(text) == STEM_LETTERS else text for text in texts]
    with suppress(ValueError):
        packed = bytes.fromhex(joined := " ".join(whole))
        if len(packed) == len(texts) * KEY_BYTES and packed.hex(" ", KEY_BYTES) == joined:
            return packed
    return b"".join([pack_keys([text]) for text in texts]) if len(texts) > 1 else _NO_KEY
