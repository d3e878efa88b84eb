"""The bundle goes back to a copy from before the first snapshot, which has neither its marker nor a head."""

import asyncio

from efface.snapshots.sites import CONTENT
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


@simulated()
async def test_no_certificate_abandons_snapshots_that_are_in_reach(shop):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await asyncio.sleep(5)
    early = shop.bundle.copy()
    taken = await shop.snapshot()
    shop.bundle.objects = early.objects
    erasure = await shop.erase("ada")
    assert (await shop.status_after(30, erasure)).state != "complete"  # the bundle with its keys may yet come back
    await shop.ask("delete_snapshot", id=taken)
    assert ("snapshots", "abandoned") not in await shop.outcomes(erasure)
    await reach("the files to go", lambda: not any(name.startswith(CONTENT) for name in shop.archive.objects))
    await shop.restore(await shop.snapshot())
    assert await shop.ask("get_record", id="b") and not await shop.ask("get_record", id="a")
