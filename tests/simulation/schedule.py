"""One schedule: a cluster, a workload and faults, all drawn from a seed. Each runs in a process of its own."""

import asyncio
import gc
import logging
import os
import pickle
import random
import signal
import sys
import traceback
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import msgspec
from Crypto.Protocol import SecretSharing

from efface.base.tasks import insist
from efface.cluster.control import commands
from tests.simulation.answers import Answers
from tests.simulation.archive_faults import adopt_places
from tests.simulation.clients import Clients
from tests.simulation.disasters import Disasters
from tests.simulation.edits import await_refresh
from tests.simulation.faults import Faults
from tests.simulation.following import Source
from tests.simulation.inspection import note_splits
from tests.simulation.loop import Violation, VirtualLoop, current
from tests.simulation.mirror_faults import unsettled, upset_mirrors
from tests.simulation.outside import OutsideLoad
from tests.simulation.requests import Requests
from tests.simulation.retaining import Retaining
from tests.simulation.settling import RECOVERY_S, settle, unwhole
from tests.simulation.shrinking import TINY, shrink
from tests.simulation.workload import Workload
from tests.simulation.world import Shape, World

FAULT_PHASE_S = 18.0
DISASTERS = 0.3  # the share of schedules that end with one
OUTSIDE_EVERY = 3  # one schedule in so many has an outside store, another answers with subjects, another retention
REQUESTS_EVERY = 4
MOST_STEPS = 5_000_000
MOST_CPU_S = 300

Script = Callable[[Clients], Awaitable[None]]


@dataclass
class Outcome:
    seed: int
    failure: str | None
    fingerprint: tuple[int, int]  # equal for two runs only if every message and its time were
    simulated_s: float
    counts: Counter[str]
    story: list[str]


def shape_of(seed: int) -> Shape:
    choose = random.Random(f"shape {seed}").choice
    return Shape(
        nodes=choose((1, 3, 3, 3, 3, 3, 3, 5, 5, 5, 7, 9)),
        shards=choose((1, 2, 2, 3)),
        stores=choose((1, 1, 2)),
        workers=choose((1, 1, 2)),
        encrypt=choose((True, True, True, False)),
        builtin_workers=choose((True, True, False)),
        evict_after_s=choose((5.0, 5.0, 3600.0)),
        purge_interval_s=choose((0.0, 0.2, 2.0)),
        audit_pause_s=choose((3.0, 10.0)),
        latency_s=choose((0.0005, 0.002, 0.02)),
        disk_s=choose((0.0005, 0.005, 0.04)),
        index_memory_mb=choose((1, 64)),
        shrunk=tuple(name for name in choose(((), TINY, TINY)) if choose((True, False))),
        bundle_lease_s=choose((10.0, 10.0, 900.0)),
        deleted_keep_s=choose((604_800.0, 2.0)),
        local_bundle=choose((False, False, True)),
        sends_recent=choose((False, True)),
        bundle_mirrors=choose(("", "", "", "/mirror", "s3://bucket/second", "/mirror,s3://bucket/second")),
    )


async def faults_then_calm(clients: Clients, more: Sequence[Any] = ()) -> None:
    workload, faults = Workload(clients), Faults(clients, upsets_archive=True)
    for _ in range(2):
        await insist(workload.add_tenant)
    await (source := Source(clients, redacts=True)).open(clients.world.shape.shards)
    load = {0: Retaining, 1: OutsideLoad, 2: Answers}.get(clients.world.seed % OUTSIDE_EVERY)
    outside = [await load(clients).open()] if load else []
    if clients.world.seed % REQUESTS_EVERY == 0:
        purgers = [each.purger for each in outside if isinstance(each, OutsideLoad)]
        outside.append(await Requests(clients, purgers).open())
    outside += [await load(clients).open() for load in more]
    for _ in range(clients.world.random.choice((1, 1, 2))):
        others = (each.run(FAULT_PHASE_S) for each in (faults, source, *outside))
        await asyncio.gather(workload.run(FAULT_PHASE_S + 2), upset_mirrors(clients.world, FAULT_PHASE_S), *others)
        await workload.finish()
        await settle(clients, workload.recipes, RECOVERY_S)
        await await_refresh(clients)
    if clients.world.random.random() < DISASTERS:
        await clients.world.until(lambda: unsettled(clients.world), RECOVERY_S)
        adopt_places(clients.world)
        await asyncio.gather(Disasters(clients, workload).run(), *(each.run(2 * FAULT_PHASE_S) for each in outside))
        await settle(clients, workload.recipes, RECOVERY_S)
        await source.catch_up(after_a_loss=True)
    else:
        await source.catch_up()
    for each in outside:
        await each.finish()


