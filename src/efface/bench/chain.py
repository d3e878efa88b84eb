"""With `--chain`: a rolling summary, in which each link has the one before and 200 new records, under steady erasures.

One person of the chain is erased at the target's average rate for as long as the burst lasts. That takes every link
from hers on, and they must come back one after the other.
"""

import asyncio
import math
import time
from dataclasses import dataclass

import numpy as np

from efface.api.schemas import Artifact, Chunk, Parent, Record, StoredArtifact
from efface.base.errors import Unavailable
from efface.bench.crew import Stop, each
from efface.bench.people import RECORDS_PER_SUMMARY
from efface.bench.plan import CERTIFIED_WITHIN_S, Clock, Plan
from efface.bench.results import Evidence, Fault
from efface.bench.workload import Stream, Vectors
from efface.client import AsyncClient

ERASE_EVERY_S = 86_400 / 8000
LOOK_EVERY_S = 0.05
CALLS_AT_ONCE = 4
TEXT_BYTES = 8000  # where the simulated workers cut a summary


@dataclass
class _Link:
    """As the simulated workers must make it."""

    records: list[str]  # each is its own person, and its first word
    text: str
    vector: Vectors


def _tenant(plan: Plan) -> str:
    return f"chain-{plan.reference}"


def _names(link: int) -> list[str]:
    return [f"c{link}x{at}" for at in range(RECORDS_PER_SUMMARY)]


def _vectors(plan: Plan, link: int) -> Vectors:
    return plan.workload.query_vectors(plan.workload.random(Stream.CHAIN, 1, link), RECORDS_PER_SUMMARY)


def _victims(plan: Plan) -> list[tuple[int, str]]:
    """The link and the person of each erasure."""
    count, rng = math.ceil(plan.burst_s / ERASE_EVERY_S), plan.workload.random(Stream.CHAIN)
    picks = rng.choice(plan.chain * RECORDS_PER_SUMMARY, count, replace=False).tolist()
    return [(link, _names(link)[at]) for link, at in (divmod(pick, RECORDS_PER_SUMMARY) for pick in picks)]


def _expected(plan: Plan, erased: set[str]) -> list[_Link]:
    links: list[_Link] = []
    for link in range(plan.chain):
        left = [name not in erased for name in _names(link)]
        records = [name for name in _names(link) if name not in erased]
        total = _vectors(plan, link)[left].sum(0) + (links[-1].vector if links else 0)
        words = dict.fromkeys(records + (links[-1].text.split() if links else []))
        links.append(_Link(records, " ".join(words)[:TEXT_BYTES], total / np.linalg.norm(total)))
    return links


async def lay(plan: Plan) -> list[int]:
    """Returns each link's version."""

    async def write(link: int) -> None:
        pairs = zip(_names(link), _vectors(plan, link), strict=True)
        records = [Record(name, [name], [Chunk(f"{name} of the chain", vector.tobytes())]) for name, vector in pairs]
        if any(result.status != "stored" for result in await client.put_records(_tenant(plan), records)):
            raise Unavailable("a record of the chain was refused")

    versions: list[int] = []
    async with plan.client() as client:
        await each(range(plan.chain), write, CALLS_AT_ONCE)
        for at, link in enumerate(_expected(plan, set())):
            parents = [
                *map(Parent, link.records),
                *(Parent(artifact=f"link{at - 1}", version=v) for v in versions[-1:]),
            ]
            artifact = Artifact(f"link{at}", "summary", parents, "summary", link.text, link.vector.tobytes())
            [result] = await client.put_artifacts(_tenant(plan), [artifact])
            if result.version is None:
                raise Unavailable(f"a link of the chain was refused: {result.status}")
            versions.append(result.version)
    return versions


async def erase_and_watch(plan: Plan, versions: list[int], clock: Clock, stop: Stop) -> Evidence:
    """No version that was there before an erasure that reaches it may be seen afterwards."""
    evidence, seen, banned, newest = Evidence(), list(versions), [0] * plan.chain, plan.chain - 1

    async def look(link: int) -> bool:
        if found := await client.get_artifact(_tenant(plan), f"link{link}"):
            evidence.fault(Fault.LEAK, found.version <= banned[link])
            seen[link] = max(seen[link], found.version)
        return found is not None

    async with plan.client() as client:
        for turn, (link, person) in enumerate(_victims(plan)):
            if await stop.comes_within(clock.until(plan.burst_at_s + turn * ERASE_EVERY_S)):
                break
            await look(link)
            began_s, back_s = clock.now(), None
            await client.erase(_tenant(plan), person)
            evidence.count("chain erasures")
            banned[link:] = seen[link:]
            await look(link)
            while clock.now() < plan.burst_at_s + min(plan.burst_s, (turn + 1) * ERASE_EVERY_S):
                evidence.count("chain looks")
                if await look(newest):
                    evidence.count("chain there")
                    back_s = back_s or clock.now() - began_s
                await asyncio.sleep(LOOK_EVERY_S)
            evidence.time("chain back", *filter(None, [back_s]))
    return evidence


async def audit(plan: Plan, versions: list[int], erasures: int) -> Evidence:
    """Every link is what its parents make it, and those before the first erasure were never rebuilt."""
    evidence, victims = Evidence(), _victims(plan)[:erasures]
    expected, first = _expected(plan, {person for _, person in victims}), min(victims, default=(plan.chain,))[0]

    async def check(at: int) -> None:
        if (found := await _once_built(plan, client, at)) is None:
            evidence.fault(Fault.SUMMARY_MISSING)
            return
        link, records = expected[at], [parent.record for parent in found.parents if parent.record]
        is_right = (records, found.text) == (link.records, link.text) and found.vector is not None
        evidence.fault(Fault.SUMMARY_WRONG, not (is_right and np.allclose(found.vector or 0, link.vector, atol=1e-4)))
        evidence.fault(Fault.LEAK if at >= first else Fault.LOST, (found.version == versions[at]) == (at >= first))

    async with plan.client() as client:
        await each(range(plan.chain), check, CALLS_AT_ONCE)
    return evidence


async def _once_built(plan: Plan, client: AsyncClient, link: int) -> StoredArtifact | None:
    deadline_s = time.monotonic() + CERTIFIED_WITHIN_S
    while (found := await client.get_artifact(_tenant(plan), f"link{link}")) is None:
        if time.monotonic() > deadline_s or not (await client.backlogs(_tenant(plan))).recipes:
            return await client.get_artifact(_tenant(plan), f"link{link}")
        await asyncio.sleep(LOOK_EVERY_S)
    return found
