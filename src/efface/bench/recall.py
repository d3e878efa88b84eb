"""Recall of replies sampled during the burst, against exact search.

The truth is taken over the chunks that are certain to be there: loaded, and never erased. Other hits (summaries, new
records, victims not yet erased) are neither right nor wrong, but take their place in the top ten by their score.
"""

import asyncio
from collections import defaultdict
from dataclasses import dataclass

import msgspec
import numpy as np

from efface.api.schemas import Hit, Hits
from efface.bench import exact
from efface.bench.crew import Crew
from efface.bench.history import History
from efface.bench.plan import LEAVING_TENANT, K
from efface.bench.results import Evidence
from efface.bench.victims import Victims
from efface.bench.workload import CHUNKS_PER_RECORD, Ints, Vectors


@dataclass(frozen=True)
class Sampled:
    tenant: int
    vector: Vectors
    reply: bytes


async def measure(crew: Crew, victims: Victims, samples: list[Sampled], _: History) -> Evidence:
    workload, evidence = victims.workload, Evidence()
    by_tenant: defaultdict[int, list[Sampled]] = defaultdict(list)
    for sample in samples:
        if not (victims.tenant_leaves and sample.tenant == LEAVING_TENANT):
            by_tenant[sample.tenant].append(sample)

    async def judge(tenant: int, asked: list[Sampled]) -> None:
        queries, size = np.stack([s.vector for s in asked]), "large" if tenant < workload.large_tenants else "small"
        jobs = [crew.do(exact.rank_piece, workload, tenant, piece, queries) for piece in exact.pieces(workload, tenant)]
        truth = exact.combine(await asyncio.gather(*jobs))
        for sample, chunks, scores in zip(asked, truth.chunks, truth.scores, strict=True):
            found, wanted = compare(victims, msgspec.json.decode(sample.reply, type=Hits).hits, chunks, scores)
            evidence.count(f"vector {size} found", found)
            evidence.count(f"vector {size} wanted", wanted)

    await asyncio.gather(*(judge(tenant, asked) for tenant, asked in by_tenant.items()))
    return evidence


def compare(victims: Victims, hits: list[Hit], chunks: Ints, scores: Vectors) -> tuple[int, int]:
    """Of the certain chunks that belong in the top ten: how many the reply has, and how many there are."""
    certain = ~victims.doomed(chunks // CHUNKS_PER_RECORD)
    returned, rivals = set(), []
    for hit in hits[:K]:
        number = int(hit.record[1:], 16) if hit.record else victims.workload.records
        if number >= victims.workload.records or victims.doomed(np.array([number]))[0]:
            rivals.append(hit.score)
        else:
            returned.add(number * CHUNKS_PER_RECORD + (hit.chunk or 0))
    places = np.argsort(-np.concatenate([scores[certain], rivals]), kind="stable")[:K]
    wanted = chunks[certain][places[places < certain.sum()]].tolist()
    return len(returned.intersection(wanted)), len(wanted)
