"""Faults in which a node goes on working, only slowly."""

import asyncio
import contextlib
import signal

import psutil

from efface.chaos.faults.scene import Scene
from efface.chaos.sicknesses import SICKNESSES

STUTTER_S = (0.1, 0.5)


async def sicken(scene: Scene) -> None:
    """By the fault's own name. Mostly for long enough that the node is found slow, and its roles pass on."""
    with scene.recorded([scene.victim]), SICKNESSES[scene.name].begin(scene.lab.patient(scene.victim)):
        await asyncio.sleep(scene.rng.uniform(2, 9))


async def stutter(scene: Scene) -> None:
    """Each process in turn falls behind the node's others, and is then asked what it has yet to learn."""
    with scene.recorded([scene.victim]):
        for child in scene.lab.children(scene.victim):
            with contextlib.suppress(psutil.NoSuchProcess):
                child.send_signal(signal.SIGSTOP)
                await asyncio.sleep(scene.rng.uniform(*STUTTER_S))
                child.resume()


async def stall(scene: Scene) -> None:
    """All nodes stand still together, as when their host or their shared storage does."""
    with scene.frozen(scene.up):
        await asyncio.sleep(scene.rng.uniform(1, 7))
