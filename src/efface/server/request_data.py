"""The pages of an access request. They are read anew each time, through the gate."""

from functools import partial

from msgspec.structs import astuple

from efface.api import requests as r
from efface.base.digests import DIGEST_BYTES
from efface.base.errors import Refused
from efface.base.read_index import ReadIndex
from efface.base.tasks import now_s, paced
from efface.cluster.control.model import Tenant
from efface.server.listing import PAGE_BYTES, PAGE_S, Listing
from efface.server.reading import stored_artifact
from efface.server.requests import Requests
from efface.shard.reads import stored_record
from efface.shard.subject_data import READS_A_STEP, Data, ReadData


class RequestData(Requests, Listing):
    async def request_data(self, request_id: str, asked: r.DataPage, at: ReadIndex) -> r.RequestData:
        """A cursor has a tenant's key, and the place of its next item."""
        request = self.logged_request(request_id, asked).request
        if request.kind != "access":
            raise Refused(409, "not_access", "this is an erasure; only an access request has data")
        start = self._position_in(asked.cursor, request.fingerprint)
        page, left, nbytes, end_s = r.RequestData([], [], None), asked.limit, 0, now_s() + PAGE_S
        for key in sorted(key for key in request.matches if key >= start[:DIGEST_BYTES]):
            place: int | None = int.from_bytes(start[DIGEST_BYTES:]) if start.startswith(key) else 0
            while place is not None and (known := self.living(key)):
                if left <= 0 or nbytes >= PAGE_BYTES or now_s() > end_s:
                    page.next = self._cursor(request.fingerprint, key + place.to_bytes(8))
                    return page
                data = await self._read_data(at, key, known, request.matches[key], place, left)
                await _add(page, self.sealer.open_name(known.sealed_name), data)
                place, left = data.next, left - len(data.items)
                nbytes += sum(item.nbytes for item in data.items)
        return page

    async def _read_data(self, at: ReadIndex, key: bytes, known: Tenant, people: bytes, first: int, limit: int) -> Data:
        """Up to the first item that any shard has left out."""
        most_bytes = PAGE_BYTES // len(known.shards)
        ask = partial(ReadData, tenant=key, subjects=people, first=first, limit=limit, most_bytes=most_bytes)
        answers = await self._ask_homes_first(at, known, lambda _: ask)
        end = min((answer.next for answer in answers if answer.next is not None), default=None)
        by_place = {item.place: item for answer in answers for item in answer.items if end is None or item.place < end}
        places = sorted(by_place)
        return Data([by_place[place] for place in places[:limit]], places[limit] if len(places) > limit else end)


async def _add(page: r.RequestData, tenant: str, data: Data) -> None:
    async for items in paced(data.items, READS_A_STEP):
        for item in items:
            if item.record:
                page.records.append(
                    r.DataRecord(*astuple(stored_record(item.record)), tenant=tenant, shared=item.is_shared)
                )
            if item.artifact:
                page.artifacts.append(
                    r.DataArtifact(*astuple(stored_artifact(item.artifact)), tenant=tenant, shared=item.is_shared)
                )
