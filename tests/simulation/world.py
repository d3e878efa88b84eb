"""A simulated cluster, and the way in for its clients."""

import asyncio
import copy
import hashlib
import random
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from efface.api.recent import VALUE_LASTS_S
from efface.api.schemas import NewNode
from efface.base.config import authority, layout
from efface.base.config.settings import Admission, Authority, Member, NodeConfig, Settings
from efface.base.config.voters import voter_count
from efface.base.digests import Digests
from efface.base.era import Era
from efface.base.errors import Unavailable
from efface.base.versions import SPOKEN, Versions
from efface.server.service import NodeService
from tests.simulation.archive import SlowStore, hasten_claim_checks, watch_dealings
from tests.simulation.capacity import Capacity, FiniteBucket
from tests.simulation.etcd import Etcd
from tests.simulation.gateway import Gateway
from tests.simulation.loop import Violation, VirtualLoop
from tests.simulation.machine import Machine
from tests.simulation.network import Wires
from tests.simulation.presence import SimulatedPresence

TOKEN = b"admin"
CLIENT_S = 20.0
PREVIOUS = Versions(SPOKEN.oldest - 1, SPOKEN.oldest)  # this code stands in for the release before it


@dataclass(frozen=True)
class Shape:
    nodes: int = 3
    voters: int = 0  # at the founding, if not as many as there should be
    shards: int = 2
    stores: int = 1
    workers: int = 1
    encrypt: bool = True
    shares_bundle: bool = True  # otherwise its path is another folder on each machine
    local_bundle: bool = False  # serving processes peek at it
    sends_recent: bool = False  # its clients send `Efface-Recent`
    apart: bool = False  # each node has a host of its own
    bundle_lease_s: float = 900.0
    bundle_mirrors: str = ""
    bundle_path: str = "../recovery/bundle"
    snapshot_dir: str = "../snapshots"
    bucket_calls_per_s: float = 0.0  # of those two together, if they have a limit
    etcd_writes_per_s: float = 0.0  # the same
    etcd_endpoints: list[str] = field(default_factory=list)  # any makes etcd an outside one
    builtin_workers: bool = True
    evict_after_s: float = 3600.0
    purge_interval_s: float = 0.2
    deleted_keep_s: float = 604_800.0
    audit_pause_s: float = 20.0
    index_memory_mb: int = 64
    spread_at_chunks: int = 8_000_000
    latency_s: float = 0.001
    disk_s: float = 0.002
    speaks: Versions = SPOKEN  # of the release that is installed on each machine at first
    shrunk: tuple[str, ...] = ()  # see shrinking.py


def seed_of(member: Member) -> bytes:
    return hashlib.sha256(member.name.encode()).digest()


