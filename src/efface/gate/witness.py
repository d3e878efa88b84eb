"""Witnesses remember the highest position announced to them, as a log id (cluster/control/log_ids.py).

An erasure is reported only after `announce`, and a read starts with a round (rounds.py). Both reach a majority of the
control nodes, so the round meets a witness that has heard of the erasure. No clock or leader takes part.
"""

import asyncio
from functools import partial

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import ANY, Address, Call
from efface.cluster.control.log_ids import LogIds
from efface.cluster.control.model import majority
from efface.cluster.control.state import ClusterState

ANNOUNCE_S = 1.0


class Witness(Call[int]):
    """Announces a log id, and asks for the highest one. The reply is 0 from a witness that may have forgotten."""

    log_id: int


def serve_witness(env: Environment) -> None:
    """Every serving process answers for its node. They share what they hear through the shared counters."""
    counters, worker = env.counters, env.me.slot

    def witness(call: Witness) -> int:
        counters.announce(worker, call.log_id)
        return counters.witnessed()

    env.net.handle(Witness, witness)


class Announcer:
    def __init__(self, env: Environment, state: ClusterState) -> None:
        self._env, self._state = env, state
        self._log_ids = LogIds.of(env)
        self.announced = 0

    async def announce(self, position: int) -> None:
        """Returns once every later round will learn of this position, which the state must have reached."""
        if position <= max(self.announced, self._env.counters.announced()):
            return
        # While the control nodes change, readers may be asking either set.
        quorums = [nodes for nodes in (self._state.control, self._state.former_control) if nodes]
        heard: set[str] = set()
        asked = dict.fromkeys(node for nodes in quorums for node in nodes)
        done: asyncio.Future[None] = asyncio.get_running_loop().create_future()

        def answered(node: str, reply: asyncio.Future[int]) -> None:
            del asked[node]
            if not reply.cancelled() and not reply.exception():
                heard.add(node)
            if done.done():
                return
            if all(len(heard.intersection(nodes)) >= majority(len(nodes)) for nodes in quorums):
                done.set_result(None)
            elif not asked:
                done.set_exception(Unavailable("a majority of the control nodes cannot be reached"))

        call = Witness(self._log_ids.at(position))
        for node in asked:
            reply = asyncio.ensure_future(self._env.net.call(Address(node, "serve", ANY), call, ANNOUNCE_S))
            reply.add_done_callback(partial(answered, node))
        await done
        self.announced = max(self.announced, position)
