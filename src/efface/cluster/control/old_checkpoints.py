"""Reads the checkpoints of cluster versions 1 to 3, which list a shard's nodes by role and by doubt."""

import msgspec
from msgspec import Raw, Struct, field
from msgspec.structs import replace

from efface.cluster.control.holders import NO_HOLDER, Doubt, Holder, Role
from efface.cluster.control.model import Shard

_Nodes = tuple[str, ...]


class _Shard(Struct):
    epoch: int
    term: int
    primary: str
    wanted: _Nodes
    in_sync: _Nodes = ()  # empty only in a checkpoint of a later version
    joining: _Nodes = ()
    suspect: _Nodes = ()
    holders: _Nodes = ()


class _Losses(Struct):
    unmerged: dict[int, _Nodes] = {}
    emptied: dict[int, _Nodes] = {}
    incomplete: dict[int, _Nodes] = {}
    outdated: dict[int, _Nodes] = {}
    rollback_counters: dict[int, dict[str, int]] = field(name="stamps", default_factory=dict)
    returned: dict[int, dict[str, int]] = {}


class _State(Struct):
    shards: list[_Shard] = []
    losses: _Losses = msgspec.field(default_factory=_Losses)


def upgraded(checkpoint: bytes) -> bytes:
    old = msgspec.msgpack.decode(checkpoint, type=_State)
    if not any(shard.in_sync for shard in old.shards):
        return checkpoint
    shards = [_with_holders(number, shard, old.losses) for number, shard in enumerate(old.shards)]
    return msgspec.msgpack.encode({**msgspec.msgpack.decode(checkpoint, type=dict[str, Raw]), "shards": shards})


def _with_holders(number: int, old: _Shard, losses: _Losses) -> Shard:
    roles = {Role.FORMER: old.holders, Role.JOINING: old.joining, Role.TRUSTED: old.in_sync, Role.SUSPECT: old.suspect}
    doubts = {
        Doubt.EMPTIED: losses.emptied,
        Doubt.OUTDATED: losses.outdated,
        Doubt.INCOMPLETE: losses.incomplete,
        Doubt.UNMERGED: losses.unmerged,
    }
    found = {node: Holder(role) for role, nodes in roles.items() for node in nodes}
    for doubt, by_shard in doubts.items():
        for node in by_shard.get(number, ()):
            found[node] = replace(holder := found.get(node, NO_HOLDER), doubts=holder.doubts | doubt)
    for node, rollback_counter in losses.rollback_counters.get(number, {}).items():
        standby = losses.returned.get(number, {}).get(node, 0)
        found[node] = replace(found.get(node, NO_HOLDER), lost_counter=rollback_counter, standby_counter=standby)
    return Shard(old.epoch, old.term, old.primary, old.wanted, old.in_sync + old.joining, found)
