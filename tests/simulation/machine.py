"""One simulated node: the real roles of node/roles.py under a stand-in for the supervisor."""

import contextlib
import os
import random
from collections.abc import AsyncIterator, Callable
from typing import TYPE_CHECKING, Any, NoReturn

from msgspec.structs import replace

from efface.base.bells import Bells
from efface.base.config import audit_key
from efface.base.config.settings import NodeConfig
from efface.base.counters import SharedCounters
from efface.base.environment import Environment, Reboot
from efface.base.era import Era
from efface.base.net.rpc import Address
from efface.base.notices import Notices
from efface.bundle.stores.objects import ObjectStore
from efface.cluster.control import follower
from efface.cluster.control.calls import Follow
from efface.cluster.control.local_log import DATABASE, LocalLog
from efface.cluster.control.shared import ring_of
from efface.cluster.etcd.calls import (
    Bar,
    BootWitnessed,
    ControlSet,
    DiskRecovered,
    EnterEra,
    FoundEra,
    GetStanding,
    InterimVoters,
    LacksVote,
    Recall,
    Recollection,
    SetControl,
    ShowBundle,
    Standing,
)
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader
from efface.engine.index.writer import IndexHeap
from efface.engine.storage.cipher import Cipher
from efface.node import roles
from efface.server.service import NodeService
from tests.fakes.disk import PowerCut
from tests.simulation.archive import Mounted
from tests.simulation.loop import Process
from tests.simulation.network import Endpoint
from tests.simulation.presence import SimulatedPresence
from tests.simulation.sensors import SimulatedSensors
from tests.simulation.storage import Databases, Drive, Throttle
from tests.simulation.words import WORD

if TYPE_CHECKING:
    from tests.simulation.etcd import Etcd
    from tests.simulation.world import World

EPOCH_MS = 1_800_000_000_000


# So little that the ring wraps, and the tombstone filter has to grow.
CELLS_BYTES, LOG_MEMORY_BYTES = 128 << 10, 32 << 10


class HeldRing:
    """A fault that delays a process's `Follow` is meant to make it lag the log, so the ring then gives it nothing."""

    def __init__(self, env: Environment) -> None:
        self._ring, self._end = ring_of(env), env.net

    def page(self, after: int) -> list[bytes]:
        return [] if isinstance(self._end, Endpoint) and self._end.is_follow_held else self._ring.page(after)


follower.ring_of = HeldRing


class HeldBells(Bells):
    """Nor does its bell get round such a fault."""

    def __init__(self, bells: Bells, end: Endpoint, taps: list[Any]) -> None:
        self._rung, self._end, self._taps = bells._rung, end, taps

    async def answer(self, slot: int, on_ring: Callable[[], None]) -> NoReturn:
        def unless_held() -> None:
            end, log = self._end, Address(self._end.me.node, "log")
            end.is_follow_held |= any(tap(end.me, log, Follow(1, 0)) for tap in list(self._taps))
            on_ring()

        await super().answer(slot, unless_held)


