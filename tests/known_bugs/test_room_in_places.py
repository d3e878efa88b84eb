"""The recovery log outgrows its place, or has no room to shrink."""

import asyncio
import contextlib
from unittest.mock import patch

from efface.bundle.recovery_log import segments
from efface.bundle.stores import folder
from efface.bundle.stores.objects import Full
from tests.bundle.test_folder_ballast import KB, with_quota
from tests.known_bugs.marks import known_bug
from tests.simulation.bundle.test_recorder import BUCKET, on_a_bucket_alone
from tests.simulation.mirror_faults import place_away
from tests.simulation.scripted import simulated

__all__ = ["with_quota"]


@known_bug("no_room_for_checkpoint")
@patch.object(folder, "is_on_own_disk", lambda _: True)
def test_a_checkpoint_finds_room_under_a_quota_on_the_machines_own_disk(tmp_path, with_quota):
    async def script():
        store = folder.FolderStore(tmp_path)
        await store.keep_reserve()
        with contextlib.suppress(Full):
            for number in range(100):
                await store.swap(f"segment-{number}", bytes(10 * KB), None)
        with contextlib.suppress(Full):
            await store.swap("checkpoint", bytes(20 * KB), None)
        assert await store.get("checkpoint")

    asyncio.run(script())


@known_bug("bundle_return_unseats_primaries")
@simulated(bundle_mirrors=BUCKET)
async def test_a_mirrors_segments_do_not_grow_in_number_for_as_long_as_the_bundle_is_away(shop):
    mirror, counts = await on_a_bucket_alone(shop), []
    with place_away(shop.world, shop.bundle.place):
        for minute in range(3):
            for second in range(60):
                await shop.erase(f"p{minute}-{second}")
                await asyncio.sleep(1)
            counts.append(len(segments.own(mirror.objects)))
    assert counts[-1] < counts[0] + 60
