"""A tenant of its own on every shard, whose calls show what a node can do at that moment. It holds no canary."""

import secrets
from typing import Self

from efface.chaos import canaries, requests
from efface.chaos.history import Call
from efface.chaos.requests import Request
from efface.chaos.wire import Nodes

ERASE, WRITE, SEARCH, GET = "probe_erase", "probe_write", "probe_search", "probe_get"
_RECORDS_A_SHARD = 8
_MOST_RECORDS = 1000


class Probes:
    def __init__(self, tenant: str, shards: int) -> None:
        self._tenant = tenant
        self.write = self.write_of([f"r{n}" for n in range(min(_RECORDS_A_SHARD * shards, _MOST_RECORDS))])

    @classmethod
    async def open(cls, nodes: Nodes, tenant: str) -> Self:
        shards = (await nodes.insist(requests.CLUSTER))["shards"]
        await nodes.insist(requests.put_tenant(tenant, shards))
        probes = cls(tenant, shards)
        await nodes.insist(probes.write)
        return probes

    def write_of(self, records: list[str]) -> Request:
        chunks = [{"text": "probe", "vector": canaries.vector(self._tenant, "probe")}]
        items = [{"id": record, "subjects": ["probe"], "chunks": chunks} for record in records]
        return requests.put_records(self._tenant, items)._replace(op=WRITE)

    def search(self) -> Request:
        """A new one each time, which no cache can answer."""
        return requests.search_vector(self._tenant, secrets.token_hex(8))._replace(op=SEARCH)

    def erase(self, record: str = "") -> Request:
        """Of a target that is new, unless one is given."""
        record = record or secrets.token_hex(8)
        return requests.erase(self._tenant, [record])._replace(op=ERASE, about=record)

    def get(self, record: str) -> Request:
        return requests.get_record(self._tenant, record)._replace(op=GET)

    def of(self, op: str) -> Request:
        return {ERASE: self.erase(), WRITE: self.write, SEARCH: self.search()}[op]


def passed(probe: Call) -> bool:
    if probe.status != 200:
        return False
    reply = probe.json()
    return not reply.get("partial") and all(result["status"] == "stored" for result in reply.get("results", ()))
