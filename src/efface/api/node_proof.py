"""How a node shows a client that it is no stranger, where no TLS does (journal/node-proofs.md).

They share a secret that the client has never sent: the hash of its token, or of the recovery key's public half.
"""

import hashlib
import hmac
from typing import Annotated

from msgspec import Meta

from efface.api.recovery import Hex32
from efface.api.schemas import Reply, Request

PATH = "/v1/node-proof"
HINT_BYTES = 8


class AskProof(Request):
    """`hint` is the start of the token's SHA-256. `host` and `port` are the address that the caller has reached."""

    hint: Annotated[str, Meta(pattern="^[0-9a-f]{16}$", max_length=16)]
    nonce: Hex32
    host: Annotated[str, Meta(pattern="^[0-9a-f.:]+$", max_length=45)]
    port: Annotated[int, Meta(ge=1, le=65535)]


class NodeProof(Reply):
    """`direct` says that the address is this node's own, and not a proxy's."""

    direct: bool
    proof: str


def secret_of(credential: bytes) -> bytes:
    return hashlib.sha256(credential).digest()


def prove(secret: bytes, asked: AskProof, direct: bool) -> NodeProof:
    message = f"efface-node-proof-1 {asked.nonce} {asked.host} {asked.port} {direct:d}"
    return NodeProof(direct, hmac.digest(secret, message.encode(), "sha256").hex())
