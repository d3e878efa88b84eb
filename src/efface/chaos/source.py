"""A client that follows a source whose events come late, twice and in any order. It has a tenant of its own."""

import itertools
import random

from efface.chaos import requests
from efface.chaos.requests import Json
from efface.chaos.wire import Nodes

EVENT, PATCH, GET = "source_event", "source_patch", "source_get"
_REVISIONS = 6
_TICKETS = 8  # in play at once


def text_of(ticket: str, revision: int) -> str:
    return f"{ticket} at revision {revision}"


def event(tenant: str, ticket: str, revision: int, is_deletion: bool) -> requests.Request:
    content: Json = {"subjects": [f"author of {ticket}"], "chunks": [{"text": text_of(ticket, revision)}]}
    record = {"id": ticket, "revision": revision} | ({"deleted": True} if is_deletion else content)
    return requests.put_records(tenant, [record])._replace(op=EVENT, about=ticket)


def get(tenant: str, ticket: str) -> requests.Request:
    return requests.get_record(tenant, ticket)._replace(op=GET)


class Source:
    def __init__(self, tenant: str, number: int, nodes: Nodes, rng: random.Random) -> None:
        self._tenant, self._nodes, self._rng = tenant, nodes, rng
        self._names = (f"ticket-{number}-{serial}" for serial in itertools.count())
        self._deletions: dict[str, list[bool]] = {}  # by ticket and revision

    async def step(self) -> None:
        rng = self._rng
        if not self._deletions or rng.random() < 0.15:
            self._deletions[next(self._names)] = [rng.random() < 0.3 for _ in range(_REVISIONS)]
        tickets, revision = list(self._deletions), rng.randrange(_REVISIONS)
        ticket = rng.choice(tickets[-_TICKETS:] if rng.random() < 0.8 else tickets)
        await self._nodes.ask(event(self._tenant, ticket, revision, self._deletions[ticket][revision]))
        if rng.random() < 0.3:
            patch = {"id": ticket, "patch": True, "meta": {"status": rng.choice(["open", None])}}
            await self._nodes.ask(requests.put_records(self._tenant, [patch])._replace(op=PATCH, about=ticket))
        await self._nodes.ask(get(self._tenant, ticket))
