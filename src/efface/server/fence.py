"""The `seen` of a write: for each of the tenant's shards, the last seqno that its primary has given the sender.

Clients hold it as a token. For one that sends none, or "*", this process uses the newest that it has had itself,
and tries again while the client waits. shard/writes/fence.py judges it.

A sender may add a nonce, in the place of a shard that no cluster has, to tell its tries from another caller's.
"""

import re

from efface.api.schemas import NONCE
from efface.base.errors import Refused

_TENANT_BYTES = 6
_TOKEN = re.compile(r"[0-9a-f]{12}(\.[0-9a-f]{1,3}-[0-9a-f]{1,16})*")
_NONCE = re.compile(re.escape(NONCE) + "[0-9a-f]+")

Seqnos = dict[int, int]  # by shard


def encode_seen(tenant: bytes, seqnos: Seqnos) -> str:
    return tenant[:_TENANT_BYTES].hex() + "".join([f".{shard:x}-{seqno:x}" for shard, seqno in seqnos.items()])


def decode_seen(tenant: bytes, token: str) -> Seqnos:
    """The token of another tenant or cluster says nothing of this one, and so counts as an empty one."""
    if token and not _TOKEN.fullmatch(token):
        raise Refused(400, "bad_seen", '`seen` must be that of an earlier reply to a write, "" or "*"')
    owner, *parts = _NONCE.sub("", token).split(".")
    if owner != tenant[:_TENANT_BYTES].hex():
        return {}
    return {int(shard, 16): int(seqno, 16) for shard, seqno in (part.split("-") for part in parts)}
