"""The real previous commit is rolled forward, back and forward again, under the load and checkers of `efface chaos`."""

import asyncio
import contextlib
import itertools
import json
import random
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import uvloop
from click.testing import CliRunner

from efface.base.errors import Refused
from efface.base.versions import SPOKEN
from efface.chaos import run
from efface.chaos.faults.scene import Scene
from efface.chaos.history import History, Recorder
from efface.chaos.judge import judge, lacks_only_luck
from efface.chaos.lab import Lab
from efface.chaos.nemesis import Nemesis
from efface.chaos.sweep import sweep, wait_until
from efface.chaos.wire import PATIENCE_S, Nodes
from efface.cli.main import main
from efface.client import Client
from tests.snapshots.living import until
from tests.upgrade import previous

NEW = [sys.executable, "-P", "-m", "efface"]
SETTINGS = {"workers": "1", "stores": "1", "evict_after_s": "60"}
TENANT = "steady"


class MixedLab(Lab):
    """Each node runs the release that is installed on it. It needs no network or file system of its own."""

    def __init__(self, folder: Path, source: Path) -> None:
        self.old = ["env", f"PYTHONPATH={source}", *NEW]
        self.installed = [self.old] * 3
        super().__init__(folder, 3, SETTINGS, self.old)

    def _wire(self) -> None:
        self.lacks["file system"] = "no fault here needs one"

    def start(self, node: int) -> None:
        self._efface = self.installed[node]
        super().start(node)


def record(person: str) -> dict:
    return {"id": f"of-{person}", "subjects": [person], "chunks": [{"text": f"ticket {person}"}]}


@contextlib.contextmanager
def a_users_program(client_toml: Path) -> Iterator[None]:
    """The recorded load repeats no call, and also calls nodes that are down. No call of this program may fail."""
    stopping = threading.Event()

    def work() -> tuple[int, float]:
        turn, slowest_s = 0, 0.0
        with Client(client_toml) as client:
            while not stopping.wait(0.05):
                turn += 1
                began_s, person = time.monotonic(), f"user{turn}x"
                assert client.put_records(TENANT, [record(person)])[0].status == "stored"
                assert client.get_record(TENANT, f"of-{person}")
                if turn % 5 == 0:
                    client.erase(TENANT, person)
                    assert not client.search(TENANT, text=person).hits
                slowest_s = max(slowest_s, time.monotonic() - began_s)
        return turn, slowest_s

    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(work)
        try:
            yield
        finally:
            stopping.set()
        turns, slowest_s = working.result()
    print(f"The program took {turns} turns, and {slowest_s:.2f} s for the slowest.")
    assert turns > 20


