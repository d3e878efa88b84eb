"""Any user of a machine can listen on a stopped node's port. So a plain connection on loopback begins with a proof."""

import errno
import hmac
import ipaddress
import secrets
import socket
from contextlib import suppress
from urllib.parse import urlencode

import msgspec

from efface.api import node_proof
from efface.api.schemas import Failure
from efface.client.access import Node
from efface.client.response import Response

REPLY_BYTES = 1 << 16


class Unproven(ConnectionRefusedError):
    """Nothing but the challenge was sent. `response` is what came in place of a proof, from nobody knows whom."""

    def __init__(self, cause: str, response: Response) -> None:
        super().__init__(errno.ECONNREFUSED, cause)
        self.response = response


class Challenge:
    def __init__(self, node: Node, host: str, port: int) -> None:
        self._secret, self._received = node.secret, 0
        self._asked = node_proof.AskProof(node.secret[: node_proof.HINT_BYTES].hex(), secrets.token_hex(32), host, port)
        path = f"{node_proof.PATH}?{urlencode(msgspec.structs.asdict(self._asked))}"
        self.request, self.response = node.without_token(node.secret).request(b"GET", path), Response()

    @classmethod
    def of(cls, node: Node, stream: socket.socket) -> "Challenge | None":
        """None if the connection needs none."""
        host, port = stream.getpeername()[:2]
        address = ipaddress.ip_address(host.removeprefix("::ffff:"))
        return cls(node, str(address), port) if address.is_loopback and not node.tls else None

    def is_met(self, data: bytes) -> bool:
        """Takes the next bytes of the reply. Raises OSError unless that is, or may yet become, a node's.

        A proxy may close the connection after its reply. Nothing can then be known of the next one.
        """
        self._received += len(data)
        if not data:
            raise Unproven("the node closed the connection", Response())
        if self._received > REPLY_BYTES:
            raise Unproven("the reply is not efface's", Response())
        self.response.feed(data)
        if self.response.complete and (cause := self._objection()):
            raise Unproven(cause, self.response)
        return self.response.complete

    def _objection(self) -> str:
        response = self.response
        with suppress(msgspec.DecodeError, UnicodeError, RecursionError):
            if response.status != 200:
                problem = msgspec.json.decode(response.body, type=Failure).error
                if problem.code != "no_such_path":
                    return problem.message
                self.response = Response()
                return (
                    "it gives no proof that it is a node, since no endpoint has this path. A proxy must not rewrite"
                    " paths. If it is one of 0.2.0 or earlier, upgrade it first"
                )
            given = msgspec.json.decode(response.body, type=node_proof.NodeProof)
            expected = node_proof.prove(self._secret, self._asked, given.direct)
            if hmac.compare_digest(given.proof.encode(), expected.proof.encode()):
                return "the node is stopping" if given.direct and not response.keep_alive else ""
        return f"HTTP {response.status}, from something other than an efface node"
