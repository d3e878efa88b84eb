"""A chain or a roll-up is away after an erasure only for as long as its builds take."""

import asyncio
from unittest import mock

from efface.shard.replication.primary import Primary
from tests.simulation.lineage.test_inherited_lineage import extend_chain, groups_of_records, post, roll_up
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within

LINKS = 1000


async def build_next(shop):
    """Those that are due now, with no wait."""
    jobs = await shop.lease("summary")
    assert set(await shop.complete(*jobs) if jobs else ()) <= {"stored"}
    return len(jobs)


async def build_after_hold(shop):
    return await reach("a rebuild to be offered", lambda: build_next(shop), 0.05)


@simulated()
async def test_a_chain_comes_back_by_one_build_of_each_link_from_the_erased_one_on_with_no_wait_between(shop):
    [last] = await extend_chain(shop, await groups_of_records(shop, LINKS, 2), ())
    await shop.erase("p60")
    assert await shop.text("from-r58") == "text"
    assert await build_after_hold(shop) == 1
    assert [await build_next(shop) for _ in range(31, LINKS + 1)] == [1] * (LINKS - 31) + [0]
    assert await shop.text(last.artifact)


@simulated()
async def test_an_erasure_further_down_a_chain_undoes_no_build_before_it(shop):
    links = 100
    [last] = await extend_chain(shop, await groups_of_records(shop, links, 2), ())
    await shop.erase("p0")
    builds = 0
    while not await shop.text(last.artifact):
        builds += await build_after_hold(shop)
        if builds % 10 == 5 and builds < links - 10:
            await shop.erase(f"p{2 * (builds + 3)}")
    assert builds == links


@simulated(builtin_workers=True)
async def test_a_rollup_comes_back_between_erasures_at_8000_a_day(shop):
    await roll_up(shop, 100, 20)
    for person in range(0, 2000, 200):
        await shop.erase(f"p{person}")
        assert await shop.text("top") is None
        await asyncio.sleep(86_400 / 8000)
        assert await shop.text("top")


@simulated(nodes=1, builtin_workers=True)
async def test_a_rollup_whose_part_has_gained_records_comes_back_and_is_erased_with_those(shop):
    await roll_up(shop, 3, 10)
    await shop.store(*(record(f"more{n}", "text", who=f"q{n}") for n in range(20)))
    await post(shop, "part0", [f"more{n}" for n in range(20)])
    for person in "p29", "q0":
        await shop.erase(person)
        assert await shop.text("top") is None
        assert await within(30, lambda: shop.text("top"))


@simulated(builtin_workers=True)
async def test_the_built_in_workers_do_not_wait_for_a_commit_after_each_link(shop):
    [last] = await extend_chain(shop, await groups_of_records(shop, LINKS, 2), ())
    with mock.patch.object(Primary, "committed", autospec=True, side_effect=Primary.committed) as waits:
        await shop.erase("p0")
        assert await within(86_400 / 8000, lambda: shop.text(last.artifact))
    assert waits.call_count < LINKS / 4
