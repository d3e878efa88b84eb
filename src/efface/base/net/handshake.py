"""How each end of a connection shows which node it is, and decides whether to believe the other.

    caller -> nonce;  listener -> nonce and greeting;  caller -> greeting

The cluster's secret only tells one cluster from another: a node that has been removed still knows it.
"""

import asyncio
import hmac
import math
import time

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct

from efface.base.config.authority import is_endorsed, is_signature
from efface.base.config.settings import Admission
from efface.base.net import wire
from efface.base.net.allow_list import AllowList
from efface.base.versions import SPOKEN, Versions


class Stranger(Exception):
    """The other end is not to be spoken to. The message says why."""


class Withdrawn(Stranger):
    """It has proved who it is, and is no member any more."""


class Greeting(Struct, frozen=True):
    node: str
    admission: Admission  # with no endorsement, unless the node's folder came with one
    proof: bytes  # of the cluster's secret
    signature: bytes
    speaks: Versions
    era: int
    listened_s: float  # for how long its process has held its ports


_decode = msgspec.msgpack.Decoder(Greeting).decode


class Identity:
    def __init__(self, cluster: str, secret: bytes, node: str, seed: bytes, admission: Admission | None) -> None:
        self.node, self.allow_list, self.speaks, self.era = node, AllowList(), SPOKEN, 0
        self.listens_since_s = -math.inf
        self._cluster, self._secret, self._key = cluster, secret, Ed25519PrivateKey.from_private_bytes(seed)
        self._admission = admission or Admission(self._key.public_key().public_bytes_raw(), 0, b"")

    def greet(self, side: bytes, listener: str, nonces: bytes) -> bytes:
        listened_s = time.monotonic() - self.listens_since_s
        draft = Greeting(self.node, self._admission, b"", b"", self.speaks, self.era, listened_s)
        message = _transcript(side, draft, listener, nonces)
        proof = hmac.digest(self._secret, message, "sha256")
        return wire.encode(msgspec.structs.replace(draft, proof=proof, signature=self._key.sign(message)))

    def hear(self, side: bytes, listener: str, nonces: bytes, body: bytes, transport: asyncio.Transport) -> Greeting:
        """Returns only if the greeting is a member's."""
        try:
            greeting = _decode(body)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            raise Stranger("it is no node") from None
        node, message = greeting.node, _transcript(side, greeting, listener, nonces)
        if not hmac.compare_digest(greeting.proof, hmac.digest(self._secret, message, "sha256")):
            raise Stranger("another node or another cluster answers at its address")
        if side == b"listener" and node != listener.partition("/")[0]:
            raise Stranger("another node answers at its address")
        # Or whoever has any certificate of the cluster could pass two members' greetings on, and read what follows.
        shown = transport.get_extra_info("peercert")
        if shown and (("commonName", node),) not in shown["subject"]:
            raise Stranger("it shows another node's TLS certificate")
        if not is_signature(greeting.admission.public_key, greeting.signature, message):
            raise Stranger("its signature is wrong")
        if not greeting.speaks.meets(self.speaks):
            raise Stranger(f"it speaks {greeting.speaks}, and this release speaks {self.speaks}")
        if greeting.era != self.era and listener.split("/")[1:2] != ["supervisor"]:
            raise Stranger("one of the two nodes has yet to hear that the control store was made anew")
        self.check(side, greeting)
        return greeting

    def check(self, side: bytes, greeting: Greeting) -> None:
        """Returns only if a node that has proved its key is a member, as far as this process knows by now."""
        node, allow_list = greeting.node, self.allow_list
        if node != self.node and node in allow_list.withdrawn:
            raise Withdrawn("it has been removed from the cluster")
        if known := self._admission.public_key if node == self.node else allow_list.keys.get(node):
            if greeting.admission.public_key != known:
                raise Stranger("its key is not the one that the log admitted")
        # A node that was down knows nothing of those added since, and may need them to catch up. It calls only
        # names that a member gave it, and takes a call on the operator's word.
        elif (
            side == b"caller"
            and allow_list.operator_key
            and not is_endorsed(allow_list.operator_key, self._cluster, node, greeting.admission)
        ):
            raise Stranger("the operator has not endorsed its key")


def _transcript(side: bytes, greeting: Greeting, listener: str, nonces: bytes) -> bytes:
    return b"efface-greeting\0%b\0%b\0%d\0%d\0%d\0%r\0%b\0%b" % (
        side,
        greeting.node.encode(),
        *greeting.speaks,
        greeting.era,
        greeting.listened_s,
        listener.encode(),
        nonces,
    )