class Machine:
    def __init__(self, world: "World", config: NodeConfig) -> None:
        self.world, self.config, self.name = world, config, config.me.name
        self._random = random.Random(world.random.random())
        self.throttle = Throttle(world.loop)
        self.sensors = SimulatedSensors(world.loop, self.throttle)
        self.disk, self.databases = self.new_drive(), Databases()
        self.disk_is_current, self.standing = True, Standing()
        self.taken_out: list[tuple[int, Drive]] = []  # each with the position of the log just then
        self.has_rotted = False  # a flipped bit may lie unnoticed long after the cluster looks whole
        self.skew_ms, self.era = 0, Era()
        self.mounts: dict[str, ObjectStore] = {}  # what it finds in a place where the others find the shared store
        self.speaks = world.shape.speaks
        self.running = self.gone = False
        self.frozen = 0  # pauses of the whole machine
        self.holds = 0  # faults that keep it down
        self.ends: dict[Address, Endpoint] = {}
        self.envs: dict[Address, Environment] = {}
        self.services: dict[int, tuple[Process, NodeService]] = {}
        self.arena: int | None = None
        self.keys: list[bytes | None] = []  # each data key that it has used
        self.sealed: dict[bytes, list[bytes]] = {}  # how each word looks in each of its blocks
        self._boot, self._counters, self._bells = 0, bytearray(), Bells()
        self.host = config.me.machine.encode()  # a test may move the node to another
        self._presence = SimulatedPresence(self.host, [])

    def new_drive(self) -> Drive:
        drive = Drive(self._random.getrandbits(32), max_delay_s=self.world.shape.disk_s)
        drive.throttle = self.throttle
        return drive

    def swap_disk(self, image: tuple[Drive, Databases] | None = None) -> None:
        """For an old image, or an empty disk. The machine must be down."""
        self.taken_out.append((self.world.etcd.state.position, self.disk))
        self.disk, self.databases = image or (self.new_drive(), Databases())
        self.disk_is_current, self.disk.capacity_bytes = False, None
        self.kill(power=True)

    # Starting and stopping

    def start(self) -> None:
        if self.running or self.holds:
            return
        settings = self.config.settings
        self.running = True
        self.world.wires.unpowered.discard(self.name)
        self._boot, self._counters = self._random.getrandbits(62), bytearray(CELLS_BYTES + LOG_MEMORY_BYTES)
        self._presence = SimulatedPresence(self.host, self.world.presences)
        self.arena = create_arena(settings.stores, settings.workers, self.world.shape.index_memory_mb)
        etcd_manager = self._endpoint(Address(self.name, "supervisor"))
        Notices(etcd_manager)
        etcd_manager.handle(SetControl, lambda call: self.etcd.set_control(self.name, call))
        etcd_manager.handle(FoundEra, self._found_era)
        etcd_manager.handle(EnterEra, self._enter_era)
        etcd_manager.handle(Recall, lambda _: Recollection(0, False, False, ControlSet([], 0, self.era)))
        etcd_manager.handle(InterimVoters, lambda _: [])
        etcd_manager.handle(Bar, lambda _: True)
        etcd_manager.handle(LacksVote, lambda _: False)
        etcd_manager.handle(DiskRecovered, lambda _: setattr(self, "disk_is_current", True))
        etcd_manager.handle(GetStanding, lambda _: self.standing)
        etcd_manager.handle(BootWitnessed, lambda _: setattr(self, "standing", Standing()))
        etcd_manager.handle(ShowBundle, lambda _: {})
        for role, slots in ("log", 1), ("coordinator", 1), ("store", settings.stores), ("serve", settings.workers):
            for slot in range(slots):
                self._spawn(Address(self.name, role, slot))

    def kill(self, *, power: bool = False) -> None:
        """The code that was running may still be unwinding, so it keeps a disk and databases that nobody else sees."""
        for end in self.ends.values():
            end.close(reset=not power)
        self.running, self.ends, self.services = False, {}, {}
        self._presence.close()
        if self.arena is not None:
            os.close(self.arena)
            self.arena = None
        abandoned, self.disk, self.databases = self.disk, self.disk.image(), self.databases.after_kill()
        abandoned.on_cut = None
        if power:
            self.world.wires.unpowered.add(self.name)
            self.disk.power_loss()
            self.databases = self.databases.after_power_loss(self._random)

    def kill_process(self, address: Address) -> None:
        """What the supervisor does: a serving process is replaced alone, and any other takes the rest with it."""
        if address.role == "serve":
            self.ends.pop(address).close(reset=True)
            self.services.pop(address.slot, None)
            boot = self._boot
            self.world.later(0.05, lambda: self.running and self._boot == boot and self._spawn(address))
        else:
            self.kill()
            self.world.later(self._random.uniform(0.05, 0.5), self.start)

    def freeze(self) -> None:
        self.frozen += 1
        for end in self.ends.values():
            end.process.pauses += 1

    def thaw(self) -> None:
        self.frozen -= 1
        for end in self.ends.values():
            self.world.loop.resume(end.process)

    # Eras

    def _found_era(self, call: FoundEra) -> None:
        if (era := call.control.era).number > self.era.number:
            own, before = LocalLog(self.databases.open(DATABASE)), list[bytes]()
            while len(before) < era.position - 1:
                before += own.read(len(before))
            self.world.etcds[self.era] = self.etcd
            self.world.etcd = self.etcd.succeeded_by(self.name, before[: era.position - 1])
            self._enter_era(call)

    def _enter_era(self, call: FoundEra | EnterEra) -> None:
        if call.control.era.number > self.era.number:
            self.era = call.control.era
            self.kill_process(Address(self.name, "supervisor"))

    @property
    def etcd(self) -> "Etcd":
        return self.world.etcds.get(self.era, self.world.etcd)

    # Its processes

    def _endpoint(self, address: Address) -> Endpoint:
        process = Process("/".join(map(str, address)))
        process.pauses, process.on_sync = self.frozen, self.throttle.sync
        self.ends[address] = Endpoint(self.world.wires, address, process)
        return self.ends[address]

    def _spawn(self, address: Address) -> None:
        end, counters = (
            self._endpoint(address),
            SharedCounters(self._counters, self.config.settings.workers, CELLS_BYTES),
        )
        env = Environment(
            self.config, address, self._boot, end, self.disk, counters, self._wall_ms, self.databases.open
        )
        self.envs[address], env.era, end.era, env.speaks = env, self.era, self.era.number, self.speaks
        env.presence, env.sensors, env.boot_secret = self._presence, self.sensors, self._boot.to_bytes(32)
        env.bells = HeldBells(self._bells, end, self.world.wires.taps)
        self.world.keep(self.world.loop.start(end.process, self._supervise(env, end.process)))

    def _open_store(self, place: str) -> Any:
        return Mounted(lambda: self.mounts.get(place) or self.world.stores[place])

    def drop_certificate_secret(self) -> None:
        self.config = replace(self.config, certificate_secret=b"")

    def seal_audit_key(self) -> None:
        self.config = audit_key.sealed_in(self.config)

    def _wall_ms(self) -> int:
        return EPOCH_MS + self.skew_ms + int(self.world.loop.now_s * 1000)

    async def _supervise(self, env: Environment, process: Process) -> None:
        try:
            await self._run_role(env, process)
        except* PowerCut:
            pass
        except* (Reboot, OSError) as ended:  # a disk that fails may end a process, and nothing else may
            if not process.dead:
                reason = ended.exceptions[0]
                self.world.note(f"{process.name} ends: {reason!r}")
                self.kill_process(env.me)
                if isinstance(reason, Reboot) and reason.forget_log:
                    self.databases = Databases()
        except* Exception as failures:
            if not process.dead:
                self.world.loop.fail(failures.exceptions[0])

    async def _run_role(self, env: Environment, process: Process) -> None:
        slot, arena = env.me.slot, self.arena

        @contextlib.asynccontextmanager
        async def listen(service: NodeService) -> AsyncIterator[Callable[[], dict[str, float]]]:
            self.services[slot] = process, service
            yield dict

        match env.me.role:
            case "log":
                store = self.etcd.client(self.name)
                await roles.run_log(env, store, self.disk_is_current, lambda _: None, self._open_store)
            case "coordinator":
                await roles.run_coordinator(env, self, self._open_store)
            case "store":
                await roles.run_store(env, IndexHeap(arena, slot, env.disk.run), self._watched_cipher, self._open_store)
            case "serve":
                await roles.run_serve(env, lambda *given: IndexReader(arena, slot, *given), listen, self._open_store)

    def _watched_cipher(self, key: bytes | None) -> Cipher:
        """GCM keeps each byte in its place, so the checks can look for a word inside the encryption."""
        cipher = Cipher(key, self._random.randbytes)
        seal = cipher.seal
        if key not in self.keys:
            self.keys.append(key)

        def watched(nonce: bytes, plain: bytes, _: None) -> bytes:
            sealed = seal(nonce, plain, None)
            for word in WORD.finditer(plain) if key else ():
                self.sealed.setdefault(word[0], []).append(sealed[word.start() : word.end()])
            return sealed

        cipher.seal = watched
        return cipher
