"""The end of a run: waits for the cluster to heal, then asks it for everything that it owes.

A read that falls short is repeated until its time is up. The judge looks at the last answer.
"""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import Callable
from pathlib import Path

from efface.base.errors import Unavailable
from efface.chaos import canaries, outside, requests, worker
from efface.chaos.checks import kept, proof
from efface.chaos.facts import NEVER, SEARCHABLE_S, Facts
from efface.chaos.history import Call, History, Recorder
from efface.chaos.judge import read_facts
from efface.chaos.requests import Request
from efface.chaos.wire import PATIENCE_S, Nodes, Target
from efface.chaos.worker import Tenant

_BATCH = 64
_TIMEOUT_S = 20.0


async def wait_until(nodes: Nodes, recorder: Recorder, state: str, expected: list[int] | None) -> list[int]:
    """The nodes that are `ready`, or also call the cluster `healthy`; or none, and a `stuck` event, if time runs out.

    With no nodes `expected`, those that answer at all count, if they are a majority.
    """
    deadline = time.monotonic() + PATIENCE_S
    while True:
        asked = expected or nodes.all
        replies = await asyncio.gather(*(nodes.send(node, [requests.READY, requests.CLUSTER]) for node in asked))
        needed = expected or [ready.node for ready, _ in replies if ready.status]
        good = [
            ready.node
            for ready, cluster in replies
            if ready.status == 200 and (state == "ready" or (cluster.status == 200 and cluster.json()["healthy"]))
        ]
        if good == needed and len(good) > len(nodes.all) // 2:
            return good
        if time.monotonic() > deadline:
            seen = [
                f"n{r.node + 1}: readyz {r.status} {r.reply[:200]!r}, cluster {c.reply[:1500]!r}" for r, c in replies
            ]
            recorder.note_now("stuck", state, asked, "; ".join(seen))
            return []
        await asyncio.sleep(0.1)


async def sweep(
    target: Target, history: Path, tenants: list[Tenant], expected: list[int] | None, outside_tenant: str
) -> None:
    rng = random.Random(0)
    with (
        contextlib.closing(Recorder(history, keep_all=True)) as recorder,
        contextlib.closing(Nodes(target, recorder, rng)) as nodes,
        contextlib.closing(Nodes(target, None, rng)) as unrecorded,
    ):
        facts = read_facts(History(history))
        is_stuck = any(event.kind == "stuck" for event in facts.events)
        up = [] if is_stuck else await wait_until(unrecorded, recorder, "healthy", expected)
        # Of a cluster that is stuck, one look at each item is enough to show how far it got.
        patience = 1 if up else 0
        # Whoever injected the faults may have destroyed nodes. One that spoke at all during the wait owes every answer.
        up = up or expected or sorted(unrecorded.heard) or nodes.all
        recorder.note_now("healed", "", up)
        served = list(tenants)
        for name in sorted(facts.tenants_left() - {tenant.name for tenant in tenants}) if patience else []:
            with contextlib.suppress(Unavailable):  # then its summaries are missed, if they are owed
                served.append(await worker.issue_token(unrecorded, name))
        working = asyncio.create_task(_work(nodes, served))
        await asyncio.gather(
            _erasures(nodes, facts, up, patience * PATIENCE_S),
            _outside_erasures(unrecorded, recorder, outside_tenant, patience * PATIENCE_S),
            _spreads(nodes, recorder, tenants, up[0], patience * PATIENCE_S),
            *(_records(nodes, facts, node, patience * SEARCHABLE_S) for node in up),
        )
        recorder.flush()
        facts = read_facts(History(history))  # which records are left decides which artifacts are owed
        await asyncio.gather(*(_artifacts(nodes, facts, node, patience * PATIENCE_S) for node in up))
        working.cancel()
        await asyncio.wait([working])
        await asyncio.gather(*(nodes.ask(requests.HEAD, node) for node in up))
        recorder.flush()
        sizes = sorted(proof.roots_by_size(read_facts(History(history))))
        steps = list(itertools.starmap(requests.consistency, itertools.pairwise(sizes)))
        await _until(nodes, up[0], steps, lambda call: call.status == 200, patience * SEARCHABLE_S)
        for tenant in served:
            await worker.revoke_token(unrecorded, tenant)


