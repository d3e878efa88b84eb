"""Witnesses remember the highest position announced to them, as a mark (cluster/control/marks.py).

An erasure is reported only after `announce`, and a read starts with a round (rounds.py). Both reach a majority of the
control nodes, so the round meets a witness that has heard of the erasure. No clock or leader takes part.
"""

import asyncio
from collections.abc import Sequence
from functools import partial

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import ANY, Address, Call
from efface.cluster.control import local_log
from efface.cluster.control.marks import Marks
from efface.cluster.control.model import majority
from efface.cluster.control.state import ClusterState
from efface.gate.relayed import Relayed, TellThrough

ANNOUNCE_S = 1.0


class Witness(Call[int]):
    """Announces a mark, and asks for the highest one. The reply is 0 from a witness that may have forgotten."""

    mark: int


def serve_witness(env: Environment) -> None:
    """Every serving process answers for its node. They share what they hear through the board."""
    board, worker = env.board, env.me.slot

    def witness(call: Witness) -> int:
        board.announce(worker, call.mark)
        return board.witnessed()

    env.net.handle(Witness, witness)


async def tell(env: Environment, quorums: Sequence[Sequence[str]], mark: int) -> bool:
    """Whether a majority of each set of voters has heard of the mark."""
    heard: set[str] = set()
    asked = dict.fromkeys(node for nodes in quorums for node in nodes)
    done: asyncio.Future[bool] = asyncio.get_running_loop().create_future()

    def answered(node: str, reply: asyncio.Future[int]) -> None:
        del asked[node]
        if not reply.cancelled() and not reply.exception():
            heard.add(node)
        if done.done():
            return
        if all(len(heard.intersection(nodes)) >= majority(len(nodes)) for nodes in quorums):
            done.set_result(True)
        elif not asked:
            done.set_result(False)

    call = Witness(mark)
    for node in asked:
        reply = asyncio.ensure_future(env.net.call(Address(node, "serve", ANY), call, ANNOUNCE_S))
        reply.add_done_callback(partial(answered, node))
    return await done


class Announcer:
    def __init__(self, env: Environment, state: ClusterState) -> None:
        self._env, self._state = env, state
        self._marks, self._relayed = Marks(env.open_database(local_log.DATABASE)), Relayed(env, state)
        self.announced = 0

    async def announce(self, position: int) -> None:
        """Returns once every later round will learn of this position, which the state must have reached."""
        if position <= self.announced:
            return
        # While the control nodes change, readers may be asking either set.
        quorums = tuple(nodes for nodes in (self._state.control, self._state.former_control) if nodes)
        call = TellThrough(quorums, self._marks.at(position))
        directly = partial(tell, self._env, quorums, call.mark)
        if not await (self._relayed.call(call, directly) if self._relayed.is_needed else directly()):
            raise Unavailable("a majority of the control nodes cannot be reached")
        self.announced = max(self.announced, position)
