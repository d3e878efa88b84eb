"""The audit key, sealed to the recovery key. This form stays in a node's folder once the keepers have the key."""

import hashlib

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec.structs import replace

from efface.base.config import recovery_key
from efface.base.config.authority import SUITE
from efface.base.config.settings import NodeConfig, Sealed

_PURPOSE = b"efface-audit-key-1"
_HASH_BYTES = 32


def sealed_in(config: NodeConfig) -> NodeConfig:
    """The sealed form is a hash of the key, and then the key for the holder of the recovery key."""
    if not config.audit_key:
        return config
    recipient = X25519PublicKey.from_public_bytes(config.recovery_public_key)
    sealed = _hash(config.audit_key) + SUITE.encrypt(config.audit_key, recipient, _PURPOSE)
    return replace(config, audit_key=b"", sealed=Sealed(sealed))


def unseal(sealed: bytes, operator_key: X25519PrivateKey) -> bytes:
    return recovery_key.unseal(operator_key, sealed[_HASH_BYTES:], _PURPOSE)


def is_audit_key(config: NodeConfig, key: bytes) -> bool:
    return key == config.audit_key if config.audit_key else _hash(key) == config.sealed.audit_key[:_HASH_BYTES]


def _hash(key: bytes) -> bytes:
    return hashlib.sha256(_PURPOSE + key).digest()