def simulate(
    seed: int,
    script: Script = faults_then_calm,
    shape: Shape | None = None,
    plant: Callable[[], None] | None = None,
    tell: bool = False,
) -> Outcome:
    """The process is forked since killed tasks must never unwind, and since randomness and bugs are patched in."""
    reading, writing = os.pipe()
    if not (child := os.fork()):
        try:
            os.close(reading)
            signal.setitimer(signal.ITIMER_PROF, MOST_CPU_S)
            if plant:
                plant()
            with open(writing, "wb") as pipe:
                pickle.dump(run_here(seed, script, shape or shape_of(seed), tell), pipe)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(0)
    os.close(writing)
    with open(reading, "rb") as pipe:
        told = pipe.read()
    status = os.waitpid(child, 0)[1]
    return pickle.loads(told) if told else Outcome(seed, f"crash: wait status {status}", (0, 0), 0, Counter(), [])


def run_here(seed: int, script: Script, shape: Shape, tell: bool) -> Outcome:
    gc.disable()
    os.urandom = random._urandom = SecretSharing.rng = random.Random(seed).randbytes
    shrink(shape.shrunk)
    note_splits()
    loop = VirtualLoop()
    world = World(loop, seed, shape)
    clients, failure = Clients(world), None
    world.note(str(shape))
    logging.root.handlers = [_Notes(clients, strict=script is faults_then_calm)]
    if tell:
        world.etcd.entries.on_append = partial(_note_entry, world)

    async def main() -> None:
        for machine in world.machines.values():
            machine.start()
        if world.random.random() < 0.8 or script is not faults_then_calm:  # else faults meet the first dealings
            await world.until(lambda: unwhole(world), 30)
        await script(clients)

    try:
        loop.run(main(), MOST_STEPS)
    except Violation as violation:
        failure = str(violation)
    except Exception as error:
        failure = f"exception: {error!r}\n{''.join(traceback.format_exception(error))}"
    story = world.notes if tell else []
    _leave_alone.append(world)
    return Outcome(seed, failure, (loop.steps, world.wires.digest), loop.now_s, clients.counts, story)


_leave_alone: list[World] = []


def _note_entry(world: World, raw: bytes) -> None:
    entry = commands.decode(raw)
    for command in entry.commands:
        fields = {name: value for name, value in msgspec.structs.asdict(command).items() if name not in _LONG}
        if receipt := getattr(command, "receipt", None):
            fields |= {"by": receipt.custodian, "through": receipt.position, "shards": receipt.shards}
        world.note(f"LOG {entry.position} {type(command).__name__} {fields}")


_LONG = ("receipt", "removed", "share_hashes", "sealed_name", "tenant", "digests", "kinds", "admin_token_hash")


class _Notes(logging.Handler):
    def __init__(self, clients: Clients, strict: bool) -> None:
        super().__init__()
        self._world, self._damaged, self._strict = clients.world, clients.damaged, strict

    def emit(self, record: logging.LogRecord) -> None:
        self._world.note(f"{current().name} logs: {record.getMessage()} {getattr(record, 'found', '')}")
        if getattr(record, "bug", False) and not self._world.expects_bugs and not current().dead:
            self._world.loop.fail(sys.exception() or Violation(f"bug: {record.getMessage()}"))
        # The repair would hide a purge that misses something, or a verification that cries wolf.
        node = current().name.partition("/")[0]
        if (
            self._strict
            and hasattr(record, "found")
            and not (node in self._damaged or self._world.machines[node].has_rotted)
        ):
            self._world.loop.fail(Violation(f"verification: {current().name} found {record.found} on a sound disk"))
