"""Scripts on a simulated cluster that judge the replies themselves. Every wait is bounded, in virtual time."""

import asyncio
import contextlib
import functools
import inspect
import itertools
import math
from collections.abc import AsyncIterator, Callable, Container
from typing import Any
from unittest.mock import AsyncMock, patch

from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.config.settings import ConfigError
from efface.base.errors import Refused
from efface.base.tasks import attempt, insist
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.tail import TAIL
from efface.snapshots.restore import doubts
from tests.set_up import SetUpFailed, need
from tests.simulation import restoring
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import bundle_store
from tests.simulation.clients import Clients
from tests.simulation.machine import Machine
from tests.simulation.plain import Plain
from tests.simulation.schedule import simulate
from tests.simulation.settling import unwhole
from tests.simulation.world import Shape

PATIENCE_S = 120


def losing_writes() -> Any:
    """Decorates a test of what follows a loss of writes, which needs seven nodes only to keep a majority.

    Write backups are made and purged, but no give-up reads them. So the cluster must not begin one itself.
    """
    return _Patches(patch("efface.shard.recovery.replay.replay_backups", AsyncMock()), waiting_for_operator())


def waiting_for_operator() -> Any:
    """Decorates a test of a shard that stays lost, on nodes that would otherwise bring it back."""
    return patch("efface.placement.lost.LEAST_LOST_S", math.inf)


class _Patches(contextlib.ExitStack, contextlib.ContextDecorator):
    def __init__(self, *patches: Any) -> None:
        super().__init__()
        self._patches = patches

    def __enter__(self) -> Any:
        for each in self._patches:
            self.enter_context(each)
        return self


def without_interim_snapshots() -> Any:
    """Decorates a test that needs seven nodes and no snapshot but its own."""
    return patch("efface.cluster.control.write_backups.need_snapshot", lambda _: False)


def simulated(**shape: Any) -> Callable[[Callable[..., Any]], Callable[..., None]]:
    """The script gets a `Tenant`, and then its parameters. Only its own `assert` gives an AssertionError."""

    def make_test(script):
        @functools.wraps(script)
        def test(**parameters):
            chosen = Shape(**{"shards": 1, "builtin_workers": False, "audit_pause_s": 3600.0} | shape)
            outcome = simulate(0, lambda clients: script(Tenant(clients), **parameters), chosen, tell=True)
            if outcome.failure:
                print(*(line[:200] for line in outcome.story[-60:]), sep="\n")
                is_broken = outcome.failure.startswith("exception: AssertionError")
                raise (AssertionError if is_broken else SetUpFailed)(outcome.failure)

        test.__signature__ = inspect.Signature(list(inspect.signature(script).parameters.values())[1:])
        del test.__wrapped__
        return test

    return make_test


async def within(limit_s: float, look: Callable[[], Any], pause_s: float = 0.5) -> Any:
    """The first true result, or None. `look` may be a coroutine function, and may find the cluster unavailable."""
    clock = asyncio.get_running_loop().time
    end_s = clock() + limit_s
    while clock() < end_s:
        found = look()
        if found := await attempt(found) if inspect.isawaitable(found) else found:
            return found
        await asyncio.sleep(pause_s)
    return None


async def reach(what: str, look: Callable[[], Any], pause_s: float = 0.5) -> Any:
    """As `within`, for a step of the set-up."""
    return need(await within(PATIENCE_S, look, pause_s), what)


