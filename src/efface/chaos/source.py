"""A client that follows a source whose events come late, twice and in any order. It has a tenant of its own.

Some events are redactions. The first drops a person who was named by mistake, and who is then erased.
"""

import itertools
import random
from collections.abc import Sequence

from efface.chaos import canaries, requests
from efface.chaos.requests import Json
from efface.chaos.wire import Nodes

EVENT, PATCH, GET = "source_event", "source_patch", "source_get"
POST, SEARCH = "source_post", "source_search"
_REVISIONS = 6
_FIRST_SERIAL = 9_000_000  # beyond those of the other canaries
_TICKETS = 8  # in play at once


def text_of(ticket: str, revision: int) -> str:
    return f"{canaries.word(ticket, revision)} of {ticket}"


def stranger_in(ticket: str) -> str:
    return ticket.replace(canaries.RECORD, canaries.SUBJECT)


def event(
    tenant: str, ticket: str, revision: int, is_deletion: bool, redactions: Sequence[int] = ()
) -> requests.Request:
    people = [f"author of {ticket}", *[stranger_in(ticket)] * (revision < min(redactions, default=0))]
    content: Json = {"subjects": people, "chunks": [{"text": text_of(ticket, revision)}]}
    record = {"id": ticket, "revision": revision} | ({"deleted": True} if is_deletion else content)
    record |= {"redact": True} if revision in redactions else {}
    return requests.put_records(tenant, [record])._replace(op=EVENT, about=ticket)


def post(tenant: str, ticket: str, revision: int) -> requests.Request:
    """An answer that quotes one revision."""
    text, parent = text_of(ticket, revision), {"record": ticket, "revision": revision}
    answer = {"id": f"answer to {ticket}", "kind": "answer", "parents": [parent], "text": text, "meta": {"quote": text}}
    return requests.put_artifact(tenant, answer)._replace(op=POST, about=ticket)


def search(tenant: str, ticket: str) -> requests.Request:
    return requests.search_words(tenant, ticket)._replace(op=SEARCH)


def get(tenant: str, ticket: str) -> requests.Request:
    return requests.get_record(tenant, ticket)._replace(op=GET)


class Source:
    def __init__(self, tenant: str, number: int, nodes: Nodes, rng: random.Random) -> None:
        self._tenant, self._nodes, self._rng = tenant, nodes, rng
        self._names = (canaries.name(canaries.RECORD, number, serial) for serial in itertools.count(_FIRST_SERIAL))
        self._deletions: dict[str, list[bool]] = {}  # by ticket and revision
        self._redactions: dict[str, list[int]] = {}  # their revisions, by ticket

    async def step(self) -> None:
        rng = self._rng
        if not self._deletions or rng.random() < 0.15:
            self._deletions[name := next(self._names)] = [rng.random() < 0.3 for _ in range(_REVISIONS)]
            self._redactions[name] = rng.sample(range(_REVISIONS // 2, _REVISIONS), rng.choice([0, 1, 2]))
        tickets, revision = list(self._deletions), rng.randrange(_REVISIONS)
        ticket = rng.choice(tickets[-_TICKETS:] if rng.random() < 0.8 else tickets)
        sent = event(self._tenant, ticket, revision, self._deletions[ticket][revision], self._redactions[ticket])
        if (written := await self._nodes.ask(sent)) and written["results"][0]["erasure"]:
            await self._nodes.ask(search(self._tenant, ticket))
            await self._nodes.ask(post(self._tenant, ticket, revision - 1))
            await self._nodes.ask(requests.erase(self._tenant, [stranger_in(ticket)]))
        if rng.random() < 0.3:
            patch = {"id": ticket, "patch": True, "meta": {"status": rng.choice(["open", None])}}
            await self._nodes.ask(requests.put_records(self._tenant, [patch])._replace(op=PATCH, about=ticket))
        if found := await self._nodes.ask(get(self._tenant, ticket)):
            await self._nodes.ask(post(self._tenant, ticket, found["revision"]))
        await self._nodes.ask(search(self._tenant, ticket))
