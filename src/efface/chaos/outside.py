"""An application with a store of its own, and that store's purger. Its tenant holds only lineage.

It runs the real helpers and the real purger on a store in memory. Their calls are recorded, and so is each look at the
store.
"""

import asyncio
import contextlib
import itertools
import random
import time
from typing import Any

import msgspec

from efface.api.schemas import Record
from efface.base.errors import Unavailable
from efface.chaos import requests
from efface.chaos.history import Call, Recorder
from efface.chaos.wire import Nodes
from efface.client import AsyncClient
from efface.client.writing import Writer
from efface.outside import AsyncPurger, Fields
from efface.outside.memory import MemoryStore

WRITE, GATE, WORK = "outside_records", "outside_gate", "outside_work"
ERASE, STATUS = "outside_erase", "outside_status"
PUBLISHED, ROWS = "outside_published", "outside_rows"  # no calls, but what the application saw of its store
_IN_PLAY = 12


class _RecordedClient(AsyncClient):
    """Each call is one try."""

    retry_s = 0.0

    def __init__(self, nodes: Nodes) -> None:
        session: Any = self
        self._nodes, self._session, self._writer = nodes, session, Writer(session)

    async def call(self, method: bytes, path: str, reply: Any, body: bytes = b"", **_: object) -> Any:
        op = {"records": WRITE, "gate": GATE}.get(path.rpartition("/")[2], WORK)
        request = requests.call(op, f"{method.decode()} {path}", msgspec.json.decode(body) if body else None)
        if (answer := await self._nodes.ask(request)) is None:
            raise Unavailable
        return msgspec.convert(answer, reply)

    async def pause(self, *_: object) -> None:
        await asyncio.sleep(0.05)


async def add_custodian(nodes: Nodes, tenant: str) -> None:
    """It is named as its tenant is."""
    await nodes.insist(requests.put_tenant(tenant, 4))
    await nodes.insist(requests.call(WORK, f"PUT /v1/custodians/{tenant}", {"tenants": [tenant]}))


async def retire_custodian(nodes: Nodes, tenant: str, limit_s: float) -> bool:
    """Its store has gone with the client's process, so every receipt is true. False if erasures stay open."""
    client, deadline = _RecordedClient(nodes), time.monotonic() + limit_s
    while time.monotonic() < deadline:
        with contextlib.suppress(Unavailable):
            work = await client.custodian_work(tenant)
            tokens = filter(None, [work.sweep, *(task.token for task in work.tasks)])
            receipts = [{"token": token, "remaining": 0} for token in tokens]
            await client.custodian_receipts(tenant, receipts, store=work.store, serial=work.serial)
        [call] = await nodes.send(nodes.pick(), [requests.call(WORK, f"DELETE /v1/custodians/{tenant}")])
        if call.status in (200, 404):
            return True
        await asyncio.sleep(0.2)
    return False


class OutsideStore:
    """A person, her one record and its one row have the same name."""

    def __init__(self, tenant: str, nodes: Nodes, recorder: Recorder, rng: random.Random) -> None:
        self._tenant, self._nodes, self._recorder, self._rng = tenant, nodes, recorder, rng
        self._client, self._rows = _RecordedClient(nodes), dict[str, dict[str, Any]]()
        store = MemoryStore(self._rows, Fields(tenant=tenant, record="name", subjects=("name",), keys="keys"), 50)
        self._purger = AsyncPurger(self._client, tenant, store)
        self._names = (f"outsider-{serial}" for serial in itertools.count())
        self._keys: dict[str, str] = {}
        self._open: dict[str, str] = {}  # erasures, by name

    async def publish(self) -> None:
        """Some publishers are slow, and some die before they ask the gate."""
        name, rng = next(self._names), self._rng

        async def write(keys: list[str]) -> None:
            [self._keys[name]] = keys
            await asyncio.sleep(rng.choice((0, 0, 0, 1.5)))
            self._rows[name] = {"name": name, "keys": keys}
            if rng.random() < 0.1:
                raise Unavailable

        with contextlib.suppress(Unavailable):
            records = [Record(name, [name], register=True)]
            if await self._client.publish(
                self._tenant, records, write=write, delete=lambda: self._rows.pop(name, None)
            ):
                self._note(PUBLISHED, name)

    async def erase(self) -> None:
        if self._keys:
            name, kind = self._rng.choice(list(self._keys)[-3:]), self._rng.choice(("subject", "record"))
            line, body = f"POST /v1/tenants/{self._tenant}/erasures", {"targets": [{kind: name}]}
            if blocked := await self._nodes.ask(requests.call(ERASE, line, body, self._tenant, name)):
                self._open[name] = blocked["erasures"][0]["id"]
                await self.read()

    async def read(self) -> None:
        keys = list(self._keys.values())
        with contextlib.suppress(Unavailable):
            await self._client.gate(self._tenant, keys[-_IN_PLAY:] + self._rng.sample(keys, min(len(keys), _IN_PLAY)))

    async def purge(self) -> None:
        with contextlib.suppress(Unavailable):
            await self._purger.run_once()

    async def follow(self) -> None:
        for name, erasure in list(self._open.items())[:3]:
            status = await self._nodes.ask(requests.erasure(erasure)._replace(op=STATUS, about=name))
            if status and status["state"] == "complete":
                del self._open[name]
                self._note(ROWS, name, list(self._rows))

    def _note(self, op: str, about: str, seen: object = None) -> None:
        now = time.monotonic()
        self._recorder.add(Call(op, -1, now, now, self._tenant, about, b"", 200, msgspec.json.encode(seen)))
