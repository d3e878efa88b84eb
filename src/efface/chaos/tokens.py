"""A client that has tokens issued and revoked, and goes on using them."""

import random
from collections import deque

from efface.chaos import requests
from efface.chaos.reader import Reader
from efface.chaos.requests import Request
from efface.chaos.wire import Nodes

_KEPT = 30  # tokens that stay valid, so that a restore has some to keep from after its snapshot


class TokenUser:
    def __init__(self, tenant: str, nodes: Nodes, unrecorded: Nodes, reader: Reader, rng: random.Random) -> None:
        self._tenant, self._nodes, self._unrecorded, self._reader, self._rng = tenant, nodes, unrecorded, reader, rng
        self._uses: list[Request] = []
        self._kept: deque[Request] = deque()

    async def step(self) -> None:
        """One token is revoked at once, and another is kept for a while."""
        if use := await self._issue():
            await self._revoke(use)
        if use := await self._issue():
            self._kept.append(use)
        if len(self._kept) > _KEPT:
            await self._revoke(self._kept.popleft())
        if self._uses:
            self._reader.ask_everywhere([*self._uses[-6:], self._rng.choice(self._uses)])

    async def _issue(self) -> Request | None:
        """Every node is shown the token, so that it has something to remember."""
        if not (made := await self._unrecorded.ask(requests.issue_token(self._tenant, "read"))):
            return None
        self._uses.append(use := requests.use_token(self._tenant, made["id"], made["token"]))
        await self._reader.fill_caches([use])
        return use

    async def _revoke(self, use: Request) -> None:
        await self._nodes.send(self._nodes.pick(), [requests.revoke_token(use.about)])

    async def use_all(self) -> None:
        self._reader.ask_everywhere(self._uses)
