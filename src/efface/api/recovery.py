"""The shapes of the two calls that replace a lost admin token. base/config/recovery_key.py says why they are safe."""

from typing import Annotated

from msgspec import Meta

from efface.api.schemas import Label, Reply, Request

Hex32 = Annotated[str, Meta(pattern="^[0-9a-f]{64}$", max_length=64)]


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
