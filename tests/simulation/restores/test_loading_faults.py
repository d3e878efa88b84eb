"""Faults that come to light while a snapshot is being loaded."""

import pytest

from efface.proof.documents import rfc3339
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.spreading.test_given_up_moves import NAMES, first_whole_search, give_up
from tests.simulation.writes.test_following import deletion


@pytest.mark.parametrize("has_moved", [False, True])
@simulated(nodes=9, shards=2)
async def test_a_give_up_that_finds_its_snapshot_damaged_loads_the_one_before_too(shop, has_moved):
    state = shop.world.etcd.state
    await shop.store(*(record(name, "canary") for name in NAMES))
    older = await shop.snapshot()
    before = set(shop.archive.objects)
    await shop.store(*(record(name, "canary edited") for name in NAMES[:20]))
    newer = await shop.snapshot()
    await shop.spread(1 + has_moved)
    shop.lose(*shop.shards[-1].members)
    await give_up(shop, -1)
    for name in [name for name in shop.archive.objects if name not in before and name.startswith("content")]:
        del shop.archive.objects[name]
    need([one.snapshot for one in shop.world.etcd.state.snapshots.reloads.values()] == [newer], "a refill from it")
    assert await first_whole_search(shop) == NAMES

    async def is_told() -> bool:
        return rfc3339(state.snapshots.by_id[older].at_ms) in str((await shop.ask("cluster")).warnings)

    assert await within(30, is_told)


@pytest.mark.parametrize(("nodes", "dead"), [(3, 1), (5, 2)])
def test_a_restore_goes_on_without_a_minority_that_dies_with_its_shards_loaded(nodes, dead):
    @simulated(nodes=nodes, shards=2)
    async def run(shop):
        await shop.store(*(record(name, "canary") for name in NAMES))
        await shop.restore(await shop.snapshot())
        await reach("the load to end", lambda: not shop.world.etcd.state.snapshots.restoring, 0.0005)
        need(not shop.shards[0].trusted, "the merge to be still due")
        shop.lose(*shop.shards[0].members[:dead])
        assert await within(60, lambda: shop.is_stored(deletion(NAMES[0])))
        assert await shop.found("canary") == NAMES[1:]

    run()
