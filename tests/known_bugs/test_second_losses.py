"""A second loss comes before clients have sent again what the first one took."""

from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated
from tests.simulation.test_facts import restored
from tests.simulation.test_replaced_parents import DAYS, month_after, post_month, replace_days


@known_bug("rollup_goes_with_erased_former_parent")
@simulated()
async def test_a_roll_up_awaits_a_lost_post_through_an_erasure_and_a_second_restore(shop):
    await post_month(shop)
    taken = await shop.snapshot()
    posts = await replace_days(shop, "nothing")
    await restored(shop, taken)
    taken = await shop.snapshot()
    for parent in DAYS.values():
        await shop.certificate(await shop.erase(f"of {parent}"))
    await restored(shop, taken)
    assert await month_after(shop, *posts) == "new monday + new tuesday"
