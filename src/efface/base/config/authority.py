"""The operator's signing key. No node holds it: it endorses each node's own key, for that node's name alone.

It also endorses each node's key for certificates. That key is made from the node's own key and the certificate secret,
which only the keepers have (cluster/keys/common_keys.py). So a node's folder cannot sign a certificate, and no member
can sign for another. The secret follows from the signing key, so the operator keeps no further file.
"""

import hmac
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import rfc8785
from cryptography.exceptions import InvalidSignature, InvalidTag, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hpke, serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec.structs import replace

from efface.base.config.settings import Admission, Authority, ConfigError, NodeConfig

KEY_FILE = "signing.key"

SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_SEALED = b"efface-signing-key-1"


def public_key_of(seed: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw()


def is_signature(public_key: bytes, signature: bytes, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except (InvalidSignature, ValueError):
        return False
    return True


def certificate_secret(key: Ed25519PrivateKey) -> bytes:
    return hmac.digest(key.private_bytes_raw(), b"efface-certificate-secret-1", "sha256")


def certificate_seed(secret: bytes, node_seed: bytes) -> bytes:
    return hmac.digest(secret, b"efface-certificate-key-1" + node_seed, "sha256")


def is_certificate_secret(config: NodeConfig, admission: Admission, secret: bytes) -> bool:
    return public_key_of(certificate_seed(secret, config.node_signing_key)) == admission.certificate_key


def endorse(
    key: Ed25519PrivateKey, cluster: str, seeds: Mapping[str, bytes], nodes: int, *, has_keepers: bool = True
) -> dict[str, Admission]:
    """Admissions for the named nodes' own keys, in a cluster of so many. With no keepers, those keys certify too."""
    signatures = 2 if nodes >= 3 else 1  # which any majority can give

    def signed(node: str, admission: Admission) -> Admission:
        return replace(admission, endorsement=key.sign(_endorsed(cluster, node, admission)))

    def admit(node: str, seed: bytes) -> Admission:
        if not has_keepers:
            return signed(node, Admission(public_key_of(seed), signatures, b""))
        public_key = public_key_of(certificate_seed(certificate_secret(key), seed))
        endorsement = signed(node, Admission(public_key, signatures, b"")).endorsement
        return signed(node, Admission(public_key_of(seed), signatures, b"", public_key, endorsement))

    return {node: admit(node, seed) for node, seed in seeds.items()}


def is_endorsed(operator_key: bytes, cluster: str, node: str, admission: Admission) -> bool:
    both = {admission, admission.for_certificates}
    return all(is_signature(operator_key, one.endorsement, _endorsed(cluster, node, one)) for one in both)


def _endorsed(cluster: str, node: str, admission: Admission) -> bytes:
    """No verifier takes the endorsement of an own key that has a key for certificates beside it."""
    form = "efface-admission-1" if admission.certificate_key else "efface-endorsement-2"
    fields = {"format": form, "cluster": cluster, "node": node, "public_key": admission.public_key.hex()}
    return rfc8785.dumps({**fields, "signatures": admission.signatures})


def describe(key: Ed25519PrivateKey, recovery_public_key: bytes, earlier_keys: tuple[bytes, ...] = ()) -> Authority:
    """What the log may know of the key. A restore gets the key back from it, with the recovery key."""
    sealed = SUITE.encrypt(key.private_bytes_raw(), X25519PublicKey.from_public_bytes(recovery_public_key), _SEALED)
    return Authority(key.public_key().public_bytes_raw(), sealed, earlier_keys)


class Heritage(NamedTuple):
    """The signing key that a cluster begins with."""

    key: Ed25519PrivateKey
    earlier_keys: tuple[bytes, ...] = ()
    was_shared: bool = False


def inherit(lost: Authority | None, shared_seed: bytes, recovery_key: X25519PrivateKey, *, drill: bool) -> Heritage:
    """A restored cluster goes on under the same cluster.pub. A drill must never speak for it, and gets a new key.

    `shared_seed` is the key of a cluster that had no other than the one that its nodes held.
    """
    if drill:
        earlier = (*lost.earlier_keys, lost.public_key) if lost else (public_key_of(shared_seed),)
        return Heritage(Ed25519PrivateKey.generate(), earlier)
    if lost is None:
        return Heritage(Ed25519PrivateKey.from_private_bytes(shared_seed), was_shared=True)
    return Heritage(unseal(lost.sealed_key, recovery_key), lost.earlier_keys, lost.was_shared)


def unseal(sealed_key: bytes, recovery_key: X25519PrivateKey) -> Ed25519PrivateKey:
    try:
        return Ed25519PrivateKey.from_private_bytes(SUITE.decrypt(sealed_key, recovery_key, _SEALED))
    except InvalidTag:
        raise ConfigError("the cluster's signing key was sealed to another recovery key") from None


def read_key(path: Path) -> Ed25519PrivateKey:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), None)
    except (OSError, ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise ConfigError(
            f"cannot read {path}: {error}. Put it back, or make a new one with `efface cluster rotate-keys`"
        ) from error
    if not isinstance(key, Ed25519PrivateKey):
        raise ConfigError(f"{path} is not an Ed25519 private key")
    return key
