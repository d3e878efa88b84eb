"""Tells the log when the bundle holds the entries that changed a status, which the ledger then shows."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NoReturn

from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.erasure.ledger import Ledger

TURN_S = 0.5  # each control node leaves it to those before it for this long
GAP_S = 0.05
STAGE_S = 1.0  # a stage waits so long for the completion, since a small purge can show them all at once


async def note_bundled(
    follower: StateFollower, ledger: Ledger, check_archive: Callable[[], Awaitable[None]]
) -> NoReturn:
    """`check_archive` raises if the snapshots have gone back since they signed, which may be hours ago."""
    state, me = follower.state, follower.env.node

    async def note() -> bool:
        position = state.position
        await follower.bundled(position)
        if ledger.tally.proven:
            await check_archive()
        await follower.propose(c.Bundled(position))
        return True

    while True:
        await follower.wait_until(lambda: ledger.unshown and me in state.control and not ledger.awaits_archive)
        turn = state.control.index(me)
        await attempt(follower.changed.until(lambda: ledger.tally.proven, STAGE_S, "nothing is complete yet"))
        oldest = ledger.unshown
        await asyncio.sleep(GAP_S + TURN_S * turn)
        if oldest and ledger.unshown == oldest and not await attempt(note()):
            await asyncio.sleep(TURN_S)
