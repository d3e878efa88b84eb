"""A real supervisor and etcd member, whose other children only report their context: `stand_in.py DIR/n1`."""

import asyncio
import mmap
import os
import sys
import time
from pathlib import Path

from msgspec import Struct

from efface.base.config.settings import load
from efface.base.errors import LaterFormat
from efface.base.net.rpc import Call
from efface.base.net.tcp import open_network
from efface.node import watchdog
from efface.node.context import SHARED_COUNTERS_BYTES, Context
from efface.node.supervisor import run_node


class Report(Struct):
    pid: int
    boot: int
    counters: int


class Look(Call[Report]):
    pass


class Mark(Call[None]):
    pass


class Burn(Call[None]):
    cpu_s: float


class Crash(Call[None]):
    text: str
    format: int = 0  # a later one, which it has met


async def run(context: Context) -> None:
    counters, errors = mmap.mmap(context.counters_fd, SHARED_COUNTERS_BYTES), asyncio.Queue()

    def burn(call: Burn) -> None:
        until = time.process_time() + call.cpu_s
        while time.process_time() < until:
            pass

    network = await open_network(context.config, context.me)
    network.handle(Look, lambda _: Report(os.getpid(), context.boot, counters[0]))
    network.handle(Mark, lambda _: counters.__setitem__(0, 1))
    network.handle(Burn, burn)
    network.handle(
        Crash,
        lambda call: errors.put_nowait(LaterFormat(call.text, call.format) if call.format else ValueError(call.text)),
    )
    try:
        raise await errors.get()
    except asyncio.CancelledError:
        with (context.config.data / "stopped").open("a") as stopped:
            print(context.me.role, file=stopped)
        raise


def kill_unless_spared(pid: int, number: int, kill=os.kill) -> None:
    """As a process is that waits for a frozen disk."""
    if not Path(sys.argv[1], f"spare-{pid}").exists():
        kill(pid, number)


if __name__ == "__main__":
    os.kill = kill_unless_spared
    watchdog.LOOK_S, watchdog.STUCK_LOOKS = 0.1, 6
    run_node(load(Path(sys.argv[1])), run)
