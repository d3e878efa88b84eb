"""Seals the few things that leave a custodian and must be read again: names, tokens of work, and cursors."""

from typing import Literal

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

Purpose = Literal["tenant", "job", "cursor", "task", "token name", "retention"]


class Sealer:
    def __init__(self, cluster_secret: bytes) -> None:
        self._cipher = AESSIV(HKDF(SHA256(), 64, None, b"efface-sealing-1").derive(cluster_secret))

    def seal(self, purpose: Purpose, plain: bytes) -> bytes:
        """The same input always gives the same output."""
        return self._cipher.encrypt(plain, [purpose.encode()])

    def open(self, purpose: Purpose, sealed: bytes) -> bytes:
        try:
            return self._cipher.decrypt(sealed, [purpose.encode()])
        except InvalidTag:
            raise ValueError(f"not a {purpose} of this cluster") from None

    def seal_name(self, tenant: str) -> bytes:
        return self.seal("tenant", tenant.encode())

    def open_name(self, sealed: bytes) -> str:
        return self.open("tenant", sealed).decode()

    def seal_token_name(self, name: str | None) -> bytes | None:
        """It may be a person's."""
        return None if name is None else self.seal("token name", name.encode())

    def open_token_name(self, sealed: bytes | None) -> str | None:
        return None if sealed is None else self.open("token name", sealed).decode()
