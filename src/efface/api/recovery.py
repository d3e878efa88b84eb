"""The shapes of the calls that need the recovery key. base/config/recovery_key.py opens what they seal."""

from typing import Annotated

from msgspec import Meta

from efface.api.schemas import Label, Reply, Request

Hex32 = Annotated[str, Meta(pattern="^[0-9a-f]{64}$", max_length=64)]

NO_TOKEN = bytes(32)  # in place of a hash, for a proof that admits no token


class NewChallenge(Request):
    """`token_hash` is the SHA-256 of a token that the caller has made up."""

    token_hash: Hex32


class Challenge(Reply):
    """`sealed` is the proof, in hex, encrypted to the recovery key. Only this `node` accepts it."""

    node: str
    sealed: str


class RecoverToken(NewChallenge):
    node: Label
    proof: Hex32


class RecoverStore(Request):
    """`proof` answers this node's challenge for the `token_hash` of 64 zeros. It is needed only if it is asked for."""

    proof: Hex32 | None = None


class SealedKey(Reply):
    """`sealed` is the snapshots' key, in hex, encrypted to the recovery key. It is null while enough shares are up."""

    sealed: str | None
    audit_key: str | None = None  # likewise
    signing_key: str | None = None  # likewise, while the certificate secret that follows from it is missing


class OpenedKey(Request):
    key: Hex32
