"""Checks that a node is still admitted, before it is given entries of the log or a key share.

This node's own log may lack the withdrawal, and a majority of the voters has it. If the voters are lost, a majority of
all nodes stands in, as it does for a recovery. The caller's own word comes last, and the recovery bundle overrules it.
For a key share, which the caller could not read as a member, that word counts only if the bundle bears it out.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt, now_s
from efface.cluster.control.model import majority
from efface.cluster.control.state import ClusterState

ASK_S = 1.0
HEDGE_S = 0.1  # for the voters alone, and then for all nodes, before the caller counts
LASTS_S = 2.0  # an answer serves the calls of so long


class GetWithdrawn(Call[list[str]]):
    """By the callee's own log."""


class RequireAdmitted(Call[None]):
    """Before a key share is given."""

    own_node_only = True

    node: str


class Callers:
    def __init__(
        self, env: Environment, state: ClusterState, bundle_withdraws: Callable[[str], Awaitable[bool | None]]
    ) -> None:
        self._env, self._state, self._bundle_withdraws = env, state, bundle_withdraws
        self._answers: dict[str, tuple[float, list[str]]] = {}  # by node, with the time of the question
        self._asking: dict[str, asyncio.Future[None]] = {}
        self._silent: set[str] = set()  # when they were last asked. They are asked again, and not waited for
        env.net.handle(GetWithdrawn, lambda _: state.admissions.withdrawn)
        env.net.handle(RequireAdmitted, lambda call: self.require_admitted(call.node, is_for_share=True))

    async def require_admitted(self, node: str, is_for_share: bool = False) -> None:
        env, state, since_s = self._env, self._state, now_s() - LASTS_S

        def answers() -> dict[str, list[str]]:
            fresh = {name: told for name, (at_s, told) in self._answers.items() if at_s > since_s and name != node}
            return fresh | {env.node: state.admissions.withdrawn}

        def is_withdrawn() -> bool:
            return any(node in told for told in answers().values())

        def is_decided(*also: str) -> bool:
            return self._is_majority({*answers(), *also}) or is_withdrawn()

        async def wait(others: Collection[str], limit_s: float, *also: str) -> None:
            end_s, pending = now_s() + limit_s, {self._asking[name] for name in others}
            while pending and now_s() < end_s and not is_decided(*also):
                done, pending = await asyncio.wait(pending, timeout=end_s - now_s(), return_when="FIRST_COMPLETED")
                if not done:
                    return

        for nodes in state.control, state.members:
            if not is_decided():
                known = {node, *answers(), *self._asking}
                self._asking |= {name: asyncio.ensure_future(self._ask(name)) for name in nodes if name not in known}
                await wait(self._asking.keys() - self._silent, HEDGE_S)
        await wait(self._asking, ASK_S, node)
        if not is_decided(node):
            raise Unavailable(f"{env.node} reaches too few nodes to tell whether {node} has been removed")
        # A node that may serve has lately found nothing in the bundle that its own log lacks.
        must_look = not is_decided() and (is_for_share or env.uptime_s() >= env.counters.look_ends_s())
        by_bundle = must_look and await self._bundle_withdraws(node)
        if by_bundle or is_withdrawn():
            raise withdrawn(node)
        if by_bundle is None and is_for_share and not is_decided():
            raise Unavailable(f"{env.node} needs another node or the bundle to tell whether {node} has been removed")

    async def _ask(self, node: str) -> None:
        """One question serves all callers, or many nodes that start at once would swamp the voters."""
        asked_s = now_s()
        try:
            told = await attempt(self._env.net.call(Address(node, "log"), GetWithdrawn(), ASK_S))
        finally:
            del self._asking[node]
        if told is None:
            self._silent.add(node)
        else:
            self._silent.discard(node)
            self._answers[node] = asked_s, told

    def _is_majority(self, nodes: set[str]) -> bool:
        quorums = self._state.control, self._state.members
        return any(len(nodes.intersection(quorum)) >= majority(len(quorum)) for quorum in quorums)


def withdrawn(node: str) -> Unavailable:
    return Unavailable(f"{node} has been removed from the cluster")
