"""Machines that work, only slowly. Each sickness lasts as long as its `with` block, through restarts too."""

import asyncio
import contextlib
import random
from collections.abc import Callable, Iterator
from functools import partial

from tests.simulation.machine import Machine
from tests.simulation.network import SlowLink


@contextlib.contextmanager
def slow_disk(machine: Machine, sync_s: float = 0.1, bytes_per_s: float = float("inf")) -> Iterator[None]:
    """Its syncs take turns. One that is made on an event loop holds that process up."""
    machine.throttle.limits.append(limit := (sync_s, bytes_per_s))
    yield
    machine.throttle.lift(limit)


@contextlib.contextmanager
def slow_link(
    machine: Machine, delay_s: float = 0.0, loss: float = 0.0, bytes_per_s: float = float("inf")
) -> Iterator[None]:
    """What it sends is late or lost, and its bandwidth is capped each way."""
    wires = machine.world.wires
    wires.slow_links.append(link := SlowLink(machine.name, delay_s, loss, bytes_per_s))
    machine.sensors.loss += loss
    yield
    wires.slow_links.remove(link)
    machine.sensors.loss -= loss


@contextlib.contextmanager
def throttled(machine: Machine, stopped_s: float = 0.2, running_s: float = 0.05) -> Iterator[None]:
    """Its processes run for a moment, and then stand still for about `stopped_s`. The kernel counts no wait."""
    loop, rng = machine.world.loop, random.Random(machine.world.random.random())

    async def throttle() -> None:
        while True:
            waited_s = stopped_s * rng.uniform(0.5, 1.5)
            for end in machine.ends.values():
                loop.block(end.process, waited_s)
            await asyncio.sleep(waited_s + running_s)

    throttling = machine.world.spawn(throttle())
    yield
    throttling.cancel()


@contextlib.contextmanager
def starved(machine: Machine, wait_s: float = 0.1) -> Iterator[None]:
    """Each of its processes gets a core for a moment, and then waits about this long for the next."""
    machine.sensors.rivals += 10
    with throttled(machine, wait_s, wait_s / 10):
        yield
    machine.sensors.rivals -= 10


@contextlib.contextmanager
def flapping(machine: Machine, down_s: float = 3.0, up_s: float = 3.0) -> Iterator[None]:
    wires, is_down = machine.world.wires, False

    async def flap() -> None:
        nonlocal is_down
        while True:
            is_down = not is_down
            await asyncio.sleep(down_s if is_down else up_s)

    wires.cuts.append(cut := lambda sender, to: is_down and machine.name in (sender.node, to.node))
    flapper = machine.world.spawn(flap())
    yield
    flapper.cancel()
    wires.cuts.remove(cut)


async def stall(machines: list[Machine], seconds: float) -> None:
    """All stand still together, as when their host or their shared storage does."""
    for machine in machines:
        machine.freeze()
    await asyncio.sleep(seconds)
    for machine in machines:
        machine.thaw()


# By the names that `efface chaos` and `efface bench --sick` give them.
SICKNESSES: dict[str, Callable[[Machine], contextlib.AbstractContextManager[None]]] = {
    "few_iops": partial(slow_disk, sync_s=0.1),
    "narrow_disk": partial(slow_disk, sync_s=0.05, bytes_per_s=50_000),  # scaled down, as the load is
    "lossy_link": partial(slow_link, loss=0.2),
    "late_link": partial(slow_link, delay_s=0.2),
    "narrow_link": partial(slow_link, bytes_per_s=10_000),
    "flapping_link": flapping,
    "starved_cpu": starved,
    "throttled_cpu": throttled,
}
