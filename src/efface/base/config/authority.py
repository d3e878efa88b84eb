"""The operator's signing key. No node holds it: it endorses each node's own key, for that node's name alone."""

from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import rfc8785
from cryptography.exceptions import InvalidSignature, InvalidTag, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hpke, serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from efface.base.config.settings import Admission, Authority, ConfigError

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


def endorse(key: Ed25519PrivateKey, cluster: str, seeds: Mapping[str, bytes], nodes: int) -> dict[str, Admission]:
    """Admissions for the named nodes' own keys, in a cluster of so many."""
    signatures = 2 if nodes >= 3 else 1  # which any majority can give
    public_keys = {node: public_key_of(seed) for node, seed in seeds.items()}
    return {
        node: Admission(public_key, signatures, key.sign(_endorsed(cluster, node, public_key, signatures)))
        for node, public_key in public_keys.items()
    }


def is_endorsed(operator_key: bytes, cluster: str, node: str, admission: Admission) -> bool:
    message = _endorsed(cluster, node, admission.public_key, admission.signatures)
    return is_signature(operator_key, admission.endorsement, message)


def _endorsed(cluster: str, node: str, public_key: bytes, signatures: int) -> bytes:
    fields = {"format": "efface-endorsement-2", "cluster": cluster, "node": node, "public_key": public_key.hex()}
    return rfc8785.dumps({**fields, "signatures": signatures})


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
    try:
        seed = SUITE.decrypt(lost.sealed_key, recovery_key, _SEALED)
    except InvalidTag:
        raise ConfigError("the cluster's signing key was sealed to another recovery key") from None
    return Heritage(Ed25519PrivateKey.from_private_bytes(seed), lost.earlier_keys, lost.was_shared)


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
