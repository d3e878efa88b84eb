"""What a cluster does and says once a shard has begun again from a snapshot."""

from collections import Counter

import pytest

from efface.api import schemas as s
from tests.simulation.plain import record
from tests.simulation.proof.test_counts import lower_bounds_after_upgrade
from tests.simulation.scripted import PATIENCE_S, simulated
from tests.simulation.spreading.test_given_up_moves import NAMES, SHAPE, first_whole_search, give_up


async def lose_and_give_up(shop, at=0):
    shop.lose(*shop.shards[at].members)
    await give_up(shop, at)
    return await first_whole_search(shop)


async def store_and_save(shop, name):
    await shop.store(record(name, "canary"))
    return await shop.snapshot()


@simulated(nodes=7)
async def test_a_give_up_brings_back_no_write_that_a_restore_has_rolled_back(shop):
    older = await store_and_save(shop, "kept")
    await store_and_save(shop, "undone")
    await shop.restore(older)
    await shop.settle()
    assert await lose_and_give_up(shop) == ["kept"]


@simulated(nodes=7)
async def test_a_snapshot_that_was_rolled_back_counts_again_once_it_is_restored(shop):
    older, newer = await store_and_save(shop, "kept"), await store_and_save(shop, "wanted")
    await shop.restore(older)
    await store_and_save(shop, "undone")
    await shop.restore(newer)
    await shop.settle()
    assert await lose_and_give_up(shop) == ["kept", "wanted"]


async def report(shop, person):
    [accepted] = (await shop.ask("erase", s.Erase([s.Target(person)]))).erasures
    status = await shop.status_after(PATIENCE_S, accepted.id)
    assert accepted.found is status.found
    return status.state, status.found, status.records, status.at_least


@pytest.mark.parametrize("loss", ["give-up", "restore"])
@simulated(**SHAPE)
async def test_a_person_whose_record_was_lost_is_not_reported_as_unknown(shop, loss):
    snapshot = await store_and_save(shop, "kept")
    await shop.store(record("lost", "canary"))
    await (lose_and_give_up(shop) if loss == "give-up" else shop.restore(snapshot))
    await shop.settle()
    assert await report(shop, "of lost") == ("complete", True, 1, False)
    assert await report(shop, "of a write that was never acknowledged") == ("complete", None, 0, True)
    assert await report(shop, "of kept") == ("complete", True, 1, False)
    await (later := shop.other("later")).store(record("r", "text"))
    is_unsure = loss == "restore"  # which may have lacked a tenant of that name
    assert await report(later, "nobody") == ("complete", None if is_unsure else False, 0, is_unsure)


@pytest.mark.parametrize("is_lost", [True, False])
@simulated(nodes=7, evict_after_s=5.0)
async def test_a_person_whose_record_an_earlier_release_gave_up_is_not_reported_as_unknown(shop, is_lost):
    await store_and_save(shop, "kept")
    if is_lost:
        await shop.store(record("lost", "canary"))
        await lose_and_give_up(shop)
    await shop.settle()
    upgraded_after = len(shop.world.etcd.entries.raw)
    await report(shop, "of a record whose subjects that release has not saved")
    assert lower_bounds_after_upgrade(shop, upgraded_after) == [is_lost]


async def condense(shop):
    """In how many summaries each record is, once they are built."""
    await shop.ask("condense")
    await shop.work(10)
    return await summarised(shop)


async def summarised(shop):
    hits = (await shop.ask("search", s.Search(text="canary", k=1000))).hits
    return Counter(word for hit in hits if hit.artifact for word in hit.text.split() if word in NAMES)


async def store(shop, names):
    await shop.store(*(record(name, f"canary {name}") for name in names))


@pytest.mark.parametrize("lost", [0, 1])
@pytest.mark.parametrize("shards", [(2, 2, 2), (1, 2, 2), (2, 2, 3), (2, 3, 3)], ids=str)
@simulated(**SHAPE)
async def test_each_record_ends_in_one_nightly_summary_after_a_give_up(shop, shards, lost):
    await shop.spread(shards[0])
    await store(shop, NAMES[:10])
    await condense(shop)
    await store(shop, NAMES[10:20])
    await shop.snapshot()
    await store(shop, NAMES[20:25])
    assert await condense(shop) == Counter(NAMES[:25])
    await shop.spread(shards[1])
    shop.lose(*shop.shards[lost].members)
    await give_up(shop, lost)
    await store(shop, NAMES)
    await shop.spread(shards[2])
    assert await condense(shop) == Counter(NAMES)
    assert (await shop.ask("condense")).queued == 0
