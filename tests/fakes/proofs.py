"""What a scripted node needs to pass for one that knows the client's token."""

import json
from urllib.parse import parse_qsl

import msgspec

from efface.api import node_proof


def proof_for(target: str, tokens: tuple[str, ...] = ()) -> dict | None:
    """None unless this path and query ask for one."""
    path, _, query = target.partition("?")
    if not path.endswith(node_proof.PATH):
        return None
    asked = msgspec.convert(dict(parse_qsl(query)), node_proof.AskProof, strict=False)
    secrets = {node_proof.secret_of(token.encode()) for token in ("t", "token", *tokens)}
    (secret,) = (each for each in secrets if each.hex().startswith(asked.hint))
    return msgspec.to_builtins(node_proof.prove(secret, asked, direct=True))


def proof_reply(request: bytes) -> bytes:
    body = json.dumps(proof_for(request.split()[1].decode())).encode()
    return b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%b" % (len(body), body)
