"""Looks at what a burst has left: records, summaries and certificates. Each function is one process's share."""

import time
from collections.abc import Iterable

import msgspec
import numpy as np

from efface.api.schemas import StoredArtifact
from efface.base.config import trust
from efface.base.errors import Refused
from efface.bench.crew import each
from efface.bench.loading import built
from efface.bench.nightly import Found
from efface.bench.people import Roster, overview_id, summary_id
from efface.bench.plan import Plan
from efface.bench.results import Evidence, Fault
from efface.bench.victims import Victims, find_records
from efface.bench.workload import CHUNKS_PER_RECORD, Ints, Records, record_id, tenant_name
from efface.proof import check
from efface.proof.documents import Certificate

CALLS_AT_ONCE = 16
REBUILT_WITHIN_S = 60


async def records(
    plan: Plan, victims: Victims, blocks: list[tuple[int, int]], calls: list[int], updated: set[int]
) -> Evidence:
    """Reads back loaded blocks, but for their `updated` records, and what these calls wrote.

    The erased must be gone, and all others as they were written.
    """
    workload, evidence = plan.workload, Evidence()

    def rows(batches: Iterable[Records]) -> Iterable[tuple[Records, int, bool]]:
        return (
            (batch, place, doomed) for batch in batches for place, doomed in enumerate(victims.doomed(batch.numbers))
        )

    async def read(row: tuple[Records, int, bool]) -> None:
        batch, place, doomed = row
        found = await client.get_record(tenant_name(batch.tenant), record_id(batch.numbers[place]))
        texts = [batch.text(place * CHUNKS_PER_RECORD + chunk) for chunk in range(CHUNKS_PER_RECORD)]
        evidence.count("records audited")
        if doomed:
            evidence.fault(Fault.LEAK, found is not None)
        else:
            evidence.fault(Fault.LOST, found is None or [chunk.text for chunk in found.chunks] != texts)

    async with plan.client() as client:
        loaded = rows(workload.block(*block) for block in blocks)
        await each((row for row in loaded if row[0].numbers[row[1]] not in updated), read, CALLS_AT_ONCE)
        await each(rows(map(workload.written, calls)), read, CALLS_AT_ONCE)
    return evidence


async def summaries(plan: Plan, victims: Victims, tenants: list[int], stride: int, nightly: list[Found]) -> Evidence:
    """Reads one in `stride` of these tenants' summaries and overviews, and the `nightly` ones."""
    evidence, deadline = Evidence(), time.monotonic() + REBUILT_WITHIN_S

    def rows() -> Iterable[tuple[int, str, Ints, bool]]:
        yield from ((*found, True) for found in nightly)
        for tenant in tenants:
            roster = Roster(plan.workload, tenant)
            for index in range(tenant % stride, len(roster.summaries), stride):
                yield tenant, summary_id(index), roster.summaries[index], True
            for index in range(tenant % stride, len(roster.overviews), stride):
                yield (
                    tenant,
                    overview_id(index),
                    np.hstack([roster.summaries[s] for s in roster.overviews[index]]),
                    False,
                )

    async def read(row: tuple[int, str, Ints, bool]) -> None:
        tenant, name, sources, whole = row
        left = sources[~victims.doomed(sources)]
        found = await built(client, tenant, name, deadline if left.size else 0.0)
        evidence.count("summaries audited")
        if tenant < plan.workload.nightly_tenants:
            evidence.count("nightly summaries audited")
        elif left.size and np.isin(victims.owners_of(sources), victims.people[victims.earlier :]).any():
            evidence.count("summaries reached", stride)
        if fault := summary_fault(found, left, whole):
            evidence.fault(fault)

    async with plan.client() as client:
        await each(rows(), read, CALLS_AT_ONCE)
    return evidence


def summary_fault(found: StoredArtifact | None, left: Ints, whole: bool) -> Fault | None:
    """`left` are its source records that are not erased. A `whole` summary is short enough to quote them all."""
    if found is None:
        return Fault.SUMMARY_MISSING if left.size else None
    quoted = find_records(found.text.encode())[1]
    if not left.size or not np.isin(quoted, left).all():
        return Fault.LEAK
    return Fault.SUMMARY_WRONG if not quoted.size or (whole and not np.isin(left, quoted).all()) else None


async def certificates(plan: Plan, ids: list[str]) -> Evidence:
    """Signatures are checked too when the cluster's public key lies beside client.toml."""
    evidence, key_path = Evidence(), plan.client_toml.with_name("cluster.pub")
    key = trust.decode(key_path.read_bytes()) if key_path.exists() else None

    async def fetch(erasure: str) -> None:
        try:
            certificate = check.parse(msgspec.json.encode(await client.certificate(erasure)), Certificate)
            if key:
                check.check(certificate, key)
                evidence.count("certificates verified")
            evidence.fault(Fault.CERTIFICATE, certificate.erasure != erasure)
        except (Refused, check.Invalid):
            evidence.fault(Fault.CERTIFICATE)

    async with plan.client() as client:
        await each(ids, fetch, CALLS_AT_ONCE)
    return evidence
