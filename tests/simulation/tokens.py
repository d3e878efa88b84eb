"""Tokens are made, used and revoked among the other calls. None may work once its revocation is acknowledged."""

import asyncio
import contextlib
import random

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from tests.simulation.gateway import Gateway
from tests.simulation.loop import Violation
from tests.simulation.world import CLIENT_S, World


class Tokens:
    def __init__(self, world: World, rng: random.Random) -> None:
        self._world, self._random = world, rng
        self._revoked: list[s.IssuedToken] = []

    async def churn(self, _: object) -> None:
        """A new token is used on every node first, so that each has something to forget."""
        with contextlib.suppress(Refused):  # a restore may have replaced the admin, or lost the new token
            token = await self._world.ask("create_token", request=s.NewToken("read"))
            await self._accepting(token)
            await self._world.ask("revoke_token", id=token.id)
            self._revoked.append(token)
            await self._check(token)

    async def try_revoked(self, _: object) -> None:
        if self._revoked:
            await self._check(self._random.choice(self._revoked))

    async def _check(self, token: s.IssuedToken) -> None:
        if nodes := await self._accepting(token):
            raise Violation(f"token: {nodes[0]} takes one that was revoked")

    async def _accepting(self, token: s.IssuedToken) -> list[str]:
        world, nodes = self._world, []

        async def ask(node: str, gateway: Gateway) -> None:
            with contextlib.suppress(Refused, Unavailable):
                await gateway.ask("whoami", token.token.encode(), "", "", None)
                nodes.append(node)

        tasks = [
            world.loop.start(process, ask(machine.name, Gateway(service)))
            for machine in world.machines.values()
            for process, service in machine.services.values()
        ]
        world.keep(tasks)
        if tasks:
            await asyncio.wait(tasks, timeout=CLIENT_S / 4)
        return nodes