class Tenant(Plain):
    """One tenant's calls, and the operator's."""

    def __init__(self, clients: Clients, name: str = "tenant", node: str = "") -> None:
        super().__init__(clients)
        self.clients, self.name, self.node = clients, name, node

    def other(self, name: str) -> "Tenant":
        return Tenant(self.clients, name, self.node)

    def through(self, node: str) -> "Tenant":
        return Tenant(self.clients, self.name, node)

    async def once(self, name: str, request: Any = None, id: str = "") -> Any:
        """None for a 404."""
        try:
            return await self.world.ask(name, self.name, request, id, self.node)
        except Refused as refusal:
            if refusal.status != 404:
                raise
            return None

    async def ask(self, name: str, request: Any = None, id: str = "") -> Any:
        async with asyncio.timeout(PATIENCE_S):
            return await insist(lambda: self.once(name, request, id))

    async def is_stored(self, *items: Any) -> bool:
        """At one try."""
        if isinstance(items[0], s.Record):
            reply = await attempt(self.once("write_records", s.WriteRecords(list(items))))
        else:
            reply = await attempt(self.once("write_artifacts", s.WriteArtifacts(list(items))))
        return bool(reply) and {result.status for result in reply.results} == {"stored"}

    async def store(self, *items: Any) -> None:
        for start in range(0, len(items), 1000):
            await reach("a write to be stored", functools.partial(self.is_stored, *items[start : start + 1000]))

    async def has_text(self, name: str, text: str) -> bool:
        return await self.text(name) == text

    async def found(self, word: str) -> list[str]:
        hits = (await self.ask("search", s.Search(text=word, k=1000))).hits
        return sorted(hit.record or hit.artifact for hit in hits)

    # Erasures

    async def try_to_erase(self, subject: str | None = None, **target: Any) -> str:
        return (await self.once("erase", s.Erase([s.Target(subject, **target)]))).erasures[0].id

    async def erase(self, subject: str | None = None, **target: Any) -> str:
        return await reach("an erasure to be acknowledged", lambda: self.try_to_erase(subject, **target))

    async def status_after(self, limit_s: float, erasure: str) -> s.Erasure:
        """Sooner, if it is complete."""

        async def is_complete() -> bool:
            return (await self.once("get_erasure", id=erasure)).state == "complete"

        await within(limit_s, is_complete)
        return await self.ask("get_erasure", id=erasure)

    async def certificate(self, erasure: str) -> dict[str, Any]:
        status = await self.status_after(PATIENCE_S, erasure)
        need(status.state == "complete", f"an erasure to complete, which waits on {status.waiting_on}")
        return await self.ask("certificate", id=erasure)

    async def outcomes(self, erasure: str) -> set[tuple[str, str]]:
        return {(each["name"], each["outcome"]) for each in (await self.certificate(erasure))["custodians"]}

    @contextlib.asynccontextmanager
    async def purges_held(self) -> AsyncIterator[None]:
        """By a burst of another tenant's erasures, for up to `purge_interval_s`."""

        async def burst() -> None:
            for number in itertools.count():
                await leaving.erase(f"p{number}")
                await asyncio.sleep(0.1)

        await (leaving := self.other("leaving")).store(s.Record("r", ["somebody"]))
        erasing = self.world.spawn(burst())
        await asyncio.sleep(0.3)
        yield
        erasing.cancel()

    # Jobs

    def start_worker(self, refuses: Container[str] = ()) -> asyncio.Task[object]:
        """It does the `embed` and `summary` jobs of all tenants, and fails those with a text that it refuses."""

        async def work() -> None:
            while True:
                leased = await attempt(self.once("lease_jobs", s.Lease(["embed", "summary"], 16, 30)))
                jobs = leased.jobs if leased else []
                failed = [job for job in jobs if any(given.text in refuses for given in job.inputs)]
                if failed:
                    await self.ask("fail_jobs", s.FailJobs([job.token for job in failed]))
                if done := [job for job in jobs if job not in failed]:
                    await self.complete(*done)
                await asyncio.sleep(0 if jobs else 0.25)

        return self.world.spawn(work())

    async def is_set_aside(self, name: str) -> bool:
        inputs = (await self.ask("list_jobs", s.JobsQuery(self.name))).inputs
        return any(name in (each.record, each.artifact) for each in inputs)

    # Shards, nodes and snapshots

    @property
    def shards(self) -> list[Any]:
        state = self.world.etcd.state
        return [state.shards[number] for number in state.tenants[self.world.digests.tenant(self.name)].shards]

    async def spread(self, shards: int) -> None:
        await self.ask("put_tenant", s.TenantSettings(shards))
        await reach("a spread to end", lambda: not self.world.etcd.state.spreading)

    async def admit(self, replaces: str = "") -> Machine:
        """It is not started."""
        member = self.world.member(len(self.world.machines) + 1)
        await self.ask("add_node", self.world.new_node(member, replaces))
        return self.world.add_machine(member)

    def lose(self, *nodes: str) -> None:
        for machine in map(self.world.machines.__getitem__, nodes):
            machine.gone, machine.holds = True, 1
            machine.kill(power=True)

    def nearly_fill(self, node: str) -> None:
        """To within its reserve, which is a third of so small a disk."""
        (disk := self.world.machines[node].disk).write_file("ballast", bytes(2 << 20))
        disk.fill(disk.used_bytes // 4)

    def cut(self, *links: tuple[str, str]) -> None:
        """In each pair, the first can call the second no more. Etcd is spared, and so are replies."""
        self.world.wires.taps.append(lambda sender, to, _: 1e6 if (sender.node, to.node) in links else None)

    async def give_up_first_shard(self) -> None:
        number = self.world.etcd.state.tenants[self.world.digests.tenant(self.name)].shards[0]

        async def give_up() -> s.GivenUp | None:
            with contextlib.suppress(Refused):  # until it counts as lost
                return await self.once("give_up_shard", id=str(number))

        await reach("a shard to be given up", give_up)

    async def settle(self) -> None:
        await self.world.until(lambda: unwhole(self.world), PATIENCE_S)

    async def snapshot(self) -> str:
        async with asyncio.timeout(PATIENCE_S):
            return (await restoring.take_snapshot(self.clients))[0]

    @property
    def archive(self) -> SlowStore:
        return self.world.stores[self.world.config.settings.snapshot_dir]

    @property
    def bundle(self) -> SlowStore:
        return bundle_store(self.world)

    def configure(self, **settings: Any) -> None:
        """For the restores that follow."""
        self.world.config = replace(self.world.config, settings=replace(self.world.config.settings, **settings))

    async def try_to_restore(self, snapshot: str) -> bool:
        """The cluster is lost at this instant. Unless the command refuses, calls then go to the restored one."""
        restoring.destroy(self.world)
        try:
            await restoring.restore(self.clients, (snapshot, 0))
        except (ArchiveError, ConfigError) as refusal:
            if doubts.WORD in str(refusal):  # it must not pass for a refusal that no word lifts
                raise
            self.world.note(f"the restore is refused: {refusal}")
            return False
        return True

    async def restore(self, snapshot: str) -> None:
        need(await self.try_to_restore(snapshot), "a restore")


class SlowLog(SlowStore):
    """A place where each write of the bundle's log takes a second."""

    async def replace(self, name: str, data: bytes, tag: str | None) -> str:
        await asyncio.sleep(name == TAIL)
        return await super().replace(name, data, tag)
