"""A leader that does not know yet that another has taken the archive over."""

import pytest

from efface.bundle.stores.objects import TakenOver
from efface.snapshots.take import saving
from tests.snapshots.world import TENANT, Live, World


async def test_it_verifies_nothing_while_its_successor_saves_the_person():
    earlier = await World().open()
    later = await World(content=earlier.site.content, bundle=earlier.site.bundle).open(create=False)
    later.record("ticket", "ada")
    async with later.task() as section:
        await saving.save(section, 1, TENANT, Live(later))
        with pytest.raises(TakenOver):  # the head does not list her yet, so it would find nothing, and sign
            await earlier.leftovers("ada")
    assert await later.leftovers("ada")
