"""Tenants spread and nodes come and go, while the usual workload and faults run and the usual checks judge.

More seeds than the suite runs: `python -m tests.simulation.spreading.test_growth spreading|changing FIRST COUNT`.
"""

import asyncio
import dataclasses
import sys
from functools import partial

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.config import ownership
from efface.base.config.settings import ConfigError
from efface.base.items import Kind
from efface.base.tasks import attempt, insist
from efface.cluster.control import ranges
from efface.cluster.control.commands import decode
from efface.cluster.control.local_log import DATABASE, LocalLog
from efface.cluster.control.state import ClusterState
from efface.node import enrolment
from efface.placement import balance, load, plan
from efface.server import draft_notes
from efface.shard.spread import moving
from tests.simulation import inspection
from tests.simulation.clients import Clients
from tests.simulation.faults import Faults
from tests.simulation.history import NEVER
from tests.simulation.loop import Violation
from tests.simulation.machine import Machine
from tests.simulation.schedule import FAULT_PHASE_S, Outcome, shape_of, simulate
from tests.simulation.settling import PATIENCE_S, settle
from tests.simulation.workload import Workload
from tests.simulation.world import Shape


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


class Outages(Faults):
    """The number of disks that may be lost changes with the cluster's size, so here none is."""

    def _may_damage(self, machine: Machine) -> bool:
        return False

    def take_image(self, machine: Machine) -> None:
        pass

    async def kill(self, machine: Machine) -> None:
        """As an operator would stop it."""
        stopping = [self._world.loop.start(process, each.hand_over()) for process, each in machine.services.values()]
        self._world.keep(stopping)
        await asyncio.sleep(self._random.choice((0.01, 0.5)))
        await super().kill(machine)


def leftovers(removed: Machine) -> list[str]:
    """It keeps only its name, so that no other node is started on its log and its votes."""
    return [path for path in removed.disk.paths() if path != ownership.FILE]


def dismiss_if_it_never_heard(removed: Machine) -> None:
    """A node reads no more of the log once it is withdrawn. Its etcd manager, which is not simulated, wipes it.

    That stands in only if the node has not read of its revocation, or of the dealings that replace its shares,
    or was withdrawn before it could log the start that follows.
    """
    name, known, own = removed.name, ClusterState(), LocalLog(removed.databases.open(DATABASE))
    while page := own.read(known.position):
        for entry in map(decode, page):
            known.position = entry.position
            for command in entry.commands:
                known.apply(command)
    keeps_shares = any(name in dealing.keepers for dealing in known.kept_dealings())
    has_heard = name in known.nodes and known.nodes[name].revoked_at and not keeps_shares
    has_heard = has_heard and known.nodes[name].boot == removed._boot
    if name in removed.world.etcd.state.admissions.withdrawn and not has_heard:
        removed.kill()
        enrolment.wipe(removed.disk)


async def change_nodes_under_faults(clients: Clients) -> None:
    world, workload, rng = clients.world, Workload(clients), clients.world.random

    async def change() -> None:
        for _ in range(4):
            await asyncio.sleep(rng.uniform(0, 6))
            nodes = world.etcd.state.nodes
            taken = {node.replaces for node in nodes.values()}
            victim = rng.choice([name for name, node in nodes.items() if not node.leaving and name not in taken])
            if rng.random() < 0.35:
                await insist(partial(clients.read, "remove_node", id=victim))
            else:
                member = world.member(len(world.machines) + 1)
                new = world.new_node(member, rng.choice(("", "", victim)))
                await insist(partial(clients.read, "add_node", request=new))
                world.add_machine(member).start()

    for _ in range(2):
        await insist(workload.add_tenant)
    await asyncio.gather(workload.run(FAULT_PHASE_S + 2), change(), Outages(clients).run(FAULT_PHASE_S))
    await workload.finish()
    await world.until(lambda: plan.changes(world.etcd.state), PATIENCE_S)
    for name, machine in world.machines.items():
        if world.etcd.state.nodes[name].leaving:
            dismiss_if_it_never_heard(machine)
            await world.until(partial(leftovers, machine), 30)
            with pytest.raises(ConfigError, match=f"holds the data of {name}"):
                ownership.check(machine.disk, replace(machine.config, me=world.member(99)))
            machine.gone, machine.holds = True, 1
            machine.kill(power=True)
            clients.counts["removed"] += 1
    await settle(clients, workload.recipes)


def spreading(seed: int, tell: bool = False) -> Outcome:
    shape = dataclasses.replace(shape_of(seed), shards=3 + seed % 2)
    return simulate(seed, partial(spread_under_faults, with_faults=seed % 4 > 0), shape, move_small_ranges, tell)


def changing(seed: int, tell: bool = False) -> Outcome:
    return simulate(seed, change_nodes_under_faults, tell=tell)


@pytest.mark.parametrize("seed", range(4))
def test_tenants_spread_with_every_promise_kept(seed):
    outcome = spreading(seed)
    assert outcome.failure is None
    assert outcome.counts["moved"]


@pytest.mark.parametrize("seed", [0, 1, 2, 37])
def test_nodes_come_and_go_with_every_promise_kept(seed):
    assert changing(seed).failure is None


def test_a_removed_node_keeps_no_draft_of_a_note():
    async def script(clients: Clients) -> None:
        disk = clients.world.machines["n1"].disk
        clients.world.machines["n1"].kill()
        disk.create(f"{draft_notes.FOLDER}/0-{bytes(12).hex()}")
        assert disk.listdir(draft_notes.FOLDER)
        enrolment.wipe(disk)
        assert not disk.listdir(draft_notes.FOLDER)

    assert simulate(1, script, Shape(nodes=3)).failure is None


def test_searches_alone_move_other_shards_off_a_hot_shards_nodes_and_turn_new_tenants_away():
    async def script(clients: Clients) -> None:
        world = clients.world
        await world.ask("write_records", "hot", s.WriteRecords([s.Record("r", ["u"], [s.Chunk("word")])]))
        [hot] = world.etcd.state.tenants[world.digests.tenant("hot")].shards
        for turn in range(400):
            await world.ask("search", "hot", s.Search(text=f"word {turn}"))
            await asyncio.sleep(0.1)
        await world.until(lambda: plan.changes(world.etcd.state), 30)
        for number in range(4):
            await world.ask("put_tenant", f"new{number}", s.TenantSettings())

        state = world.etcd.state
        others = [shard for number, shard in enumerate(state.shards) if number != hot]
        assert all(set(shard.holders).isdisjoint(state.shards[hot].holders) for shard in others)
        assert sum(hot in tenant.shards for tenant in state.tenants.values()) == 1

    def count_few_searches() -> None:
        balance.FEW_SEARCHES_PER_S = 0.1
        load.BUSY_SHARE = -1.0  # simulated searches take no time, so every node counts as busy

    assert simulate(1, script, Shape(nodes=6, shards=4), count_few_searches).failure is None


def test_many_nodes_that_start_at_once_do_not_race_for_the_log():
    async def script(clients: Clients) -> None:
        assert clients.world.etcd.state.position < 60

    assert simulate(1, script, Shape(nodes=60, shards=20)).failure is None


if __name__ == "__main__":
    schedule, first, count = {"spreading": spreading, "changing": changing}[sys.argv[1]], *map(int, sys.argv[2:])
    for seed in range(first, first + count):
        outcome = schedule(seed, tell=count == 1)
        print(*outcome.story, f"seed {seed}: {outcome.failure or 'passed'}", sep="\n", flush=True)
