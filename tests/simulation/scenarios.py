"""Parts for schedules that are written by hand. The clients' own checks judge every reply."""

import asyncio
import functools
from collections.abc import Callable
from typing import Any

from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt, insist
from efface.cluster.control.commands import LinkSubjects
from tests.simulation.clients import Clients
from tests.simulation.machine import Machine
from tests.simulation.schedule import Script, simulate
from tests.simulation.settling import settle
from tests.simulation.world import Shape

TENANT = "tenant"
NEVER_S = 1e6


def scenario(**shape: Any) -> Callable[[Script], Callable[[], None]]:
    def make_test(script: Script) -> Callable[[], None]:
        async def then_settle(clients: Clients) -> None:
            await clients.put_tenant(TENANT, clients.world.shape.shards)
            await script(clients)
            clients.world.wires.taps.clear()
            await settle(clients, ["summary", "embed"])

        @functools.wraps(script, updated=())
        def test() -> None:
            outcome = simulate(0, then_settle, Shape(**{"shards": 1} | shape), tell=True)
            assert not outcome.failure, "\n".join(line[:200] for line in [*outcome.story[-60:], outcome.failure])

        del test.__wrapped__  # pytest would take the script's parameter for a fixture
        return test

    return make_test


async def write(clients: Clients, shard: int | None = None) -> str:
    """A new record of a new subject, in this shard if one is given."""
    world, digest = clients.world, clients.world.digests.tenant(TENANT)
    while True:
        name = clients.history.word("r", TENANT)
        if shard in (None, world.etcd.state.tenants[digest].shard_of(world.digests.of(digest, "record", name))):
            draft = clients.draft(name, [clients.history.word("u", TENANT)])
            await insist(functools.partial(clients.write, [draft]))
            return name


async def summarise(clients: Clients, records: list[str], parent: str = "", name: str = "") -> str:
    name = name or clients.history.word("a", TENANT)
    parents = [await clients.get_artifact(parent)] if parent else []
    assert await insist(lambda: clients.post(name, records, parents, "summary")) == "stored"
    return name


def add_subject(clients: Clients, record: str, node: str = "") -> tuple[str, asyncio.Task[object]]:
    subject = clients.history.word("u", TENANT)
    return subject, clients.world.spawn(attempt(clients.write([clients.draft(record, [subject])], node)))


def delay(clients: Clients, delay_s: float, matches: Callable[[Address, Address, Any], object]) -> None:
    clients.world.wires.taps.append(lambda sender, to, call: delay_s if matches(sender, to, call) else None)


def is_a(call: Call[Any], name: str) -> bool:
    return type(call).__name__ == name


def links(call: Call[Any]) -> bool:
    return is_a(call, "Propose") and any(isinstance(command, LinkSubjects) for command in call.commands)


def leave_for_good(clients: Clients, machine: Machine) -> None:
    clients.damaged[machine.name] = None
    machine.gone, machine.holds = True, 1
    machine.kill(power=True)
