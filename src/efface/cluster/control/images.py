"""Hands the cluster state to a process that starts, in parts, since it grows with the tenants."""

import asyncio

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Network
from efface.cluster.control.calls import GetState, StatePart
from efface.cluster.control.state import ClusterState

IMAGE_PART_BYTES = 16 << 20
FETCH_S = 30.0


class Images:
    """The state moves on between two calls, so an image of several parts is kept for a while."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._kept: dict[int, bytes] = {}  # by position

    def part(self, call: GetState) -> StatePart:
        position = call.position if call.offset else self._state.position
        if (image := self._kept.get(position)) is None:
            if call.offset:
                raise Unavailable("that image of the cluster state is no longer kept")
            if len(image := self._state.encode()) > IMAGE_PART_BYTES:
                self._kept[position] = image
                asyncio.get_running_loop().call_later(FETCH_S, self._kept.pop, position)
        return StatePart(position, len(image), image[call.offset : call.offset + IMAGE_PART_BYTES])


async def fetch_state(net: Network, log: Address) -> ClusterState:
    first = await net.call(log, GetState(), FETCH_S)
    image = bytearray(first.content)
    while len(image) < first.size:
        image += (await net.call(log, GetState(first.position, len(image)), FETCH_S)).content
    return ClusterState.decode(bytes(image))
