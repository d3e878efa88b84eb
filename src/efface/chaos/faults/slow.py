"""Faults in which a node goes on working, only slowly."""

import asyncio

from efface.chaos.faults.scene import Scene
from efface.chaos.sicknesses import SICKNESSES


async def sicken(scene: Scene) -> None:
    """The fault's name says which sickness."""
    with scene.recorded([scene.victim]), SICKNESSES[scene.name].begin(scene.lab.patient(scene.victim)):
        await asyncio.sleep(scene.rng.uniform(2, 9))


async def stall(scene: Scene) -> None:
    """All nodes stand still together, as when their host or their shared storage does."""
    with scene.frozen(scene.up):
        await asyncio.sleep(scene.rng.uniform(1, 7))
