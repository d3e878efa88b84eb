"""How a record is sent, and looked for."""

import asyncio
import contextlib
import time

from efface.api.schemas import Chunk, Record
from efface.base.errors import Unavailable
from efface.bench.people import subject_id
from efface.bench.plan import PATIENCE_S, SEARCHABLE_WITHIN_S
from efface.bench.results import Evidence, Fault
from efface.bench.workload import CHUNKS_PER_RECORD, Ints, Records, record_id, tenant_name
from efface.client import AsyncClient, pack_vector

CALLS_PER_ROUND = 1_000_000


def as_requests(records: Records, owners: Ints) -> list[Record]:
    chunks = [Chunk(records.text(row), pack_vector(vector)) for row, vector in enumerate(records.vectors)]
    metas = records.metas or [{}] * len(records.numbers)
    return [
        Record(record_id(number), [subject_id(owner)], chunks[first : first + CHUNKS_PER_RECORD], meta=meta)
        for first, number, owner, meta in zip(
            range(0, len(chunks), CHUNKS_PER_RECORD), records.numbers.tolist(), owners.tolist(), metas, strict=True
        )
    ]


async def time_until_searchable(client: AsyncClient, tenant: int, record: Record, evidence: Evidence) -> None:
    """Call on the acknowledgement. Searches with the record's own first vector, ever less often, until it is found.

    Past the promised time it goes on until it has a whole answer, so that it can tell a late write from a lost one.
    """
    name, began = tenant_name(tenant), time.monotonic()
    while (waited_s := time.monotonic() - began) <= SEARCHABLE_WITHIN_S + PATIENCE_S:
        with contextlib.suppress(Unavailable):
            reply = await client.search(name, vector=record.chunks[0].vector)
            if any(hit.record == record.id for hit in reply.hits):
                evidence.time("searchable", taken_s := time.monotonic() - began)
                evidence.fault(Fault.LATE, taken_s > SEARCHABLE_WITHIN_S)
                return
            if waited_s > SEARCHABLE_WITHIN_S and not reply.partial:
                evidence.fault(await why_unfound(client, name, record))
                return
        await asyncio.sleep(0.01 + waited_s / 10)
    evidence.fault(Fault.UNANSWERED)


async def why_unfound(client: AsyncClient, tenant: str, record: Record) -> Fault:
    return Fault.UNSEARCHABLE if await client.get_record(tenant, record.id) else Fault.SAMPLE_LOST
