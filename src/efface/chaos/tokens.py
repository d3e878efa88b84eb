"""A client that has tokens issued and revoked, and goes on using them."""

import random

from efface.chaos import requests
from efface.chaos.reader import Reader
from efface.chaos.requests import Request
from efface.chaos.wire import Nodes


class TokenUser:
    def __init__(self, tenant: str, nodes: Nodes, unrecorded: Nodes, reader: Reader, rng: random.Random) -> None:
        self._tenant, self._nodes, self._unrecorded, self._reader, self._rng = tenant, nodes, unrecorded, reader, rng
        self._uses: list[Request] = []

    async def step(self) -> None:
        """Every node is shown the token first, so that it has something to remember."""
        if made := await self._unrecorded.ask(requests.issue_token(self._tenant, "read")):
            use = requests.use_token(self._tenant, made["id"], made["token"])
            await self._reader.fill_caches([use])
            await self._nodes.send(self._nodes.pick(), [requests.revoke_token(made["id"])])
            self._uses.append(use)
        if self._uses:
            self._reader.ask_everywhere([*self._uses[-3:], self._rng.choice(self._uses)])

    async def use_all(self) -> None:
        self._reader.ask_everywhere(self._uses)
