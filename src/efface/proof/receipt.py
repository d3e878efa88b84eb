"""A custodian's signed word that its shards are clean through a position of the log."""

from collections.abc import Sequence
from typing import TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct
from msgspec.structs import replace

from efface.proof.custody import Clean
from efface.proof.documents import Endorsement, Signed, SignedReceipt, canonical, rfc3339, signed_part

S = TypeVar("S", bound=Signed)


class Receipt(Struct, frozen=True):
    """The compact form that the control log carries."""

    cluster: str
    custodian: str
    kind: str  # "node" or "snapshots"
    incarnation: int
    position: int
    shards: list[int]
    at_ms: int
    public_key: bytes
    endorsement: bytes
    signature: bytes

    def document(self) -> SignedReceipt:
        return SignedReceipt(
            format="efface-receipt-1",
            cluster=self.cluster,
            custodian=self.custodian,
            kind=self.kind,
            incarnation=str(self.incarnation),  # a name, which may be too large for a JSON number
            position=self.position,
            shards=self.shards,
            at=rfc3339(self.at_ms),
            public_key=self.public_key.hex(),
            endorsement=self.endorsement.hex(),
            signature=self.signature.hex(),
        )


class Signer:
    """Signs with one node's key, and attaches the cluster key's endorsement of it."""

    def __init__(self, cluster_id: str, cluster_signing_key: bytes, node_signing_key: bytes) -> None:
        self.cluster = cluster_id
        self._key = Ed25519PrivateKey.from_private_bytes(node_signing_key)
        self._public_key = self._key.public_key().public_bytes_raw()
        vouched = Endorsement(format="efface-endorsement-1", cluster=cluster_id, public_key=self._public_key.hex())
        self._endorsement = Ed25519PrivateKey.from_private_bytes(cluster_signing_key).sign(canonical(vouched))

    def receipt(
        self,
        custodian: str,
        kind: str,
        incarnation: int,
        clean: Sequence[Clean],
        at_ms: int,
        through: int | None = None,
    ) -> Receipt:
        """For the shards that were found clean, and no further than all of them were, or than `through`."""
        position, shards = min(each.position for each in clean), sorted({each.shard for each in clean})
        position = position if through is None else min(position, through)
        unsigned = Receipt(
            self.cluster, custodian, kind, incarnation, position, shards, at_ms,
            self._public_key, self._endorsement, b"",
        )  # fmt: skip
        return replace(unsigned, signature=self._key.sign(signed_part(unsigned.document())))

    def sign(self, kind: type[S], **fields: object) -> S:
        """Makes a document of this kind from its own fields."""
        unsigned = kind(
            cluster=self.cluster,
            public_key=self._public_key.hex(),
            endorsement=self._endorsement.hex(),
            signature="",
            **fields,
        )
        return replace(unsigned, signature=self._key.sign(signed_part(unsigned)).hex())
