"""Has the primary list the bystanders of hidden records, for work that makes stubs of them before their purge."""

from efface.cluster.control.follower import StateFollower
from efface.engine.slice import Slice
from efface.shard.calls import LogReached
from efface.shard.routing import ask_primary


async def have_listed(mirror: StateFollower, slice_: Slice) -> None:
    position = mirror.state.position
    await ask_primary(mirror, slice_.shard, LogReached, b"", 0, {slice_.tenant: b""}, {})
    slice_.bystanders.note_listed(position)
