"""The client processes. They know only the cluster's URLs and token."""

import asyncio
import contextlib
import ctypes
import functools
import multiprocessing
import os
import random
import secrets
import signal
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Self

import uvloop

from efface.base.errors import Unavailable
from efface.chaos import canaries, outside, requests, worker
from efface.chaos.history import Recorder
from efface.chaos.models import ModelChanger
from efface.chaos.probes import Probes
from efface.chaos.reader import Reader
from efface.chaos.source import Source
from efface.chaos.tokens import TokenUser
from efface.chaos.wire import PATIENCE_S, Nodes, Target
from efface.chaos.worker import Tenant
from efface.chaos.writer import Writer

NO_NODE = -1
_TENANT_SHARDS = (1, 4, 8)
_WRITERS = 3
_PATH_BYTES = 4096
_FORK = multiprocessing.get_context("fork")


class Load:
    """`with` makes the tenants and runs the clients. It forks, so enter it outside any event loop."""

    def __init__(self, target: Target, history: Path, seed: int, clients: int, rate_per_s: float) -> None:
        self.tenants: list[Tenant] = []
        self._source_tenant = self.outside_tenant = ""
        self.flooded = _FORK.RawValue("i", NO_NODE)
        self._stopping = _FORK.RawValue("b", False)
        self._successor = _FORK.Array(ctypes.c_char, _PATH_BYTES)
        self._target, self._history, self._seed = target, history, seed
        self._rate_per_s = rate_per_s / clients / len(target.urls)
        self._parent = os.getpid()
        self._processes = [_FORK.Process(target=self._main, args=(n,), daemon=True) for n in range(clients)]

    def __enter__(self) -> Self:
        uvloop.run(self._open_tenants())
        for process in self._processes:
            process.start()
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        self._stopping.value = True
        for process in self._processes:
            process.join(0 if failure else 2 * PATIENCE_S)
            process.kill()
            process.join()
        if not failure and any(process.exitcode for process in self._processes):
            raise Unavailable("a client process failed, so the history is not whole")

    def turn_to(self, client_toml: Path) -> None:
        """The clients go over to a restored cluster, and send their last calls again. They still read the old one."""
        self._successor.value = bytes(client_toml)

    async def _open_tenants(self) -> None:
        # The names are not seeded: a cluster may have seen this seed before, and erased tenants stay erased.
        run = secrets.token_hex(4)
        with contextlib.closing(Nodes(self._target, None, random.Random(self._seed))) as nodes:
            for turn, shards in enumerate(_TENANT_SHARDS, self._seed):
                name = f"chaos-{run}-{shards}{canaries.WIDE * (turn % 2)}"
                self.tenants.append(await worker.open_tenant(nodes, name, shards))
            self._source_tenant = f"chaos-{run}-source"
            await nodes.insist(requests.put_tenant(self._source_tenant, _TENANT_SHARDS[1]))
            self.outside_tenant = f"chaos-{run}-outside"
            await outside.add_custodian(nodes, self.outside_tenant)
            self.probes = await Probes.open(nodes, f"chaos-{run}-probes")
            self._models = await ModelChanger.open(nodes, f"chaos-{run}-models")

    def _main(self, number: int) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        with contextlib.closing(Recorder(self._history)) as recorder:
            uvloop.run(self._client(number, recorder))

    def _running(self) -> bool:
        return not self._stopping.value and os.getppid() == self._parent

    async def _repeat(self, step: Callable[[], Awaitable[None]], pause_s: float) -> None:
        while self._running():
            await step()
            due = time.monotonic() + pause_s
            while self._running() and (left_s := due - time.monotonic()) > 0.001:
                await asyncio.sleep(min(left_s, 0.2))

    async def _client(self, number: int, recorder: Recorder) -> None:
        rng = random.Random(f"{self._seed}/{number}")
        nodes, unrecorded = Nodes(self._target, recorder, rng), Nodes(self._target, None, rng)
        async with asyncio.TaskGroup() as tasks:
            reader = Reader(nodes, tasks, rng)
            writer = Writer(number, self.tenants, nodes, unrecorded, reader, rng)
            tokens = TokenUser(self.tenants[0].name, nodes, unrecorded, reader, rng)

            async def feel_heartbeat(node: int) -> None:
                await nodes.send(node, [requests.CLUSTER, self.probes.search()])

            async def watch(watched: list[int]) -> None:
                await asyncio.gather(
                    *(self._repeat(functools.partial(reader.read, node, self._rate_per_s), 0) for node in watched),
                    *(self._repeat(functools.partial(feel_heartbeat, node), 0.5) for node in watched if number == 0),
                )

            async def follow_a_restore() -> None:
                while self._running() and not self._successor.value:
                    await asyncio.sleep(0.1)
                if client_toml := self._successor.value:
                    successor = Target.load(Path(os.fsdecode(client_toml)), len(nodes.all))
                    nodes.turn_to(successor)
                    unrecorded.turn_to(successor)
                    await asyncio.gather(watch(nodes.all), catch_up())

            async def catch_up() -> None:
                with contextlib.suppress(Unavailable):
                    await unrecorded.insist(self.probes.write)
                    await tokens.use_all()
                    await writer.send_again()

            async def flood() -> None:
                if (node := self.flooded.value) != NO_NODE:
                    await reader.flood(node)

            async def replace_tenant() -> None:
                with contextlib.suppress(Unavailable):  # a cluster that stays down is the judge's to report
                    await writer.replace_own_tenant()

            store = outside.OutsideStore(self.outside_tenant, nodes, recorder, rng)
            pauses_s = {store.publish: 0.1, store.erase: 2, store.read: 0.3, store.purge: 0.5, store.follow: 0.5}
            await asyncio.gather(
                *(self._repeat(step, pause_s) for step, pause_s in pauses_s.items() if number == 0),
                *(self._repeat(writer.step, 0.05) for _ in range(_WRITERS)),
                watch(nodes.all),
                follow_a_restore(),
                self._repeat(writer.rewrite, 0.2),
                self._repeat(writer.merge, 1.5),
                self._repeat(writer.erase_a_namesake, 3),
                self._repeat(Source(self._source_tenant, number, nodes, rng).step, 0.2),
                self._repeat(tokens.step, 1),
                *([self._repeat(lambda: self._models.step(nodes, rng), 0.2)] if number == 0 else []),
                self._repeat(lambda: reader.poll_erasures(rng.choice(self.tenants).name), 0.05),
                self._repeat(lambda: reader.scan(rng.choice(self.tenants).name), 2),
                self._repeat(replace_tenant, 6 + 2 * number),
                self._repeat(flood, 0.02),
            )
            await writer.finish()
        nodes.close()
        unrecorded.close()
