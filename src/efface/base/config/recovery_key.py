"""Shows a node that someone holds the recovery key, which only decrypts, and never leaves the operator's machine.

The node seals a proof to that key. The proof admits one token, whose hash the operator gave, so it is worth nothing to
whoever overhears it. The seal names the hash too, so nobody can have the operator open a proof for another token.
And it names the node, so that a drill, which has the same key, cannot pass off the real cluster's challenge as its own.
"""

import hmac
from pathlib import Path

from cryptography.exceptions import InvalidTag, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from efface.base.config.authority import SUITE
from efface.base.config.settings import ConfigError, NodeConfig

SNAPSHOTS_KEY = b"efface-bundle-1\n"  # the purpose for which a head seals it
OTHER_KEY = "this is not the cluster's recovery key"

_PURPOSE = b"efface-token-recovery-1"


def read(path: Path) -> X25519PrivateKey:
    try:
        key = load_pem_private_key(path.read_bytes(), None)
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error.strerror}") from error
    except (ValueError, TypeError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, X25519PrivateKey):
        raise ConfigError(f"{path} is not an X25519 private key in PEM form")
    return key


def proof_for(secret: bytes, token_hash: bytes) -> bytes:
    """The secret must be only in the node's memory, or a copy of its folder would do in place of the recovery key."""
    return hmac.digest(secret, _PURPOSE + token_hash, "sha256")


def seal_proof(config: NodeConfig, secret: bytes, token_hash: bytes) -> bytes:
    recipient = X25519PublicKey.from_public_bytes(config.recovery_public_key)
    return SUITE.encrypt(proof_for(secret, token_hash), recipient, _PURPOSE + token_hash + config.me.name.encode())


def open_proof(key: X25519PrivateKey, sealed: bytes, token_hash: bytes, node: str) -> bytes:
    return unseal(key, sealed, _PURPOSE + token_hash + node.encode())


def unseal(key: X25519PrivateKey, sealed: bytes, purpose: bytes) -> bytes:
    try:
        return SUITE.decrypt(sealed, key, purpose)
    except InvalidTag:
        raise ConfigError(OTHER_KEY) from None
