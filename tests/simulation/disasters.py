"""What befalls a whole cluster at once: its bundle fails, its folders are all old or empty, or it is restored."""

import asyncio
import random

from efface.base.tasks import attempt
from efface.bundle.tail import PARTS, TAIL
from efface.cluster.etcd.calls import Standing
from tests.simulation.bundling import Backup, bundle_away, bundle_store, copy_of_bundle, running_on
from tests.simulation.clients import Clients
from tests.simulation.faults import Faults
from tests.simulation.restoring import as_input, destroy, restore, take_snapshot
from tests.simulation.workload import Workload


class Disasters:
    def __init__(self, clients: Clients, workload: Workload) -> None:
        self._clients, self._world, self._workload = clients, clients.world, workload
        self._random = random.Random(clients.world.random.random())

    async def run(self) -> None:
        """Of a cluster that has settled."""
        trouble = self._random.choice((self.absent_bundle, self.old_bundle, self.bare_majority))
        restores = self.loss, self.loss, self.loss_but_for_folders, self.thaw, self.take_over
        disaster = self._random.choice((*restores, self.backup, self.empty))
        self._workload.leave_snapshots_alone()
        for each in trouble, disaster:
            self._world.note(f"DISASTER {each.__name__}")
            self._clients.counts[each.__name__] += 1
            await each()

    async def _under_load(self, duration_s: float, faults: bool = True) -> None:
        work = [self._workload.run(duration_s), *([Faults(self._clients).run(duration_s - 1)] if faults else [])]
        await asyncio.gather(*work)
        await self._workload.finish()

    def _load(self, duration_s: float, faults: bool = True) -> asyncio.Task[object]:
        return self._world.spawn(self._under_load(duration_s, faults))

    # The bundle, and a power cut

    async def absent_bundle(self) -> None:
        names, load = list(self._world.machines), self._load(6)
        some = self._random.sample(names, self._random.choice((1, len(names) // 2 + 1, len(names))))
        with bundle_away(self._world, *some, unmounted=self._random.random() < 0.5):
            await asyncio.sleep(self._random.choice((1, 5, 14)))
        await load

    async def old_bundle(self) -> None:
        """Only its log goes back. The keys in an old head would count as remains until the archive is taken anew."""
        world, store = self._world, bundle_store(self._world)
        older, load = dict(store.objects), self._load(6)
        await asyncio.sleep(self._random.uniform(1, 5))
        position = (await copy_of_bundle(world).require()).position
        store.objects |= {name: data for name, data in older.items() if name.startswith((TAIL, PARTS))}
        await load
        while (await copy_of_bundle(world).require()).position < position:
            await asyncio.sleep(0.5)

    async def bare_majority(self) -> None:
        world, load = self._world, self._load(8, faults=False)
        await asyncio.sleep(self._random.uniform(0, 2))
        machines = [machine for machine in world.machines.values() if not machine.gone]
        late = self._random.sample(machines, max(len(machines) - len(world.machines) // 2 - 1, 0))
        for machine in machines:
            machine.kill(power=True)
            machine.standing = Standing(unvouched=machine not in late)
            world.later(self._random.uniform(3, 8) if machine in late else self._random.random(), machine.start)
        await asyncio.gather(load, asyncio.sleep(8))

    # The folders

    async def backup(self) -> None:
        await self._run_on(Backup(self._world))

    async def empty(self) -> None:
        await self._run_on(Backup())

    async def _run_on(self, backup: Backup) -> None:
        world = self._world
        await self._under_load(3, faults=False)
        while (await copy_of_bundle(world).require()).position <= backup.entries.tip.position:
            await attempt(self._clients.erase(self._clients.history.word("u", self._workload.tenants[-1].name)))
        with running_on(world, backup):
            await self._under_load(4, faults=False)

    # Restores

    async def _snapshot(self) -> tuple[str, int]:
        load = self._load(2, faults=False)
        await asyncio.sleep(self._random.random())
        snapshot = await take_snapshot(self._clients)
        await load
        return snapshot

    async def loss(self) -> None:
        snapshot, load = await self._snapshot(), self._load(6)
        await asyncio.sleep(self._random.uniform(0.5, 5))
        destroy(self._world)
        await load
        await restore(self._clients, snapshot)
        await self._under_load(8, faults=False)

    async def loss_but_for_folders(self) -> None:
        """They are as a power cut has left them, so the restore may lose no write that was acknowledged."""
        world = self._world
        if self._random.random() < 0.5:
            await self._snapshot()
        load = self._load(6, faults=False)
        await asyncio.sleep(self._random.uniform(0.5, 5))
        destroy(world)
        await load
        folders = as_input(world, Backup(world))
        await restore(self._clients, (None, self._clients.history.tick()), folders=folders)
        await self._under_load(8, faults=False)

    async def thaw(self) -> None:
        snapshot, load = await self._snapshot(), self._load(4, faults=False)
        await asyncio.sleep(self._random.uniform(0.5, 3))
        for machine in self._world.machines.values():
            machine.freeze()
        await load
        old = await restore(self._clients, snapshot)
        load = self._load(8, faults=False)
        await asyncio.sleep(self._random.uniform(0, 5))
        for machine in old.world.machines.values():
            machine.thaw()
        await self._use_both(old, load)

    async def take_over(self) -> None:
        snapshot = await self._snapshot()
        old = await restore(self._clients, snapshot, meanwhile=self._load(6, faults=False))
        await self._use_both(old, self._load(8, faults=False))

    async def _use_both(self, old: Clients, load: asyncio.Task[object]) -> None:
        """The one history judges whatever the old cluster answers."""
        other = Workload(old)
        other.tenants = list(self._workload.tenants)
        await asyncio.gather(other.run(3), load)
        await other.finish()
        destroy(old.world)
