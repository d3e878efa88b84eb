"""A client that keeps changing the embedding model of a tenant of its own, and writes and searches meanwhile.

Each model gives one vector for every text, at right angles to those of the models just before it. Every second change
keeps the size. So a hit that was scored against another model's vector shows by its score.
"""

import random
from typing import Self

from efface.api.schemas import LAST_WINS
from efface.chaos import requests
from efface.chaos.requests import Json, Request
from efface.chaos.wire import Nodes

CHANGE, WRITE, SEARCH, GET, WORK = "model_change", "model_write", "model_search", "model_get", "model_work"
RECORDS = tuple(f"r{number}" for number in range(24))  # written once, so a whole search finds them all
LEAST_SCORE = 0.9
_SHARDS = 4
_JOBS_A_STEP = 6


def vector(model: str) -> list[float]:
    """A model's name ends in its number."""
    number = int(model.rpartition(".")[2])
    return [float(at == number % 8) for at in range(8 if number % 4 < 2 else 12)]


def search(tenant: str, model: str) -> Request:
    body = {"vector": vector(model), "model": model, "k": 2 * len(RECORDS)}
    return requests.call(SEARCH, f"POST /v1/tenants/{tenant}/search", body, tenant)


def _write(tenant: str, model: str, records: list[str]) -> Request:
    items = [{"id": one, "subjects": [one], "chunks": [{"text": "model", "vector": vector(model)}]} for one in records]
    body = {"records": items, "model": model, "seen": LAST_WINS}
    return requests.call(WRITE, f"POST /v1/tenants/{tenant}/records", body, tenant)


def _change(tenant: str, number: int, version: int) -> Request:
    body = {"model": (model := f"{tenant}.{number}"), "dim": len(vector(model)), "if_model_version": version}
    return requests.call(CHANGE, f"POST /v1/tenants/{tenant}/reembed", body, tenant)


class ModelChanger:
    def __init__(self, tenant: str) -> None:
        self._tenant = tenant
        self._results: list[Json] = []  # held for a step, so that some come after a change

    @classmethod
    async def open(cls, nodes: Nodes, tenant: str) -> Self:
        await nodes.insist(requests.put_tenant(tenant, min(_SHARDS, (await nodes.insist(requests.CLUSTER))["shards"])))
        await nodes.insist(_change(tenant, 0, 0))
        await nodes.insist(_write(tenant, f"{tenant}.0", list(RECORDS)))
        return cls(tenant)

    async def step(self, nodes: Nodes, rng: random.Random) -> None:
        if not (info := await nodes.ask(requests.get_tenant(self._tenant)._replace(op=GET))):
            return
        model = info["model"]
        if rng.random() < (0.03 if info["reembedding"] else 0.15):
            await nodes.ask(_change(self._tenant, int(model.rpartition(".")[2]) + 1, info["model_version"]))
        await nodes.ask(_write(self._tenant, model, [f"again/{rng.randrange(8)}"]))
        if self._results:
            await nodes.ask(requests.call(WORK, "POST /v1/jobs/complete", {"results": self._results}, self._tenant))
        body = {"recipes": ["embed"], "max": _JOBS_A_STEP, "lease_s": 5, "model": model}
        leased = await nodes.ask(requests.call(WORK, "POST /v1/jobs/lease", body, self._tenant))
        jobs = leased["jobs"] if leased else []
        self._results = [{"token": job["token"], "outputs": [{"vector": vector(model)}]} for job in jobs]
        await nodes.ask(search(self._tenant, model))