class Operator:
    def __init__(self, lab: MixedLab, scene: Scene, client: Client) -> None:
        self._lab, self._scene, self._client, self._people = lab, scene, client, itertools.count()

    async def roll(self) -> None:
        old = self._lab.old
        await self.install(0, NEW)
        await self.prove_an_erasure()
        await self.install(1, NEW, swaps_disk=True)
        await self.install(2, NEW)
        assert self.status(0).version == SPOKEN.oldest and not self.status(0).behind
        await self.prove_an_erasure()
        checked = self.check_restore(old)
        assert checked.returncode == 0, checked.stderr

        await self.install(0, old, swaps_disk=True)
        await self.install(1, old)
        await self.prove_an_erasure()
        await self.install(2, old)
        await self.prove_an_erasure()

        await self.install(0, NEW)
        await self.install(1, NEW)
        assert self.status(0).behind == ["n3"]
        for node in 0, 2:
            with self.client_of(node) as client, pytest.raises(Refused, match="waits for n3:") as refusal:
                client.finish_upgrade()
            assert (refusal.value.status, refusal.value.code) == (409, "nodes_behind")
        await self.install(2, NEW)
        assert "finish-upgrade" in self.command("status", "-c")
        assert f"has version {SPOKEN.newest}" in self.command("cluster", "finish-upgrade", "--yes")
        assert [self.status(node).version for node in range(3)] == [SPOKEN.newest] * 3
        assert "finish-upgrade" not in self.command("status", "-c")
        await self.prove_an_erasure()
        assert not self.complaints()
        await self.put_back_too_late(2)
        checked = self.check_restore(old)
        assert checked.returncode == 1 and "a later release wrote it" in checked.stderr, checked.stderr
        assert "Traceback" not in checked.stderr

    @contextlib.asynccontextmanager
    async def stopped(self, node: int, name: str):
        lab, scene = self._lab, self._scene.as_(name)
        with scene.recorded([node]):
            lab.processes(node)[0].terminate()
            assert await self.exit_code(node) == 0
            await scene.until_served(scene.without([node]))
            yield
        lab.start(node)
        for state in "ready", "healthy":
            assert await wait_until(scene.nodes, scene.recorder, state, lab.nodes), lab.log(node).read_text()[-3000:]

    async def exit_code(self, node: int) -> int:
        async with asyncio.timeout(PATIENCE_S):
            while (code := self._lab.exit_code(node)) is None:
                await asyncio.sleep(0.05)
        self._lab.kill(node)
        return code

    async def install(self, node: int, release: list[str], swaps_disk: bool = False) -> None:
        worn = self._client.cluster().nodes[node].data_key
        async with self.stopped(node, "empty_disk" if swaps_disk else "install"):
            self._lab.installed[node] = release
            if swaps_disk:
                self._lab.disks[node].empty()
        if swaps_disk:
            until(lambda: (status := self.status(node)).healthy and status.nodes[node].data_key > worn)

    async def put_back_too_late(self, node: int) -> None:
        lab = self._lab
        async with self.stopped(node, "install"):
            lab.installed[node] = lab.old
            lab.start(node)
            assert await self.exit_code(node) == 1
            said = lab.log(node).read_text()
            assert f"the control log has format version {SPOKEN.newest}" in said and "install that release" in said
            lab.installed[node] = NEW

    async def prove_an_erasure(self) -> None:
        """Of a person whom a snapshot holds, while all nodes are up, so that each of them signs."""
        client, person = self._client, f"person{next(self._people)}x"
        client.put_records(TENANT, [record(person)])
        assert client.create_snapshot().state == "ready"
        (erasure,) = client.erase(TENANT, person).ids
        for node in range(3):
            with self.client_of(node) as own:
                until(lambda own=own: own.erasure(erasure).state == "complete")
                certificate = own.certificate(erasure)
            outcomes = {one["name"]: one["outcome"] for one in certificate["custodians"]}
            assert outcomes == dict.fromkeys(["n1", "n2", "n3", "snapshots"], "verified")
            (path := self._lab.folder / "certificate.json").write_text(json.dumps(certificate))
            self.command("verify", str(path), "--key", file="cluster.pub")
        self.compare_heads()

    def compare_heads(self) -> None:
        """The load goes on, so the nodes are asked at different sizes of the log of completions."""
        heads = []
        for node in range(3):
            with self.client_of(node) as client:
                heads.append([(head.size, head.root) for head in client.heads()])
        shortest = min(map(len, heads))
        assert shortest and heads[0][:shortest] == heads[1][:shortest] == heads[2][:shortest]

    def check_restore(self, release: list[str]) -> subprocess.CompletedProcess[str]:
        lab, home = self._lab, self._lab.client_toml.parent
        source = f"--snapshots={lab._snapshots}", f"--bundle={lab.bundle}", f"--key={home / 'recovery.key'}"
        return subprocess.run([*release, "restore", "--check", *source], capture_output=True, text=True, check=False)

    def complaints(self) -> list[str]:
        lines = (line for node in range(3) for line in self._lab.log(node).read_text().splitlines())
        return [line for line in lines if '"bug": true' in line or "the process failed" in line]

    def client_of(self, node: int) -> Client:
        return Client(self._lab.client_toml, urls=[self._lab.target().urls[node]])

    def status(self, node: int):
        with self.client_of(node) as client:
            return client.cluster()

    def command(self, *words: str, file: str = "") -> str:
        result = CliRunner().invoke(main, [*words, str(self._lab.client_toml.parent / file)])
        assert result.exit_code == 0, result.output
        return result.output


def test_no_call_fails_and_every_promise_holds_forward_back_and_forward(tmp_path):
    source = previous.install(previous.description()["commit"], tmp_path / "previous")
    (folder := tmp_path / "lab").mkdir()
    plan = run.Plan(folder / "history", seed=1, seconds=0, clients=1, rate_per_s=300)

    async def operate() -> Nemesis:
        with contextlib.closing(Nodes(target, recorder, rng := random.Random(plan.seed))) as nodes:
            await Operator(lab, Scene(lab, nodes, recorder, load, rng, "", 0, lab.nodes), client).roll()
            deadline = time.monotonic() + PATIENCE_S
            while lacks_only_luck(plan.history) and time.monotonic() < deadline:
                await asyncio.sleep(1)
            return Nemesis(lab, load, nodes, recorder, plan.seed, print)

    with MixedLab(folder, source) as lab:
        target = run.prepare(plan, lab, {})
        with contextlib.closing(Recorder(plan.history)) as recorder:
            with plan.load(target) as load, Client(lab.client_toml) as client, a_users_program(lab.client_toml):
                assert client.cluster().version == SPOKEN.oldest
                nemesis = uvloop.run(operate())
            uvloop.run(sweep(target, plan.history, load.tenants, lab.nodes, load.outside_tenant))
            nemesis.note_exits()
            nemesis.note_unhandled_errors()
            uvloop.run(nemesis.scan())
    verdict = judge(History(plan.history))
    assert not verdict.violations, verdict.examples