async def _until(nodes: Nodes, node: int, asks: list[Request], is_met: Callable[[Call], bool], limit_s: float) -> None:
    deadline = time.monotonic() + limit_s
    while asks:
        is_last, unmet = time.monotonic() >= deadline, []
        for first in range(0, len(asks), _BATCH):
            batch = asks[first : first + _BATCH]
            calls = await nodes.send(node, batch, _TIMEOUT_S)
            unmet += [ask for ask, call in zip(batch, calls, strict=True) if not is_met(call)]
            if is_last and not calls[0].status:
                return
        asks = [] if is_last else unmet
        await asyncio.sleep(0.5 if asks else 0)


async def _work(nodes: Nodes, tenants: list[Tenant]) -> None:
    for tenant in itertools.cycle(tenants):
        results = await worker.lease(nodes, tenant)
        await asyncio.gather(*map(nodes.ask, results), asyncio.sleep(0 if results else 0.05))


async def _spreads(nodes: Nodes, recorder: Recorder, tenants: list[Tenant], node: int, limit_s: float) -> None:
    moving: set[str] = set()

    def is_met(call: Call) -> bool:
        if call.status == 200:
            (moving.add if call.json()["spreading"] else moving.discard)(call.tenant)
        return call.status == 200 and call.tenant not in moving

    await _until(nodes, node, [requests.get_tenant(tenant.name) for tenant in tenants], is_met, limit_s)
    if moving:
        recorder.note_now("stuck", "spread", [], f"the records of {sorted(moving)} are still moving")


async def _outside_erasures(nodes: Nodes, recorder: Recorder, tenant: str, limit_s: float) -> None:
    if limit_s and not await outside.retire_custodian(nodes, tenant, limit_s):
        recorder.note_now("stuck", "custodian", [], f"the erasures of {tenant} do not complete")


async def _erasures(nodes: Nodes, facts: Facts, up: list[int], limit_s: float) -> None:
    ids = [erasure for ids in facts.erasure_ids.values() for erasure in ids]

    async def share(node: int, mine: list[str]) -> None:
        statuses, certificates = list(map(requests.erasure, mine)), list(map(requests.certificate, mine))
        await _until(nodes, node, statuses, lambda c: c.status == 200 and c.json()["state"] == "complete", limit_s)
        await _until(nodes, node, certificates, lambda call: call.status in (200, 409), limit_s)

    await asyncio.gather(*(share(node, ids[turn :: len(up)]) for turn, node in enumerate(up)))


async def _records(nodes: Nodes, facts: Facts, node: int, limit_s: float) -> None:
    """The erased are asked for too, once: `no_leak_after_blocked` judges those replies."""
    asks = []
    for record, writes in facts.records.items():
        tenant = writes[0].call.tenant
        asks += [requests.get_record(tenant, record), requests.search_words(tenant, record)]
        own = canaries.vector(tenant, record)
        if facts.lasts(record) and all(w.item["chunks"][0].get("vector") == own for w in writes):
            asks.append(requests.search_vector(tenant, record, kinds=["chunk"]))

    def is_met(call: Call) -> bool:
        is_owed = facts.lasts(call.about) and call.op != "search_vector"
        return kept.is_decided(call) and not (is_owed and kept.shortfall(facts, call, NEVER))

    await _until(nodes, node, asks, is_met, limit_s)


async def _artifacts(nodes: Nodes, facts: Facts, node: int, limit_s: float) -> None:
    asks = [requests.get_artifact(writes[0].call.tenant, artifact) for artifact, writes in facts.artifacts.items()]
    await _until(nodes, node, asks, lambda c: not (facts.lasts(c.about) and kept.artifact_shortfall(facts, c)), limit_s)
