"""cluster.pub: all that an auditor must take from the operator.

It begins with the operator's public key in PEM form. A second block follows, which the key signs. It vouches for the
log of completions so far, and says what is asked of later certificates. It cannot know which nodes leave afterwards,
so for those certificates it lasts only a year. Earlier releases wrote no date, and often no second block.
"""

import base64
import re
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import msgspec
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec import Struct

from efface.base.config.authority import is_signature

FILE = "cluster.pub"
ROOT_BYTES = 16  # of each earlier head's root. Nobody can aim a new tree at one of them.
LASTS_S = 366 * 24 * 3600
UNDATED_MS = 1_799_452_800_000  # 2027-01-09, the day of the last release that wrote no date, stands for a missing one

_FORMAT = b"efface-charter-1\n"
_BLOCK = re.compile(rb"-----BEGIN EFFACE CHARTER-----(.*)-----END EFFACE CHARTER-----", re.DOTALL)
_SIGNATURE_BYTES = 64


class Charter(Struct, frozen=True):
    signatures: int = 1  # the fewest nodes that must sign, whatever their endorsements say
    earlier_keys: tuple[bytes, ...] = ()
    size: int = 0  # of the log's last head until then
    root: bytes = b""
    roots: bytes = b""  # of that head and of every one before it, since a certificate may show any of them
    outgoing: tuple[str, ...] = ()  # the nodes that have left or are to leave, and sign nothing among themselves
    written_ms: int = 0

    @classmethod
    def of(
        cls,
        signatures: int,
        earlier_keys: tuple[bytes, ...],
        heads: Sequence[tuple[int, bytes]],
        outgoing: Iterable[str],
    ) -> "Charter":
        """One that vouches for these heads, each given by its size and root."""
        size, root = max(heads, default=(0, b""))
        roots = b"".join(each[:ROOT_BYTES] for _, each in heads)
        return cls(signatures, earlier_keys, size, root, roots, tuple(sorted(outgoing)))

    @property
    def has_expired(self) -> bool:
        """By the reader's clock, since whoever signs a certificate also chooses its times."""
        return bool(self.written_ms) and time.time() > self.written_ms / 1000 + LASTS_S

    def vouches_for(self, root: bytes) -> bool:
        wanted = root[:ROOT_BYTES]
        return any(self.roots.startswith(wanted, at) for at in range(0, len(self.roots), ROOT_BYTES))


def raised_signatures(needed: int, endorsed: Iterable[int]) -> int:
    """A charter asks for more than one only if some node's endorsement asks too few.

    Otherwise it would only refuse the certificates of a cluster that is later restored on fewer nodes.
    """
    return needed if min(endorsed, default=1) < needed else 1


@dataclass(frozen=True)
class Trust:
    key: bytes
    charter: Charter = field(default_factory=Charter)
    is_current: bool = False  # on the operator's word, whatever its age


def encode(key: Ed25519PrivateKey, charter: Charter) -> bytes:
    pem = key.public_key().public_bytes(serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo)
    body = _FORMAT + msgspec.msgpack.encode(msgspec.structs.replace(charter, written_ms=int(time.time() * 1000)))
    block = base64.encodebytes(body + key.sign(body))
    return b"%b-----BEGIN EFFACE CHARTER-----\n%b-----END EFFACE CHARTER-----\n" % (pem, block)


def decode(text: bytes) -> Trust:
    """Raises ValueError, with what is wrong."""
    try:
        loaded = serialization.load_pem_public_key(text.partition(b"-----BEGIN EFFACE")[0])
    except (ValueError, UnsupportedAlgorithm):
        loaded = None
    if not isinstance(loaded, Ed25519PublicKey):
        raise ValueError("not an Ed25519 public key in PEM form")
    key = loaded.public_bytes_raw()
    if b"EFFACE CHARTER" not in text:
        return Trust(key, Charter(written_ms=UNDATED_MS))
    signed = base64.b64decode(block[1]) if (block := _BLOCK.search(text)) else b""
    body, signature = signed[:-_SIGNATURE_BYTES], signed[-_SIGNATURE_BYTES:]
    if not is_signature(key, signature, body):
        raise ValueError("damaged: its key has not signed its charter")
    if not body.startswith(_FORMAT):
        raise ValueError("from a later release")
    charter = msgspec.msgpack.decode(body[len(_FORMAT) :], type=Charter)
    return Trust(key, msgspec.structs.replace(charter, written_ms=charter.written_ms or UNDATED_MS))
