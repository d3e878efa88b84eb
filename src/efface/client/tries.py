"""A try of a write, and the `seen` by which a node knows it when it comes again."""

import secrets
from dataclasses import dataclass
from typing import Any

import msgspec

from efface.api.schemas import NONCE


@dataclass
class Try:
    seen: str | None
    is_doubted: bool = False  # it may have been stored though no reply says so


class _Named(msgspec.Struct):
    id: Any = None


_decode_named = msgspec.json.Decoder(_Named).decode


def id_of(item: bytes) -> str:
    return str(_decode_named(item).id) if item.startswith(b"{") else ""


def blank_token() -> str:
    """Of no tenant, so it counts as "". But a node can tell this call's tries from another's of the same item."""
    return secrets.token_hex(6)


def with_nonce(seen: str | None, items: list[bytes]) -> str | None:
    """Not for two conditional writes of one record: sent again alone, each could pass for the one that was stored."""
    conditional = [id_of(item) for item in items if b'"if_version"' in item]
    if seen is None or len(set(conditional)) < len(conditional):
        return seen
    return seen + NONCE + secrets.token_hex(8)


def without_nonce(seen: str) -> str:
    return seen.rsplit(NONCE, 1)[0]


def with_news(held: str | None, sent: str, answered: str) -> str:
    """The token to keep after a reply, which repeats what was `sent` for the shards that the write did not reach.

    Those seqnos may be older than the ones that other replies have brought meanwhile.
    """
    if answered == sent:
        return held or without_nonce(sent)
    if not held or held == without_nonce(sent):
        return answered
    (owner, *parts), (held_owner, *held_parts) = answered.split("."), held.split(".")
    if owner != held_owner:
        return answered
    old = set(sent.split("."))
    by_shard = {part.partition("-")[0]: part for part in (*held_parts, *(part for part in parts if part not in old))}
    return ".".join([owner, *by_shard.values()])
