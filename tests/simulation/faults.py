"""Every fault of the failure model. Each lasts a while and ends by itself.

Any number of nodes may be down, paused or cut off at once. Only as many may lose what they had synced as an
acknowledged write has disks to spare, until the cluster has been seen whole again.
"""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt
from tests.simulation import archive_faults, engine_faults, slowness
from tests.simulation.archive import places_of
from tests.simulation.clients import Clients
from tests.simulation.machine import Machine
from tests.simulation.storage import Databases, Drive

# The steps of dealings, erasures, replication, catch-up and snapshots, at which a fault may be aimed.
STEPS = (
    *(
        "KeepShare",
        "GetShare",
        "Propose",
        "Forward",
        "PurgeAndVerifyReplica",
        "PurgeAndVerifyCache",
        "DropReplica",
        "GetStates",
    ),
    *("WriteRecords", "WriteArtifacts", "CompleteJobs", "SettleLinks", "Describe", "States", "Fetch", "Fingerprints"),
    *("Flush", "ReadInputs", "Export", "ListErased", "Load", "SaveSlices", "PurgeSlices", "VerifySlices", "LoadSlices"),
)


class Faults:
    only: tuple[str, ...] = ()  # the names of the kinds to draw from, in place of a random few

    def __init__(self, clients: Clients, upsets_archive: bool = False) -> None:
        """`upsets_archive` is not for a cluster that will be restored from a given snapshot."""
        self._upsets = ("flaky", "rot", "rot", "move", "impaired") if upsets_archive else ()
        self._world, self._damaged, self._counts = clients.world, clients.damaged, clients.counts
        self._wires, self._random = self._world.wires, random.Random(self._world.random.random())
        self._images: dict[str, list[tuple[Drive, Databases]]] = {}
        self._pending: list[asyncio.Task[object]] = []
        self._memory: engine_faults.ShortMemory | None = None
        self._favourite: Machine | None = None
        kinds = [
            *(self.kill, self.lose_power, self.lose_all_power, self.kill_process, self.crash_in_a_write),
            *(self.pause, self.pause_process, self.isolate, self.partition, self.cut_one_link, self.cut_off_log),
            *(self.flaky_network, self.flaky_etcd, self.skew_clock, self.strike_at_a_step, self.delay_a_step),
            *(self.fill_disk, self.fail_syncs, self.flip_bits, self.empty_disk, self.old_disk, self.corrupt_database),
            *(self.wipe_keeper, self.stay_away, self.leave_for_good, self.flaky_archive, self.lose_the_last_trusted),
            *(self.strike_a_minority, self.rotate_a_data_key),
            *(self.stick_a_process, self.refuse_dials, self.flap, self.nearly_fill_disks, self.lose_a_shard),
            *(self.run_out_of_memory, self.old_shards, self.merge_a_former_primary),
            *(self.slow_disk, self.slow_link, self.starve),
        ]
        # Each schedule has its own few kinds, so that rare meetings of two are common in some.
        self._kinds = self._random.sample(kinds, self._random.choice((2, 4, 8, len(kinds))))
        self._kinds = [getattr(self, name) for name in self.only] or self._kinds

    async def run(self, duration_s: float) -> None:
        rng, world = self._random, self._world
        end_s, gap_s = world.loop.now_s + duration_s, rng.choice((1.0, 2.5, 4.0))
        self._favourite = rng.choice(self._present())
        while world.loop.now_s < end_s:
            machine = self._victim()
            for each in self._present():
                self.take_image(each)
            await asyncio.sleep(min(rng.expovariate(1 / gap_s), 2 * gap_s))
            fault = rng.choice(self._kinds)
            world.note(f"FAULT {fault.__name__} {machine.name}")
            self._counts["faults"] += 1
            self._pending.append(world.spawn(fault(machine)))
        while self._pending:
            await self._pending.pop()
        world.note("HEALED")

    def _present(self) -> list[Machine]:
        return [machine for machine in self._world.machines.values() if not machine.gone]

    def _victim(self) -> Machine:
        return self._favourite if self._random.random() < 0.3 else self._random.choice(self._present())

    async def _a_while(self) -> None:
        await asyncio.sleep(self._random.choice((0.1, 1.0, 4.0, 9.0)) * self._random.uniform(0.3, 1.3))

    def _may_damage(self, machine: Machine) -> bool:
        """A node that a key has yet to be dealt to counts as a lost disk too."""
        state = self._world.etcd.state
        spare_disks = min(state.min_disks - 1, (len(self._present()) - 1) // 2)
        if any(state.usable(name) and m.gone for name, m in self._world.machines.items()):
            spare_disks = min(spare_disks, 1)  # one replica can never be merged
        damaged = {*self._damaged, machine.name}
        lost = damaged.union(state.undealt(), (name for name, m in self._world.machines.items() if m.gone))
        if allowed := len(damaged) <= spare_disks and 2 * len(lost) < state.size:
            self._damaged[machine.name] = None
            self._world.note(f"{machine.name} is damaged")
        return allowed

    @contextlib.asynccontextmanager
    async def down(self, machine: Machine, power: bool = True) -> AsyncIterator[None]:
        machine.holds += 1
        machine.kill(power=power)
        yield
        machine.holds -= 1
        self._world.note(f"{machine.name} starts")
        machine.start()

    @contextlib.contextmanager
    def cut(self, is_cut: Callable[[Address, Address], bool]) -> Iterator[None]:
        self._wires.cuts.append(is_cut)
        yield
        self._wires.cuts.remove(is_cut)
        self._world.note("a cut heals")

    # Processes

    async def kill(self, machine: Machine) -> None:
        async with self.down(machine, power=False):
            await self._a_while()

    async def lose_power(self, machine: Machine) -> None:
        async with self.down(machine):
            await self._a_while()

    async def lose_all_power(self, _: Machine) -> None:
        await asyncio.gather(*map(self.lose_power, self._present()))

    async def strike_a_minority(self, _: Machine) -> None:
        """The largest there is, all at once. As many of them as a write can spare may lose their disks."""
        machines = self._random.sample(self._present(), (len(self._present()) - 1) // 2)
        fault = self._random.choice((self.kill, self.lose_power, self.pause, self.stay_away, self.empty_disk))
        await asyncio.gather(*map(fault, machines))

    async def rotate_a_data_key(self, machine: Machine) -> None:
        """In a cluster of three that leaves a shard with two replicas, as a lost disk does."""
        if self._may_damage(machine):
            with contextlib.suppress(Refused, Unavailable):
                await self._world.ask("rotate_data_key", id=machine.name)

    async def kill_process(self, machine: Machine) -> None:
        if machine.ends:
            machine.kill_process(self._random.choice(list(machine.ends)))

    async def crash_in_a_write(self, machine: Machine) -> None:
        disk, power = machine.disk, self._random.random() < 0.7

        def crash() -> None:
            self._world.note(f"{machine.name} crashes in a write")
            machine.kill(power=power)
            self._world.later(self._random.uniform(0.05, 3), machine.start)

        disk.cut_power_after, disk.on_cut = self._random.randrange(40), crash
        await asyncio.sleep(5)
        if disk is machine.disk:
            disk.cut_power_after = disk.on_cut = None

    async def pause(self, machine: Machine) -> None:
        machine.freeze()
        await self._a_while()
        self._world.note(f"{machine.name} thaws")
        machine.thaw()

    async def pause_process(self, machine: Machine) -> None:
        if machine.ends:
            process = self._random.choice(list(machine.ends.values())).process
            self._world.note(f"{process.name} is paused")
            process.pauses += 1
            await self._a_while()
            self._world.loop.resume(process)

    async def stick_a_process(self, machine: Machine) -> None:
        """For long enough that its node is found sick, and is revoked where that is quick."""
        if machine.ends:
            process = self._random.choice(list(machine.ends.values())).process
            self._world.note(f"{process.name} is stuck")
            process.pauses += 1
            await asyncio.sleep(self._random.uniform(7, 20))
            self._world.loop.resume(process)

    async def run_out_of_memory(self, machine: Machine) -> None:
        self._memory = self._memory or engine_faults.ShortMemory(self._random)
        self._memory.short.add(machine.name)
        await asyncio.sleep(5)
        self._memory.short.discard(machine.name)

    async def skew_clock(self, machine: Machine) -> None:
        machine.skew_ms = self._random.randint(-30, 30) * 3_600_000

    # The network

    async def _separate(self, side: list[str], rest: list[str]) -> None:
        ways = self._random.choice(([(side, rest), (rest, side)],) * 2 + ([(side, rest)], [(rest, side)]))
        self._world.note(f"cut: {ways}")
        with self.cut(lambda sender, to: any(sender.node in a and to.node in b for a, b in ways)):
            await self._a_while()

    async def isolate(self, machine: Machine) -> None:
        await self._separate([machine.name], list(self._world.machines))

    async def partition(self, _: Machine) -> None:
        names = self._random.sample(list(self._world.machines), len(self._world.machines))
        await self._separate(names[: len(names) // 2], names[len(names) // 2 :])

    async def cut_one_link(self, machine: Machine) -> None:
        await self._separate([machine.name], [self._victim().name])

    async def cut_off_log(self, machine: Machine) -> None:
        """It hears clients, witnesses and primaries, and not the log. Or only its stores are cut off."""
        role = self._random.choice(("log", "log", "store", "coordinator", "serve"))
        self._world.note(f"cut: {machine.name}'s {role}")
        with self.cut(lambda sender, to: (machine.name, role) in (sender[:2], to[:2])):
            await self._a_while()

    async def refuse_dials(self, machine: Machine) -> None:
        """Calls get through in one direction only, replies included, as with a wrong rule in a firewall."""
        others = self._random.choice((list(self._world.machines), [self._victim().name]))
        callers, called = self._random.choice(((others, [machine.name]),) * 2 + (([machine.name], others),))
        self._world.note(f"{callers} cannot dial {called}")

        def tap(sender: Address, to: Address, _: Call[Any]) -> float | None:
            return 1e6 if sender.node != to.node and sender.node in callers and to.node in called else None

        self._wires.taps.append(tap)
        await asyncio.sleep(self._random.uniform(3, 20))
        self._wires.taps.remove(tap)

    async def flap(self, machine: Machine) -> None:
        for _ in range(3):
            with self.cut(lambda sender, to: machine.name in (sender.node, to.node)):
                await asyncio.sleep(3)
            await asyncio.sleep(self._random.uniform(1, 4))

    async def flaky_network(self, _: Machine) -> None:
        self._wires.loss, self._wires.lateness = self._random.choice(((0.1, 0.0), (0.0, 0.1), (0.02, 0.02)))
        await asyncio.sleep(6)
        self._wires.loss = self._wires.lateness = 0.0

    async def flaky_etcd(self, _: Machine) -> None:
        self._world.etcd.trouble = self._random.choice((0.1, 0.5))
        await asyncio.sleep(6)
        self._world.etcd.trouble = 0.0

    async def flaky_archive(self, machine: Machine) -> None:
        """Or it rots, is moved, or one machine cannot write to it."""
        world, rng = self._world, self._random
        if (kind := rng.choice(("flaky", *self._upsets))) != "flaky":
            await attempt(world.ask("create_snapshot"))
            await asyncio.sleep(rng.uniform(0, 3))
        if kind == "rot":
            archive_faults.rot(world, rng)
        elif kind == "move":
            await archive_faults.move(world, *rng.choice(((True, True), (True, False), (False, True))))
        elif kind == "impaired":
            with archive_faults.impaired(machine, places_of(world)[0], hangs=rng.random() < 0.5):
                await asyncio.sleep(12)
        else:
            store = rng.choice(list(world.stores.values()))
            store.trouble = rng.choice((0.03, 0.3))
            await asyncio.sleep(6)
            store.trouble = 0.0

    async def strike_at_a_step(self, _: Machine) -> None:
        steps, struck = self._random.sample(STEPS, 3), self._world.loop.create_future()

        def tap(sender: Address, to: Address, call: Call[Any]) -> None:
            if type(call).__name__ in steps and not struck.done():
                struck.set_result(self._world.machines[self._random.choice((sender, to)).node])

        self._wires.taps.append(tap)
        await asyncio.wait([struck], timeout=6)
        self._wires.taps.remove(tap)
        if struck.done():
            await asyncio.sleep(self._random.choice((0, 3, 10)) * self._random.random() * self._world.shape.disk_s)
            fault = self._random.choice((self.kill, self.lose_power, self.lose_all_power, self.pause, self.isolate))
            self._world.note(f"FAULT {fault.__name__} {struck.result().name}, at one of {steps}")
            await fault(struck.result())

    async def delay_a_step(self, machine: Machine) -> None:
        step = self._random.choice((*STEPS, "Replicate", "Replicate", "Replicate", "Follow", "Witness"))
        self._world.note(f"{step} is slow to reach {machine.name}")

        def tap(_: Address, to: Address, call: Call[Any]) -> float | None:
            return 8 * self._random.random() ** 2 if (to.node, type(call).__name__) == (machine.name, step) else None

        self._wires.taps.append(tap)
        await asyncio.sleep(6)
        self._wires.taps.remove(tap)

    # Disks

    async def fill_disk(self, machine: Machine) -> None:
        machine.disk.fill(self._random.choice((0, 100, 2000)))
        await self._a_while()
        machine.disk.capacity_bytes = None

    async def nearly_fill_disks(self, _: Machine) -> None:
        """Writes are to bring them down to their reserve, which is a third of so small a disk."""
        machines = self._random.sample(self._present(), self._random.randint(1, len(self._present())))
        for machine in machines:
            machine.disk.fill(machine.disk.used_bytes // 2 + self._random.choice((0, 3000, 30_000)))
        await self._a_while()
        for machine in machines:
            machine.disk.capacity_bytes = None

    async def fail_syncs(self, machine: Machine) -> None:
        machine.disk.failing_syncs = self._random.choice((1, 2, 10))
        await asyncio.sleep(5)
        machine.disk.failing_syncs = 0

    async def flip_bits(self, machine: Machine) -> None:
        if self._may_damage(machine):
            machine.has_rotted = True
            for _ in range(self._random.choice((1, 4, 16))):
                machine.disk.flip_bit()

    async def corrupt_database(self, machine: Machine) -> None:
        if self._may_damage(machine):
            async with self.down(machine, power=False):
                machine.databases = Databases()

    async def wipe_keeper(self, machine: Machine) -> None:
        if self._may_damage(machine):
            machine.disk.on_cut = machine.disk.cut_power_after = None
            machine.disk.remove_tree("keys")

    async def empty_disk(self, machine: Machine) -> None:
        if self._may_damage(machine):
            async with self.down(machine):
                machine.swap_disk()
                await self._a_while()

    def take_image(self, machine: Machine) -> None:
        images = self._images.setdefault(machine.name, [])
        if not images or self._random.random() < 0.2:
            images.append((machine.disk.image(), machine.databases.after_kill()))

    async def old_disk(self, machine: Machine) -> None:
        if machine.name in self._images and self._may_damage(machine):
            async with self.down(machine):
                machine.swap_disk(self._random.choice(self._images[machine.name]))
                await self._a_while()

    async def old_shards(self, machine: Machine) -> None:
        """That folder alone, of any age."""
        old = engine_faults.shards_of(machine)
        await asyncio.sleep(self._random.choice((0.05, 0.5, 5.0)) * self._random.random())
        if old and machine.running and self._may_damage(machine):
            async with self.down(machine):
                capacity, machine.disk.capacity_bytes = machine.disk.capacity_bytes, None
                machine.disk.failing_syncs, machine.disk.cut_power_after = 0, None
                engine_faults.put_back(machine, old)
                machine.disk.capacity_bytes = capacity

    async def lose_the_last_trusted(self, machine: Machine) -> None:
        """Waits for the worst moment: a shard is down to two whole replicas."""
        self._pending.append(self._world.spawn(self.isolate(machine)))
        for _ in range(100):
            await asyncio.sleep(0.05)
            if weak := [shard for shard in self._world.etcd.state.shards if len(shard.trusted) == 2]:
                losses = (self.empty_disk, self.old_disk, self.flip_bits)
                victims = [self._world.machines[name] for name in self._random.choice(weak).trusted]
                await asyncio.gather(*(self._random.choice(losses)(victim) for victim in victims))
                return

    # Slowness

    async def _sicken(self, machine: Machine, *names: str) -> None:
        """Often for long enough that the node is found slow, and its roles pass on."""
        self._world.note(f"{machine.name} has a {(name := self._random.choice(names))}")
        with slowness.SICKNESSES[name](machine):
            await asyncio.sleep(self._random.uniform(1, 16))
        self._world.note(f"{machine.name}'s {name} ends")

    async def slow_disk(self, machine: Machine) -> None:
        await self._sicken(machine, "few_iops", "narrow_disk")

    async def slow_link(self, machine: Machine) -> None:
        await self._sicken(machine, "lossy_link", "late_link", "narrow_link", "flapping_link")

    async def starve(self, machine: Machine) -> None:
        await self._sicken(machine, "starved_cpu", "throttled_cpu")

    # Absence

    async def stay_away(self, machine: Machine) -> None:
        """Past `evict_after_s`, where that is short."""
        away_s = self._random.uniform(7, 16)
        if self._random.random() < 0.5:
            async with self.down(machine):
                await asyncio.sleep(away_s)
        else:
            with self.cut(lambda sender, to: machine.name in (sender.node, to.node)):
                await asyncio.sleep(away_s)

    async def lose_a_shard(self, _: Machine) -> None:
        """All its nodes stay away until their other replicas may be revoked, and then come back one by one."""

        async def stay_off(name: str) -> None:
            async with self.down(self._world.machines[name]):
                await asyncio.sleep(self._random.uniform(12, 25))

        if shards := self._world.etcd.state.shards:
            await asyncio.gather(*map(stay_off, self._random.choice(shards).trusted))

    async def merge_a_former_primary(self, _: Machine) -> None:
        """It dies with uncommitted writes. The shard goes on without it, and then has only it and a spare."""
        world, rng = self._world, self._random
        if not (shards := world.etcd.state.shards):
            return
        number = rng.randrange(len(shards))
        primary = world.machines[shards[number].primary]

        def tap(sender: Address, _: Address, call: Call[Any]) -> float | None:
            return 1e6 if (sender.node, type(call).__name__) == (primary.name, "Replicate") else None

        async def stay_off(machine: Machine, off_s: float) -> None:
            async with self.down(machine):
                await asyncio.sleep(off_s)

        self._wires.taps.append(tap)
        await asyncio.sleep(rng.uniform(0.2, 1.5))
        async with self.down(primary, power=rng.random() < 0.5):
            self._wires.taps.remove(tap)
            await asyncio.sleep(rng.uniform(3, 8))
            others = [world.machines[name] for name in world.etcd.state.shards[number].trusted if name != primary.name]
            self._pending += [world.spawn(stay_off(other, rng.uniform(14, 20))) for other in others]
            await asyncio.sleep(0.1)

    async def leave_for_good(self, machine: Machine) -> None:
        if self._random.random() < 0.5:
            self._lose(machine)
        else:
            await self.leave_while_another_lags(machine)

    async def leave_while_another_lags(self, _: Machine) -> None:
        """A shard's whole replica is lost before the one that lags is dropped, after that, or as it catches up."""
        world, rng = self._world, self._random
        shards = world.etcd.state.shards
        if not (numbers := [number for number, shard in enumerate(shards) if len(shard.trusted) > 1]):
            return
        lagging = world.machines[rng.choice(shards[number := rng.choice(numbers)].trusted)]
        moment = rng.choice(("at once", "once it is dropped", "once it is back"))
        world.note(f"{lagging.name} lags, and another node is lost {moment}")

        async def wait_for(holds: Callable[[Any], bool]) -> None:
            end_s = world.loop.now_s + 5
            while world.loop.now_s < end_s and not holds(world.etcd.state.shards[number]):
                await asyncio.sleep(0.01)

        def lose_another() -> None:
            if others := [name for name in world.etcd.state.shards[number].trusted if name != lagging.name]:
                self._counts["lost_beside_a_lag"] += self._lose(world.machines[rng.choice(others)])

        async with contextlib.AsyncExitStack() as lag:
            if rng.random() < 0.5:
                await lag.enter_async_context(self.down(lagging))
            else:
                lag.enter_context(self.cut(lambda sender, to: (lagging.name, "store") in (sender[:2], to[:2])))
            if moment != "at once":
                await wait_for(lambda shard: lagging.name not in shard.trusted)
            await asyncio.sleep(2 * rng.random() ** 2)
            if moment != "once it is back":
                lose_another()
                await self._a_while()
                return
        await wait_for(lambda shard: lagging.name in shard.members)
        lose_another()

    def _lose(self, machine: Machine) -> bool:
        shape = self._world.shape
        revocable = shape.encrypt and shape.evict_after_s < 60
        first = len(self._present()) == len(self._world.machines) and set(self._damaged) <= {machine.name}
        if is_lost := revocable and first and self._may_damage(machine):
            machine.gone = True
            machine.holds += 1
            machine.kill(power=True)
        return is_lost