class World:
    def __init__(self, loop: VirtualLoop, seed: int, shape: Shape) -> None:
        self.loop, self.seed, self.shape, self.random = loop, seed, shape, random.Random(seed)
        self.wires = Wires(loop, random.Random(self.random.random()), shape.latency_s, shape.workers)
        self.notes: list[str] = []
        self.presences: list[SimulatedPresence] = []  # shared with the clusters that it replaces
        self.expects_bugs = False  # otherwise one that a request or a call meets ends the simulation
        self._gateways: dict[NodeService, Gateway] = {}
        self._kept: list[object] = []
        self.config = self._found()
        self.digests = Digests(self.config.audit_key)
        places = self.config.settings.snapshot_dir, self.config.settings.bundle_path
        self.stores = {place: SlowStore(place, self.random, shape.local_bundle) for place in places}
        self.bucket_capacity, self.etcd_capacity = Capacity(shape.bucket_calls_per_s), Capacity(shape.etcd_writes_per_s)
        if shape.bucket_calls_per_s:
            self.stores = {place: FiniteBucket(place, self.random, self.bucket_capacity) for place in places}
        self.stores |= {place: SlowStore(place, self.random) for place in self.config.settings.mirrors}
        self.secrets: dict[str, bytes] = {}
        self.trusts_backups = False  # the operator's word to the restores that follow
        self.inherited_secret: bytes | None = None  # of the archive of a cluster that this one was restored from
        watch_dealings(self)
        hasten_claim_checks()
        self.etcd = Etcd(self, self.config.control)
        self.etcds: dict[Era, Etcd] = {}  # of earlier eras
        self.machines: dict[str, Machine] = {}
        for member in self.config.founders:
            self.add_machine(member)

    def _found(self) -> NodeConfig:
        shape, secret = self.shape, self.random.randbytes
        members = [self.member(number) for number in range(1, shape.nodes + 1)]
        given = {name: value for name, value in vars(shape).items() if name in Settings.__struct_fields__}
        config = NodeConfig(
            cluster_id=secret(8).hex(),
            me=members[0],
            founders=members,
            control=[member.name for member in members[: shape.voters or voter_count(shape.nodes)]],
            shards=shape.shards,
            settings=Settings(**given, snapshot_interval_s=0),
            folder=Path(),
            data=Path("data"),
            cluster_secret=secret(32),
            audit_key=secret(32),
            admin_token_hash=hashlib.sha256(TOKEN).digest(),
            cluster_signing_key=secret(32),
            node_signing_key=b"",
            recovery_public_key=b"",
        )
        self.recovery_key = X25519PrivateKey.from_private_bytes(secret(32))
        config = msgspec.structs.replace(config, recovery_public_key=self.recovery_key.public_key().public_bytes_raw())
        self.signing_key = Ed25519PrivateKey.from_private_bytes(config.cluster_signing_key)
        described = Authority(authority.public_key_of(config.cluster_signing_key), b"")
        admissions = self._endorse(config.cluster_id, members, len(members))
        return msgspec.structs.replace(config, cluster_signing_key=b"", authority=described, admissions=admissions)

    def successor(self, members: list[Member]) -> NodeConfig:
        """Of a cluster that is restored from this one."""
        control = [member.name for member in members[: voter_count(len(members))]]
        admissions = self._endorse(self.config.cluster_id, members, len(members))
        fields = {"me": members[0], "founders": members, "control": control, "admissions": admissions}
        return msgspec.structs.replace(self.config, **fields)

    def hand_over(self, config: NodeConfig, etcd: Etcd) -> "World":
        """Goes on as another cluster, with no machines yet. The present ones get a world of their own."""
        old = copy.copy(self)
        old.etcd.world = old
        for machine in old.machines.values():
            machine.world = old
        self.config, self.etcd, self.machines = config, etcd, {}
        return old

    def _endorse(self, cluster_id: str, members: list[Member], nodes: int) -> dict[str, Admission]:
        seeds = {one.name: seed_of(one) for one in members}
        return authority.endorse(self.signing_key, cluster_id, seeds, nodes, has_keepers=self.shape.encrypt)

    def new_node(self, member: Member, replaces: str = "") -> NewNode:
        """The request that admits it."""
        admission = self._endorse(self.config.cluster_id, [member], len(self.machines) + 1)[member.name]
        return NewNode(member.name, member.host, member.port, member.zone, replaces, admission)

    def member(self, number: int) -> Member:
        host = f"machine-{number}" if self.shape.apart else "127.0.0.1"
        return Member(f"n{number}", host, 7000 + 50 * number, f"zone{number % 3}")

    def add_machine(self, member: Member) -> Machine:
        self.random.randbytes(32)  # so that a seed draws the schedule that it always drew
        config = msgspec.structs.replace(self.config, me=member, node_signing_key=seed_of(member))
        if member not in config.founders:
            config = layout.for_newcomer(config)
        elif self.shape.encrypt:
            config = msgspec.structs.replace(config, certificate_secret=authority.certificate_secret(self.signing_key))
        self.machines[member.name] = Machine(self, config)
        if not self.shape.shares_bundle:
            place = config.settings.bundle_path
            self.machines[member.name].mounts[place] = SlowStore(place, self.random)
        return self.machines[member.name]

    def recent(self) -> bytes:
        """As a client's, by a clock that never stands still. No value is known before its time."""
        period = int(self.loop.now_s // (VALUE_LASTS_S / 2))
        return b"%032d, %032d" % (period, period + 1) if self.shape.sends_recent else b""

    def note(self, text: str) -> None:
        self.notes.append(f"{self.loop.now_s:9.4f} {text}")

    def keep(self, task: object) -> None:
        """A task that nothing refers to would be closed, and a dead process must not unwind."""
        self._kept.append(task)

    def later(self, delay_s: float, action: Callable[[], object]) -> None:
        self.loop.call_later(delay_s, action, context=self.wires.process.context)

    def spawn(self, work: Coroutine[Any, Any, object]) -> asyncio.Task[object]:
        """Runs beside the caller. Its failure ends the simulation."""
        task = self.loop.start(self.wires.process, work)
        task.add_done_callback(lambda _: task.cancelled() or task.result(), context=self.wires.process.context)
        return task

    async def until(self, obstacle: Callable[[], object], patience_s: float) -> None:
        deadline_s = self.loop.now_s + patience_s
        while found := obstacle():
            if self.loop.now_s > deadline_s:
                raise Violation(f"progress: {found}")
            await asyncio.sleep(0.25)

    async def ask(
        self, name: str, tenant: str = "", request: Any = None, id: str = "", node: str = "", token: bytes = b""
    ) -> Any:
        """Sends a request to one node or any. Raises Refused or Unavailable.

        `change_model` is the part of `reembed` after its check, and also logs a model that keeps its name and size.
        """
        machines = [self.machines[node]] if node else self.machines.values()
        listening = [each for machine in machines for each in machine.services.values()]
        if not listening:
            raise Unavailable("cannot connect")
        process, service = self.random.choice(listening)
        gateway = self._gateways.get(service) or self._gateways.setdefault(service, Gateway(service))
        if name == "change_model":
            task = self.loop.start(process, service.change_model(tenant, request))
        else:
            task = self.loop.start(process, gateway.ask(name, token or TOKEN, tenant, id, request, self.recent()))
        self.keep(task)
        await asyncio.wait([task], timeout=CLIENT_S)
        if not task.done():
            raise Unavailable("no answer in time")
        return task.result()
