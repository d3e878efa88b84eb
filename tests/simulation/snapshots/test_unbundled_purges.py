"""The snapshots lose no row to an erasure that a restore would not know of."""

import asyncio

from efface.base.tasks import attempt
from efface.bundle.recovery_log.gate import FOLDER
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.tail import TAIL
from tests.simulation.archive import words_in_snapshots
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.words import make_word


@simulated(encrypt=False)
async def test_the_snapshots_are_purged_only_once_the_bundle_has_the_erasure(shop):
    async def replace_all_but_the_log(name, *rest):
        if name == TAIL or name.startswith(FOLDER):
            raise ArchiveError("the log cannot be written")
        return await replace(name, *rest)

    await shop.store(record("hers", word := make_word("c", 1), who="ada"))
    await shop.snapshot()
    replace, shop.bundle.replace = shop.bundle.replace, replace_all_but_the_log
    assert await attempt(shop.try_to_erase("ada")) is None
    await asyncio.sleep(20)
    assert word in await words_in_snapshots(shop.world)
    del shop.bundle.replace
    assert (await shop.certificate(await shop.erase("ada")))["records"] == 1
    assert word not in await words_in_snapshots(shop.world)
