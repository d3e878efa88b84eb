"""The two kinds of run: on a cluster of its own with faults, or on someone else's with only the load."""

import contextlib
import random
import signal
import threading
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import uvloop
from cryptography.hazmat.primitives import serialization

from efface.base.errors import Unavailable
from efface.chaos import history, nemesis
from efface.chaos.history import Recorder, Setup
from efface.chaos.judge import lacks_only_luck
from efface.chaos.lab import Lab
from efface.chaos.load import Load
from efface.chaos.sweep import sweep, wait_until
from efface.chaos.wire import Nodes, Target
from efface.client import Client


@dataclass(frozen=True)
class Plan:
    history: Path
    seed: int
    seconds: float
    clients: int
    rate_per_s: float

    def load(self, target: Target) -> Load:
        return Load(target, self.history, self.seed, self.clients, self.rate_per_s)


def _setup(plan: Plan, target: Target, key: Path, own_cluster: bool, evict_after_s: float | None) -> Setup:
    public = serialization.load_pem_public_key(key.read_bytes())
    raw = public.public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw)
    names = [f"n{number}" for number in range(1, len(target.urls) + 1)]
    return Setup(plan.seed, names, raw, own_cluster, evict_after_s=evict_after_s, full_load=True)


def on_running_cluster(plan: Plan, client_toml: Path, key: Path, evict_after_s: float | None) -> None:
    target = Target.load(client_toml)
    setup = _setup(plan, target, key, False, evict_after_s)
    with Client(client_toml) as client:
        names = {node.url: node.name for node in client.cluster().nodes}
    setup.nodes = list(map(names.get, target.urls, setup.nodes))  # only its place tells whose a proxy's URL is
    history.create(plan.history, setup)
    with plan.load(target) as load:
        _sleep_unless_terminated(plan.seconds)
    uvloop.run(sweep(target, plan.history, load.tenants, None, load.outside_tenant))


def _sleep_unless_terminated(seconds: float) -> None:
    """SIGTERM says that the faults are over, for those who cannot know beforehand how long they will take."""
    terminated = threading.Event()
    usual = signal.signal(signal.SIGTERM, lambda *_: terminated.set())
    try:
        terminated.wait(seconds)
    finally:
        signal.signal(signal.SIGTERM, usual)


def prepare(plan: Plan, lab: Lab, left_out: dict[str, str]) -> Target:
    """Starts the history, and waits for the lab's first start."""
    target = lab.target()
    setup = _setup(plan, target, lab.client_toml.with_name("cluster.pub"), True, lab.settings["evict_after_s"])
    setup.encrypted, setup.left_out = lab.settings["encrypt"], left_out
    history.create(plan.history, setup)

    async def wait() -> list[int]:
        with (
            contextlib.closing(Recorder(plan.history)) as recorder,
            contextlib.closing(Nodes(target, None, random.Random(plan.seed))) as nodes,
        ):
            return await wait_until(nodes, recorder, "healthy", lab.nodes)

    if not uvloop.run(wait()):
        raise Unavailable(f"the cluster did not start; its logs are in {lab.log(0).parent}")
    return target


def on_own_cluster(plan: Plan, lab: Lab, faults: list[str], say: Callable[[str], None]) -> None:
    left_out = nemesis.left_out(lab, faults)
    target = prepare(plan, lab, left_out)

    async def harm(load: Load, recorder: Recorder) -> nemesis.Nemesis:
        with contextlib.closing(Nodes(target, recorder, random.Random(plan.seed))) as nodes:
            harmer = nemesis.Nemesis(lab, load, nodes, recorder, plan.seed, say)
            usable = [name for name in faults if name not in left_out]
            await harmer.run(usable, plan.seconds, lambda: lacks_only_luck(plan.history))
            return harmer

    with contextlib.closing(Recorder(plan.history)) as recorder:
        with plan.load(target) as load:
            harmer = uvloop.run(harm(load, recorder))
        say("The faults are over. Reading everything back.")
        uvloop.run(sweep(lab.target(), plan.history, load.tenants, harmer.up, load.outside_tenant))
        harmer.note_exits()
        harmer.note_unhandled_errors()
        uvloop.run(harmer.scan())
