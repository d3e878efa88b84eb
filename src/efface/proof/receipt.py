"""A custodian's signed word that its shards are clean through a position of the log."""

from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import UNSET, Struct
from msgspec.structs import replace

from efface.base.config.authority import certificate_seed, is_signature, public_key_of
from efface.base.config.settings import Admission
from efface.proof.custody import Clean
from efface.proof.documents import Endorsement, Signed, SignedReceipt, canonical, own_canonical, rfc3339, signed_part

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
    node: str = ""  # that signed it
    signatures: int = 0  # as in its endorsement; 0 in one that names no node
    log: bytes = b""

    def is_signed(self) -> bool:
        return is_signature(self.public_key, self.signature, signed_part(self.document()))

    def document(self) -> SignedReceipt:
        return SignedReceipt(
            format="efface-receipt-2" if self.log else "efface-receipt-1",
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
            node=self.node if self.signatures else UNSET,
            signatures=self.signatures or UNSET,
            log=self.log.hex() or UNSET,
        )


def shared_admission(cluster_id: str, cluster_signing_key: bytes, node_signing_key: bytes) -> Admission:
    """How a node of an earlier release endorses itself, until the cluster's keys are rotated."""
    public_key = public_key_of(node_signing_key)
    vouched = Endorsement(format="efface-endorsement-1", cluster=cluster_id, public_key=public_key.hex())
    return Admission(public_key, 0, Ed25519PrivateKey.from_private_bytes(cluster_signing_key).sign(canonical(vouched)))


class Signer:
    """Signs with one node's key, and attaches the endorsement that `admission` gives at the time.

    `link` gives the hash of the control log's entry at a position. `secret` gives the certificate secret, which a
    node needs if its admission has a key for certificates.
    """

    def __init__(
        self,
        cluster_id: str,
        node: str,
        seed: bytes,
        admission: Callable[[], Admission],
        link: Callable[[int], bytes],
        secret: Callable[[], bytes] = bytes,
    ) -> None:
        self.cluster, self._node, self._admission, self._link = cluster_id, node, admission, link
        self._seed, self._secret = seed, secret
        self._key_of = lru_cache(1)(Ed25519PrivateKey.from_private_bytes)

    def _credentials(self) -> tuple[Ed25519PrivateKey, Admission]:
        admission = self._admission()
        seed = certificate_seed(self._secret(), self._seed) if admission.certificate_key else self._seed
        return self._key_of(seed), admission.for_certificates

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
        key, admission = self._credentials()
        unsigned = Receipt(
            self.cluster, custodian, kind, incarnation, position, shards, at_ms,
            admission.public_key, admission.endorsement, b"", self._node, admission.signatures, self._link(position),
        )  # fmt: skip
        return replace(unsigned, signature=key.sign(signed_part(unsigned.document())))

    def sign(self, kind: type[S], **fields: object) -> S:
        """Makes a document of this kind from its own fields."""
        key, admission = self._credentials()
        unsigned = kind(
            cluster=self.cluster,
            public_key=admission.public_key.hex(),
            endorsement=admission.endorsement.hex(),
            signature="",
            node=self._node if admission.signatures else UNSET,
            signatures=admission.signatures or UNSET,
            **fields,
        )
        return replace(unsigned, signature=key.sign(signed_part(unsigned, own_canonical)).hex())
