"""The records that arrive during a run, and how any record is sent and looked for.

A new record's tenant and owner follow from its number alone, so a reply can be judged with no list of what was written.
"""

import asyncio
import time

import numpy as np

from efface.api.schemas import Chunk, Record
from efface.bench.people import people_starts, subject_id
from efface.bench.plan import SEARCHABLE_WITHIN_S
from efface.bench.results import Evidence, Fault
from efface.bench.workload import CHUNKS_PER_RECORD, Ints, Records, Stream, Workload, record_id, tenant_name
from efface.client import AsyncClient, pack_vector

RECORDS_PER_CALL = 10
CALLS_PER_ROUND = 1_000_000


def new_records(workload: Workload, call: int) -> Records:
    numbers = workload.records + call * RECORDS_PER_CALL + np.arange(RECORDS_PER_CALL)
    tenant = int(tenants_of_new(workload, numbers)[0])
    return workload.draw_records(tenant, numbers, workload.random(Stream.WRITES, call))


def tenants_of_new(workload: Workload, numbers: Ints) -> Ints:
    """Tenants are written to in proportion to their size."""
    return workload.tenant_of(_scatter((numbers - workload.records) // RECORDS_PER_CALL) % workload.records)


def owners_of_new(workload: Workload, numbers: Ints) -> Ints:
    """Any of the tenant's people, the erased too."""
    tenants, starts = tenants_of_new(workload, numbers), people_starts(workload)
    owners: Ints = starts[tenants] + _scatter(numbers) % (starts[tenants + 1] - starts[tenants])
    return owners


def as_requests(records: Records, owners: Ints) -> list[Record]:
    chunks = [Chunk(records.text(row), pack_vector(vector)) for row, vector in enumerate(records.vectors)]
    return [
        Record(record_id(number), [subject_id(owner)], chunks[first : first + CHUNKS_PER_RECORD])
        for first, number, owner in zip(
            range(0, len(chunks), CHUNKS_PER_RECORD), records.numbers.tolist(), owners.tolist(), strict=True
        )
    ]


async def time_until_searchable(client: AsyncClient, tenant: int, record: Record, evidence: Evidence) -> None:
    """Call on the acknowledgement. Searches with the record's own first vector, ever less often, until it is found."""
    began = time.monotonic()
    while (waited_s := time.monotonic() - began) <= SEARCHABLE_WITHIN_S:
        reply = await client.search(tenant_name(tenant), vector=record.chunks[0].vector)
        if any(hit.record == record.id for hit in reply.hits):
            evidence.time("searchable", time.monotonic() - began)
            return
        await asyncio.sleep(0.01 + waited_s / 10)
    evidence.fault(Fault.UNSEARCHABLE)


def _scatter(numbers: Ints) -> Ints:
    """Fibonacci hashing, to 40 bits."""
    return ((numbers.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)) >> np.uint64(24)).astype(np.int64)
