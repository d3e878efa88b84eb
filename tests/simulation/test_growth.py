"""Tenants spread and nodes come and go, while the usual workload and faults run and the usual checks judge.

More seeds than the suite runs: `python -m tests.simulation.test_growth FIRST COUNT`.
"""

import asyncio
import dataclasses
import sys
from functools import partial

import pytest

from efface.api import schemas as s
from efface.control import ranges
from efface.items import Kind
from efface.shard import moving
from efface.tasks import attempt, insist
from tests.simulation import inspection
from tests.simulation.clients import Clients
from tests.simulation.faults import Faults
from tests.simulation.history import NEVER
from tests.simulation.loop import Violation
from tests.simulation.schedule import FAULT_PHASE_S, Outcome, shape_of, simulate
from tests.simulation.settling import PATIENCE_S, settle
from tests.simulation.workload import Workload


def move_small_ranges() -> None:
    moving.RANGE_CHUNKS = 2


async def spread_under_faults(clients: Clients, with_faults: bool = True) -> None:
    world, workload = clients.world, Workload(clients)
    workload.most_shards = 1

    async def spread() -> None:
        for _ in range(8):
            await asyncio.sleep(world.random.uniform(0.5, 4))
            tenant = world.random.choice(workload.tenants[-3:]).name
            await attempt(clients.put_tenant(tenant, world.random.randint(2, world.shape.shards)))

    async def look() -> None:
        while True:
            await asyncio.sleep(world.random.uniform(0, 0.2))
            await attempt(check_each_record_shows_once(clients, world.random.choice(workload.tenants[-3:]).name))

    for _ in range(2):
        await insist(workload.add_tenant)
    looking = asyncio.ensure_future(look())
    faults = [Faults(clients).run(FAULT_PHASE_S)] if with_faults else []
    work = asyncio.gather(workload.run(FAULT_PHASE_S + 2), spread(), *faults)
    for ended in (await asyncio.wait([work, looking], return_when=asyncio.FIRST_COMPLETED))[0]:
        ended.result()
    looking.cancel()
    await workload.finish()
    await world.until(lambda: world.etcd.state.spreading, PATIENCE_S)
    await settle(clients, workload.recipes)
    check_records_are_only_with_their_owners(clients)


async def check_each_record_shows_once(clients: Clients, tenant: str) -> None:
    history = clients.history
    written = [name for name, record in history.records.items() if record.tenant == tenant and record.acknowledged]
    damaged = bool(clients.damaged)
    found = await clients.search(tenant)
    shown = [hit.record for hit in found.hits if hit.record]
    if len(shown) != len(set(shown)):
        raise Violation(f"search: a record shows twice among {shown}")
    suggested = await clients.read("suggest", tenant, s.Suggest("qz", 50))
    if twice := [each.text for each in suggested.suggestions if each.count > 1]:
        raise Violation(f"suggest: {twice} are counted twice")

    def may_be_erased(name: str) -> bool:
        return not history.erasures.keys().isdisjoint([name, tenant, *history.records[name].perhaps_subjects])

    missing = [name for name in written if name not in shown and history.blocked(name) == NEVER]
    if not (found.partial or found.cached or damaged or clients.damaged) and not all(map(may_be_erased, missing)):
        raise Violation(f"search: some of {missing} are missing")


def check_records_are_only_with_their_owners(clients: Clients) -> None:
    world, state = clients.world, clients.world.etcd.state
    for digest, tenant in state.tenants.items():
        clients.counts["moved"] += bool(tenant.flipped_at)
        if tenant.shards and not tenant.gone and ranges.next_move(tenant):
            raise Violation(f"ranges: {tenant} is not even")
        for shard in tenant.shards:
            for key, item in inspection.items_on(world.machines[state.shards[shard].primary], shard, digest).items():
                if item.head.kind is Kind.RECORD and tenant.shard_of(key) != shard:
                    raise Violation(f"ranges: shard {shard} keeps a record of shard {tenant.shard_of(key)}")


def spreading(seed: int, tell: bool = False) -> Outcome:
    shape = dataclasses.replace(shape_of(seed), shards=3 + seed % 2)
    return simulate(seed, partial(spread_under_faults, with_faults=seed % 4 > 0), shape, move_small_ranges, tell)


@pytest.mark.parametrize("seed", range(4))
def test_tenants_spread_with_every_promise_kept(seed):
    outcome = spreading(seed)
    assert outcome.failure is None
    assert outcome.counts["moved"]


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    for seed in range(first, first + count):
        outcome = spreading(seed, tell=count == 1)
        print(*outcome.story, f"seed {seed}: {outcome.failure or 'passed'}", sep="\n", flush=True)
